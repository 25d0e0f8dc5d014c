package checker

import (
	"slices"
	"sort"
	"time"

	"keystead.example/keystead/lab/record"
)

// reach is when a member could use each server. Its first servers
// count even if it stops dialling them, until the vault has a reason to move.
func (v *vault) reach(m *member) map[record.Node]spans {
	moved := never
	for _, r := range v.removals {
		moved = min(moved, r.at)
	}
	reach := map[record.Node]spans{}
	for n, wanted := range m.links {
		s := v.servers[n]
		if s == nil {
			continue
		}
		if m.brief {
			wanted = nil // its record does not say when it left a server
		}
		if slices.Contains(m.home, n) {
			wanted = union(wanted, spans{{always, min(moved, v.firstAccused(s))}})
		}
		reach[n] = wanted.and(s.honest)
	}
	return reach
}

func (v *vault) firstAccused(s *node) time.Duration {
	first := never
	if len(s.lies) == 0 && len(s.faults) == 0 {
		return first
	}
	for _, m := range v.members {
		if i := slices.IndexFunc(m.findings, func(f timed[*record.Finding]) bool { return f.body.Server == s.id }); i >= 0 {
			first = min(first, m.findings[i].at)
		}
	}
	return first
}

// checkPaths holds each pair with a delivering path to the promise.
func (v *vault) checkPaths() {
	reach := make([]map[record.Node]spans, len(v.members))
	for i, m := range v.members {
		if reach[i] = v.reach(m); !m.brief {
			v.measureReturns(m, reach[i])
		}
	}
	var attachments []*revision
	for _, e := range v.edits {
		if e.rev != nil && len(e.rev.chunks) > 0 {
			attachments = append(attachments, e.rev)
		}
	}
	var cutOff time.Duration
	for i, a := range v.members {
		for j, b := range v.members[:i] {
			ways := []spans{v.served}
			if a.linkedTo(b) {
				ways = append(ways, spans{{always, never}})
			}
			for n, usable := range reach[i] {
				ways = append(ways, usable.and(reach[j][n]))
			}
			together := a.active.and(b.active).within(0, v.end)
			path := union(ways...).and(together)
			v.together += together.within(0, v.Duration).total().Milliseconds()
			v.connected += path.within(0, v.Duration).total().Milliseconds()
			for _, s := range together.and(path.not()) {
				cutOff = max(cutOff, s.to-s.from)
			}
			v.checkMailboxes(a, b, reach[i], reach[j])
			v.checkMailboxes(b, a, reach[j], reach[i])
			for _, s := range path {
				for _, pair := range [][2]*member{{a, b}, {b, a}} {
					v.checkDelivery(pair[0], pair[1], s, attachments)
					v.measurePathBack(pair[0], pair[1], s)
				}
			}
		}
	}
	if cutOff > promise {
		v.cutOff = append(v.cutOff, CutOff{Vault: v.members[0].vault, LongestS: cutOff.Seconds()})
	}
}

// linkedTo reports whether two devices ever had a direct link. Such a pair may always talk directly.
func (m *member) linkedTo(peer *member) bool {
	return len(m.links[peer.id]) > 0 && len(peer.links[m.id]) > 0
}

func (m *member) mayLinkTo(peer *member) bool {
	return m.linkedTo(peer) || slices.Contains(m.direct, peer.id)
}

// island lists the devices that m could possibly agree with, in the vault's order. That is all of them,
// unless the run has no server: then it is those that a chain of survivors may link to it.
func (v *vault) island(m *member) []*member {
	if len(v.servers) > 0 {
		return v.members
	}
	reached := []*member{m}
	for i := 0; i < len(reached); i++ {
		for _, p := range v.members {
			if v.settled(p) && reached[i].mayLinkTo(p) && !slices.Contains(reached, p) {
				reached = append(reached, p)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(v.members), func(p *member) bool { return !slices.Contains(reached, p) })
}

// checkDelivery requires that what from holds during a path reaches to in time.
func (v *vault) checkDelivery(from, to *member, path span, attachments []*revision) {
	limit := promise + v.world.Tolerance
	if path.from+limit > path.to {
		return
	}
	v.judged[Converged]++
	states := from.states[max(from.stateAt(path.from), 0) : from.stateAt(path.to-limit)+1]
	for len(states) > 0 {
		due := max(states[0].at, path.from) + limit
		held := to.frontierAt(min(due, path.to-1))
		if held == nil && to.sponsor == record.Nobody && v.onlySeeded(states[0].frontier) {
			states = states[1:] // its starting frontier was not recorded
			continue
		}
		if r, lacks := v.lacks(held, states[0].frontier); lacks {
			v.blame(Converged, to, due, "still lacked %s after %v with a delivering path to %v, which had it", v.describe(r), promise, from.id)
			return
		}
		// Skip the later states that it already held by this deadline.
		states = states[1:]
		states = states[sort.Search(len(states), func(i int) bool { return !v.contains(held, states[i].frontier) }):]
	}
	for _, r := range attachments {
		due := max(v.gotWhole(from, r), path.from) + limit
		if due <= path.to && v.gotWhole(to, r) > due && !from.swapped(r.first, due) && !v.superseded(r.edit, from.frontierAt(due)) {
			v.blame(Converged, to, due, "still lacked the attachment of %s after %v with a delivering path to %v, which had it", v.describe(r.Ref), promise, from.id)
			return
		}
	}
}

func (v *vault) onlySeeded(f frontier) bool {
	return !slices.ContainsFunc(f, func(tip record.Ref) bool { return v.revisions[tip.Hash] != nil })
}

// superseded reports whether an attachment no longer matters to a device that
// holds f: its author is out, or a checkpoint may have erased it after it was overwritten.
func (v *vault) superseded(e *edit, f frontier) bool {
	if e.by.out != never && !v.insideCut(e.rev) {
		return true
	}
	for _, r := range v.revisions {
		if r.Kind == record.CheckpointRevision && v.covers(r.seen, e.rev.Ref) && v.covers(f, r.Ref) {
			return slices.ContainsFunc(v.edits, func(later *edit) bool {
				return later != e && later.Record == e.Record && later.rev != nil && v.saw(later, e) &&
					slices.ContainsFunc(e.Writes, func(w record.Write) bool { _, ok := writeTo(later, w.Field); return ok })
			})
		}
	}
	return false
}

// checkPairings measures each pairing, and fails one that had its chance and never finished.
func (v *vault) checkPairings() {
	for _, m := range v.members {
		if m.sponsor == record.Nobody {
			continue
		}
		var chance spans
		for _, sponsor := range v.members {
			if sponsor.id == m.sponsor {
				for n, usable := range v.reach(sponsor) {
					if v.servers[n].role == record.Relay {
						chance = union(chance, usable.and(sponsor.active).and(m.online))
					}
				}
			}
		}
		v.judged[Converged]++
		chance = chance.within(m.asked, min(m.cutShort, v.end))
		i := slices.IndexFunc(chance, func(s span) bool { return s.to-s.from >= promise })
		until := v.end
		if m.ready == never && i >= 0 {
			v.blame(Converged, m, chance[i].from+promise, "never finished pairing with %v, though a relay was there for %v", m.sponsor, promise)
		} else if m.ready == never {
			until = min(m.gone, m.cutShort, v.end-1)
		}
		v.pairing.wait(m.asked, m.ready, until, v.end)
	}
}

// settled reports whether a member should have ended equal to its peers.
func (v *vault) settled(m *member) bool {
	return m.survives() && !slices.ContainsFunc(v.outside[m.machine], func(f machineFault) bool {
		return f.kind != record.Slow && f.to > v.Duration+lag
	})
}

// destroyedChunks counts the chunks of the edits in f whose attachments the lab left to no survivor.
func (v *vault) destroyedChunks(f frontier) (n int) {
	for _, e := range v.edits {
		if v.filesDestroyed(e) && v.covers(f, e.rev.Ref) {
			n += len(e.rev.chunks)
		}
	}
	return n
}

// checkSettled judges the reopened stores against each other.
func (v *vault) checkSettled() {
	for _, m := range v.members {
		if m.final == nil {
			if m.ready != never && m.gone == never && !v.crashed(m.machine, v.end, never) {
				v.blame(NoCrash, m, v.end, "left no store that could be reopened")
			}
			continue
		}
		if !v.settled(m) {
			continue
		}
		v.judged[Converged]++
		island := v.island(m)
		first := island[slices.IndexFunc(island, func(p *member) bool { return v.settled(p) && p.final != nil })]
		ours, theirs := m.final, first.final
		if r, lacks := v.lacks(ours.Frontier, theirs.Frontier); lacks {
			v.blame(Converged, m, v.end, "ended without %s, which %v has", v.describe(r), first.id)
		} else if r, lacks := v.lacks(theirs.Frontier, ours.Frontier); lacks {
			v.blame(Converged, first, v.end, "ended without %s, which %v has", v.describe(r), m.id)
		} else if ours.Head != theirs.Head {
			v.blame(Converged, m, v.end, "ended with the same revisions as %v but another head", first.id)
		} else if ours.Contents != theirs.Contents {
			v.blame(Converged, m, v.end, "ended with the same revisions as %v but other contents", first.id)
		}
		if ours.MissingChunks > 0 && ours.MissingChunks > v.destroyedChunks(ours.Frontier) && !v.blindBy(v.end) {
			v.blame(Converged, m, v.end, "ended with %d attachment chunks missing", ours.MissingChunks)
		}
	}
	for _, r := range v.revisions {
		if r.author != nil && r.edit == nil && r.made > max(v.end-quiet, v.Duration) && v.settled(r.author) {
			v.blame(Converged, r.author, r.made, "was still making revisions after settling: %s, of kind %q", v.describe(r.Ref), r.Kind)
		}
	}
}
