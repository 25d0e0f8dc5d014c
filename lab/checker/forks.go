package checker

import (
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
)

// This file judges the flags that forks must draw.

// split is two tips of one author, each on a branch that the other frontier lacks.
type split struct{ ours, theirs record.Ref }

// hidden says that their tip only seems to be ahead. Only the side that is ahead can compare hashes.
func (s split) hidden() bool { return s.theirs.Seq > s.ours.Seq }

// fork is what an exchange shows, if each frontier has something that the other lacks.
type fork struct {
	splits []split
	// plain says that the receiver can tell from the statement that the signer lacks something.
	plain bool
	began time.Duration
}

// withImplied adds to a frontier the tips of the removed devices that its removals descend from. A statement
// may leave those out, and the record has them only if its reader held the removals already.
func (v *vault) withImplied(f frontier) frontier {
	for grown := true; grown; {
		grown = false
		for _, r := range v.removals {
			if r.rev == nil || !v.covers(f, r.rev.Ref) {
				continue
			}
			for _, tip := range r.rev.seen {
				if tip.Author == r.key && !v.covers(f, tip) {
					f, grown = append(slices.Clip(f), tip), true
				}
			}
		}
	}
	return f
}

func (v *vault) forkIn(x timed[*record.Exchange]) *fork {
	mine, others := x.body.Ours, v.withImplied(x.body.Theirs)
	if v.contains(mine, others) || v.contains(others, mine) {
		return nil
	}
	f := &fork{began: max(v.oldestBeyond(mine, others), v.oldestBeyond(others, mine)) - v.Tolerance}
	for _, ours := range mine {
		if v.covers(others, ours) {
			continue
		}
		hidden := false
		for _, theirs := range others {
			if s := (split{ours, theirs}); ours.Author == theirs.Author && !v.covers(mine, theirs) {
				f.splits, hidden = append(f.splits, s), hidden || s.hidden()
			}
		}
		f.plain = f.plain || !hidden
	}
	return f
}

// flag is a finding that meets a demand, if it was made at since or later.
type flag struct {
	kind  string
	about record.Hash
	since time.Duration
}

func (v *vault) alarm(author record.Hash) flag {
	return flag{equivocation, author, v.branches[author].at - v.Tolerance}
}

// flagsOf lists the findings that report a fork with peer, which an exchange showed at t.
func (v *vault) flagsOf(f *fork, peer *member, t time.Duration) []flag {
	flags := []flag{{diverged, peer.key, min(f.began, t-lag)}}
	for _, s := range f.splits {
		flags = append(flags, v.alarm(s.ours.Author))
	}
	return flags
}

// checkForks judges fork_flagged.
func (v *vault) checkForks() {
	for _, m := range v.members {
		open := map[*member]timed[*fork]{} // what the last exchange with each peer showed
		for _, x := range m.exchanges {
			peer := v.byKey[x.body.Peer]
			if peer == nil || x.at < m.ready || x.at >= min(m.out, peer.out) {
				continue
			}
			f, last := v.forkIn(x), open[peer]
			if open[peer] = (timed[*fork]{x.at, f}); f == nil {
				continue
			}
			for _, s := range f.splits {
				v.checkSplit(m, peer, s, x.at)
			}
			if last.body != nil && f.began <= last.at && (last.body.plain || !f.plain) {
				continue // the same fork, not yet merged
			}
			if f.plain {
				v.demandOfFork(m, x.at, "its exchange with "+peer.id.String(), v.flagsOf(f, peer, x.at))
			}
			v.checkReply(m, peer, f, x)
		}
	}
	v.checkTwinsHeld()
}

// checkReply holds peer to a fork that m found in x, and had merged by the time it answered.
func (v *vault) checkReply(m, peer *member, f *fork, x timed[*record.Exchange]) {
	reply := v.replyTo(m, peer, x)
	if reply.at >= min(m.out, peer.out) {
		return
	}
	cause := "its exchange with " + m.id.String()
	v.demandOfFork(peer, reply.at, cause, v.flagsOf(f, m, x.at))
	for _, s := range f.splits {
		tips := slices.DeleteFunc(slices.Clone(reply.body.Theirs), func(tip record.Ref) bool { return tip.Author != s.ours.Author })
		v.demandAlarm(peer, s, reply.at, cause, s.ours.Author == m.key && len(tips) > 1)
	}
}

// demandAlarm requires equivocation from m, which a statement showed a split at t. One device's word does
// not convict another, so the alarm waits for both branches unless their author has signed for both.
func (v *vault) demandAlarm(m *member, s split, t time.Duration, cause string, signed bool) {
	if signed {
		v.demand(m, t, cause+", which had signed for both branches", v.alarm(s.ours.Author))
	} else {
		v.demand(m, v.caughtUp(m, t, frontier{s.ours, s.theirs}), cause+", once it held both branches", v.alarm(s.ours.Author))
	}
}

// checkSplit demands the alarms for a split that peer's statement showed m at t.
func (v *vault) checkSplit(m, peer *member, s split, t time.Duration) {
	author, cause := s.ours.Author, "its exchange with "+peer.id.String()
	outlived := peer.swapped(always, t) && !v.covers(peer.frontierAt(t), s.theirs) // that exchange can never complete
	v.demandAlarm(m, s, t, cause, author == peer.key && !s.hidden() && !outlived)
	if author == m.key && !s.hidden() && !m.backedUpRestored(t) {
		v.demand(m, t, cause+", which had another branch of its own chain", flag{restored, m.key, m.diskSince(t)})
	}
}

// backedUpRestored reports whether the disk that m had at t was a backup with a restored finding already on it.
func (m *member) backedUpRestored(t time.Duration) bool {
	since := m.diskSince(t)
	return slices.ContainsFunc(m.disks, func(d disk) bool {
		return d.at == since && m.flagged(restored, m.key, m.diskSince(d.copied), d.copied)
	})
}

// checkTwinsHeld demands the alarm from each device that stores two revisions with one number, however they came.
// Removing their author is the remedy, so none is owed after that.
func (v *vault) checkTwinsHeld() {
	for author := range v.branches {
		for _, m := range v.members {
			held, signer := v.heldTwins(m, author), v.byKey[author]
			if m.ready <= held && held < m.out && signer != nil && !v.expelled(signer, held) {
				v.demand(m, held, "it stored two revisions of "+author.String()+" with one number", v.alarm(author))
			}
		}
	}
}

// heldTwins is when m first had two of author's revisions with one number on the same disk.
func (v *vault) heldTwins(m *member, author record.Hash) time.Duration {
	held := never
	for one, first := range m.stored {
		if one.Author != author {
			continue
		}
		for _, other := range v.slots[slot{author, one.Seq}] {
			if second, ok := m.stored[other]; ok && other != one {
				held = min(held, v.caughtUp(m, max(first, second), frontier{one.Ref, other.Ref}))
			}
		}
	}
	return held
}

// replyTo is the first statement that peer had from m, and that m provably made after x.
func (v *vault) replyTo(m, peer *member, x timed[*record.Exchange]) timed[*record.Exchange] {
	for _, y := range after(peer.exchanges, x.at-v.Tolerance) {
		if y.body.Peer == m.key && v.contains(y.body.Theirs, x.body.Ours) && v.contains(y.body.Theirs, x.body.Theirs) {
			if m.swapped(x.at, y.at) || peer.swapped(always, y.at) && !v.contains(y.body.Ours, x.body.Theirs) {
				break
			}
			return y
		}
	}
	return timed[*record.Exchange]{at: never}
}

// demandOfFork requires one of a fork's flags from m, which an exchange showed it at seen. If only diverged will do,
// that must be in the app's queue before the device's next step, as well as in time. A branch or a removal may have to be fetched first.
func (v *vault) demandOfFork(m *member, seen time.Duration, cause string, flags []flag) {
	if len(flags) > 1 || slices.ContainsFunc(v.removals, func(r *removal) bool { return r.at <= seen+v.Tolerance }) || v.blindBy(seen) {
		v.demand(m, seen, cause, flags...)
		return
	}
	due, owed := v.flagDue(m, seen)
	if !owed {
		return
	}
	f, by := flags[0], min(due, firstAfter(m.exchanges, seen), firstAfter(m.commits, seen))
	if anyFinding(between(m.published, f.since, by), f.kind, f.about) || m.flagged(f.kind, f.about, f.since, by) || m.blind.touches(f.since, due) {
		return
	}
	if by < due {
		cause += ", before its next step"
	}
	v.blameUnflagged(m, seen, cause, f)
}

// firstAfter is the time of the first item that is later than t.
func firstAfter[T any](items []timed[T], t time.Duration) time.Duration {
	if later := after(items, t+1); len(later) > 0 {
		return later[0].at
	}
	return never
}

// demand requires one of flags from m, for a cause that it was shown at seen.
func (v *vault) demand(m *member, seen time.Duration, cause string, flags ...flag) {
	due, owed := v.flagDue(m, seen)
	met := func(f flag) bool { return m.flagged(f.kind, f.about, f.since, due) || m.blind.touches(f.since, due) }
	if owed && !slices.ContainsFunc(flags, met) {
		v.blameUnflagged(m, seen, cause, flags[0])
	}
}

func (v *vault) blameUnflagged(m *member, seen time.Duration, cause string, f flag) {
	v.blame(ForkFlagged, m, seen, "did not flag %q after %s: %s", f.kind, cause, v.aftermath(m, seen, f))
}

// flagDue is when m must have flagged what it was shown at seen. It counts the demand as judged.
func (v *vault) flagDue(m *member, seen time.Duration) (due time.Duration, owed bool) {
	if seen == never || seen+lag > v.end {
		return never, false
	}
	v.judged[ForkFlagged]++
	if !m.running.throughout(seen, seen+lag) {
		if m.sufferedBetween(seen-lag, seen+lag, record.Kill, record.Wipe, record.Restore) || v.crashed(m.machine, seen, seen+lag) {
			return never, false // it died before the lab could record its finding
		}
		if i := m.stopped.next(seen); i < len(m.stopped) {
			return m.stopped[i].to + notice, true
		}
	}
	return seen + notice, true
}
