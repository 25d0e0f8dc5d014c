package core

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
)

// A floor is a sequence number, which cannot tell apart the branches of a restored or
// cloned device's chain. A checkpoint's trails can, for the newest revisions under it.

// trails lists, for each author, the newest revisions that the records now stand on.
func (c *Core) trails() (trails []format.Trail) {
	authors := c.graph.Authors()
	length := min(format.TrailLength, format.MaxTrailSteps/len(authors))
	for _, author := range authors {
		t := format.Trail{Author: author, From: 1}
		for _, k := range c.bases() {
			old := k.Op.Trail(author)
			if old == nil {
				old = &format.Trail{From: history.TopOf(k.Parents, author) + 1}
			}
			t.From, t.Steps = max(t.From, old.From), append(t.Steps, old.Steps...)
		}
		for _, n := range c.graph.Chain(author) {
			step := n.Step()
			if own := slices.DeleteFunc(slices.Clone(n.Parents), func(p format.Ref) bool { return p.Author != author }); len(own) == 1 {
				step.Prev = own[0].Hash.Short()
			}
			t.Steps = append(t.Steps, step)
		}
		slices.SortFunc(t.Steps, format.Step.Compare)
		t.Steps = slices.CompactFunc(t.Steps, func(a, b format.Step) bool { return a.Compare(b) == 0 })
		if extra := len(t.Steps) - length; extra > 0 {
			t.From, t.Steps = max(t.From, t.Steps[extra-1].Seq+1), t.Steps[extra:]
		}
		trails = append(trails, t)
	}
	return trails
}

// traces reports whether a checkpoint can say if it includes a revision.
func (k *act) traces(r format.Ref) bool {
	t := k.Op.Trail(r.Author)
	return t != nil && r.Seq >= t.From
}

// misses reports whether a checkpoint shows that it does not include a revision.
func (k *act) misses(r format.Ref) bool {
	return r.Seq > history.TopOf(k.Parents, r.Author) || k.traces(r) && !k.Op.Trail(r.Author).Has(r.Step())
}

// apart reports whether a checkpoint shows that a revision is on another branch than a tip of its author's.
func (k *act) apart(tip format.Ref, revision format.Hash) bool {
	t := k.Op.Trail(tip.Author)
	return t != nil && t.Skips(tip.Step(), revision.Short())
}

// hidden reports whether a revision lies under the floor of some checkpoints without being in any.
func hidden(bases []*act, r format.Ref) (under bool) {
	for _, k := range bases {
		if !k.misses(r) {
			return false
		}
		under = under || r.Seq <= history.TopOf(k.Parents, r.Author)
	}
	return under
}

// branchesFrom reports whether o has a revision that lies under k's floor without being in k.
func (k *act) branchesFrom(o *act) bool {
	return slices.ContainsFunc(o.Op.Trails, func(theirs format.Trail) bool {
		ours, floor := k.Op.Trail(theirs.Author), history.TopOf(k.Parents, theirs.Author)
		return ours != nil && slices.ContainsFunc(theirs.Steps, func(s format.Step) bool { return s.Seq >= ours.From && s.Seq <= floor && !ours.Has(s) })
	})
}

// includes reports whether checkpoint k stands for all that o does.
func (k *act) includes(o *act) bool { return reaches(k.Parents, o.Parents) && !k.branchesFrom(o) }

// replaces orders checkpoints, in the same way on every device.
func (k *act) replaces(o *act) bool {
	return k.includes(o) && (k.Hash.Compare(o.Hash) <= 0 || !o.includes(k))
}

// basesOf returns those of a peer's bases that this device has.
func (c *Core) basesOf(p *peer) []*act {
	return slices.DeleteFunc(slices.Clone(c.checkpoints), func(k *act) bool { return !slices.Contains(p.stmt.Bases, k.Hash.Short()) })
}

// lacksBaseOf reports whether a peer rests on a checkpoint that the floor here hides. One that
// is unknown here is otherwise just old: the peer would have dropped it on adopting ours.
func (c *Core) lacksBaseOf(p *peer) bool {
	theirs := c.basesOf(p)
	if len(theirs) == len(p.stmt.Bases) || len(c.state.Bases) == 0 || c.graph.Lead(p.frontier) > 0 {
		return false
	}
	return !slices.Equal(p.frontier, c.graph.Frontier()) ||
		!slices.ContainsFunc(c.bases(), func(k *act) bool { return !slices.Contains(theirs, k) })
}

// holdsHistoryOf reports whether hashes show that a peer has all that a checkpoint stands for.
func (c *Core) holdsHistoryOf(p *peer, k *act) bool {
	bases, n := c.basesOf(p), c.graph.Get(k.Hash)
	if slices.ContainsFunc(bases, func(b *act) bool { return b.includes(k) }) {
		return true
	}
	return n != nil && c.graph.Covers(p.frontier, n, history.Proved) &&
		!slices.ContainsFunc(bases, func(b *act) bool { return b.branchesFrom(k) }) && len(bases) == len(p.stmt.Bases)
}

// pendingBranch reports whether a checkpoint that may yet be adopted holds a branch that a base hides.
func (c *Core) pendingBranch(k *act) bool {
	return !c.spent(k) && !slices.Contains(c.state.Refuted, k.Hash) && c.since(k.stored) < checkpointGrace &&
		slices.ContainsFunc(c.bases(), func(b *act) bool { return b.branchesFrom(k) })
}

// spent reports whether a checkpoint is one of the bases, or adds nothing to one.
func (c *Core) spent(k *act) bool {
	return slices.ContainsFunc(c.bases(), func(b *act) bool { return b.replaces(k) })
}
