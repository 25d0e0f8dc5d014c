package replica

import (
	"slices"
	"sort"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
)

// set returns the revisions that a checkpoint stands for.
func (k *act) set() history.Base { return history.Base{Tips: k.Parents, Trails: k.Op.Trails} }

// trails lists the newest revisions that the records now stand on. Authors share the room
// equally, but for what those with short chains leave.
func (r *Replica) trails() (trails format.Trails) {
	for _, author := range r.graph.Authors() {
		trails = append(trails, r.trail(author))
	}
	share := sort.Search(r.cfg.TrailSteps, func(share int) bool {
		total := 0
		for _, t := range trails {
			total += min(len(t.Steps), share+1)
		}
		return total > r.cfg.TrailSteps
	})
	for i, t := range trails {
		if extra := len(t.Steps) - share; extra > 0 {
			trails[i].From, trails[i].Steps = max(t.From, t.Steps[extra-1].Seq+1), t.Steps[extra:]
		}
	}
	return trails
}

// trail lists all of an author's revisions that this device can name.
func (r *Replica) trail(author format.DeviceID) format.Trail {
	t := format.Trail{Author: author, From: 1}
	for _, k := range r.bases() {
		old := k.set().Trail(author)
		t.From, t.Steps = max(t.From, old.From), append(t.Steps, old.Steps...)
	}
	for _, n := range r.graph.Chain(author) {
		step := n.Step()
		if own := history.Of(n.Parents, author); len(own) == 1 {
			step.Prev = own[0].Hash.Short()
		}
		t.Steps = append(t.Steps, step)
	}
	for _, tip := range r.graph.ErasedTips(author) {
		t.Steps = append(t.Steps, tip.Step())
	}
	slices.SortStableFunc(t.Steps, format.Step.Compare)
	t.Steps = slices.CompactFunc(t.Steps, func(a, b format.Step) bool { return a.Compare(b) == 0 })
	if author == r.id && t.From < r.state.TrailFrom {
		t.From, t.Steps = r.state.TrailFrom, slices.DeleteFunc(t.Steps, func(s format.Step) bool { return s.Seq < r.state.TrailFrom })
	}
	return t
}

// guardTrail follows a change of bases. A gap in a device's own trail proves that it signed two
// histories, so it must not repeat one from a false checkpoint: its trail starts after the gap.
func (r *Replica) guardTrail(before format.Trail) {
	after, from := r.trail(r.id), before.From
	for _, s := range before.Steps {
		if s.Seq >= after.From && !after.Has(s) {
			from = max(from, s.Seq+1)
		}
	}
	if from > after.From {
		r.state.TrailFrom = from
	}
}

// apart reports whether a checkpoint shows that a revision is on another branch than a tip of its author's.
func (k *act) apart(tip format.Ref, revision format.Hash) bool {
	t := k.Op.Trails.Of(tip.Author)
	return t != nil && t.Skips(tip.Step(), revision.Short())
}

// replaces orders checkpoints, in the same way on every device.
func (k *act) replaces(o *act) bool {
	return k.set().Includes(o.set()) && (k.Hash.Compare(o.Hash) <= 0 || !o.set().Includes(k.set()))
}

// spent reports whether a checkpoint is one of the bases, or adds nothing to one.
func (r *Replica) spent(k *act) bool {
	return slices.ContainsFunc(r.bases(), func(b *act) bool { return b.replaces(k) })
}

// basesOf returns those of a peer's bases that this device has.
func (r *Replica) basesOf(p *Peer) []*act {
	return slices.DeleteFunc(slices.Clone(r.checkpoints), func(k *act) bool { return !slices.Contains(p.Stated.Bases, k.Hash.Short()) })
}

// lacksBaseOf reports whether a peer rests on a checkpoint that a base here only seems to have. One
// that is unknown here is otherwise just old: the peer would have dropped it on adopting ours.
func (r *Replica) lacksBaseOf(p *Peer) bool {
	if len(r.state.Bases) == 0 || r.compare(p).excess {
		return false
	}
	theirs := r.basesOf(p)
	if len(theirs) == len(p.Stated.Bases) {
		return false
	}
	// Its acknowledgement of a branched chain counts only once its bases are known.
	return r.graph.Branched(r.id) || !slices.Equal(p.Frontier, r.graph.Frontier()) ||
		!slices.ContainsFunc(r.bases(), func(k *act) bool { return !slices.Contains(theirs, k) })
}

// leadsTo reports whether hashes show that tips contain a revision, stored or erased.
func (r *Replica) leadsTo(tips []format.Ref, ref format.Ref) bool {
	if n := r.graph.Get(ref.Hash); n != nil {
		return r.graph.Covers(tips, n, history.Proved)
	}
	return slices.Contains(tips, ref) || slices.Contains(r.graph.Roots(ref.Author, tips, history.Base{}), ref)
}

// swallowed reports whether some bases may only seem to have a revision, because it is
// older than their trails. Whoever rests on them would never fetch it.
func (r *Replica) swallowed(bases []*act, ref format.Ref) (seems bool) {
	for _, k := range bases {
		if set := k.set(); set.Has(ref) {
			if set.Traces(ref) || r.leadsTo(k.Parents, ref) {
				return false
			}
			seems = true
		}
	}
	return seems
}

// mayHaveErased reports whether a revision that is not stored lies under a base, and was not
// lost with a restored disk. One older than this device's trail is taken to, unless it knows of a restore.
func (r *Replica) mayHaveErased(revision format.Hash) bool {
	names := func(t format.Trail) bool {
		return slices.ContainsFunc(t.Steps, func(s format.Step) bool { return s.Digest == revision.Short() })
	}
	return slices.ContainsFunc(r.bases(), func(k *act) bool {
		own := k.Op.Trails.Of(r.id)
		return slices.ContainsFunc(k.Op.Trails, names) || (own == nil || own.From > 1) && r.about(Restored, r.id) == nil
	})
}
