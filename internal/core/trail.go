package core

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
func (c *Core) trails() (trails format.Trails) {
	for _, author := range c.graph.Authors() {
		trails = append(trails, c.trail(author))
	}
	share := sort.Search(c.cfg.TrailSteps, func(share int) bool {
		total := 0
		for _, t := range trails {
			total += min(len(t.Steps), share+1)
		}
		return total > c.cfg.TrailSteps
	})
	for i, t := range trails {
		if extra := len(t.Steps) - share; extra > 0 {
			trails[i].From, trails[i].Steps = max(t.From, t.Steps[extra-1].Seq+1), t.Steps[extra:]
		}
	}
	return trails
}

// trail lists all of an author's revisions that this device can name.
func (c *Core) trail(author format.DeviceID) format.Trail {
	t := format.Trail{Author: author, From: 1}
	for _, k := range c.bases() {
		old := k.set().Trail(author)
		t.From, t.Steps = max(t.From, old.From), append(t.Steps, old.Steps...)
	}
	for _, n := range c.graph.Chain(author) {
		step := n.Step()
		if own := history.Of(n.Parents, author); len(own) == 1 {
			step.Prev = own[0].Hash.Short()
		}
		t.Steps = append(t.Steps, step)
	}
	for _, tip := range c.graph.ErasedTips(author) {
		t.Steps = append(t.Steps, tip.Step())
	}
	slices.SortStableFunc(t.Steps, format.Step.Compare)
	t.Steps = slices.CompactFunc(t.Steps, func(a, b format.Step) bool { return a.Compare(b) == 0 })
	if author == c.id && t.From < c.state.TrailFrom {
		t.From, t.Steps = c.state.TrailFrom, slices.DeleteFunc(t.Steps, func(s format.Step) bool { return s.Seq < c.state.TrailFrom })
	}
	return t
}

// guardTrail follows a change of bases. A gap in a device's own trail proves that it signed two
// histories, so it must not repeat one from a false checkpoint: its trail starts after the gap.
func (c *Core) guardTrail(before format.Trail) {
	after, from := c.trail(c.id), before.From
	for _, s := range before.Steps {
		if s.Seq >= after.From && !after.Has(s) {
			from = max(from, s.Seq+1)
		}
	}
	if from > after.From {
		c.state.TrailFrom = from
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
func (c *Core) spent(k *act) bool {
	return slices.ContainsFunc(c.bases(), func(b *act) bool { return b.replaces(k) })
}

// basesOf returns those of a peer's bases that this device has.
func (c *Core) basesOf(p *peer) []*act {
	return slices.DeleteFunc(slices.Clone(c.checkpoints), func(k *act) bool { return !slices.Contains(p.stmt.Bases, k.Hash.Short()) })
}

// lacksBaseOf reports whether a peer rests on a checkpoint that a base here only seems to have. One
// that is unknown here is otherwise just old: the peer would have dropped it on adopting ours.
func (c *Core) lacksBaseOf(p *peer) bool {
	if len(c.state.Bases) == 0 || c.compare(p).excess {
		return false
	}
	theirs := c.basesOf(p)
	if len(theirs) == len(p.stmt.Bases) {
		return false
	}
	// Its acknowledgement of a branched chain counts only once its bases are known.
	return c.graph.Branched(c.id) || !slices.Equal(p.frontier, c.graph.Frontier()) ||
		!slices.ContainsFunc(c.bases(), func(k *act) bool { return !slices.Contains(theirs, k) })
}

// leadsTo reports whether hashes show that tips contain a revision, stored or erased.
func (c *Core) leadsTo(tips []format.Ref, r format.Ref) bool {
	if n := c.graph.Get(r.Hash); n != nil {
		return c.graph.Covers(tips, n, history.Proved)
	}
	return slices.Contains(tips, r) || slices.Contains(c.graph.Roots(r.Author, tips, history.Base{}), r)
}

// swallowed reports whether some bases may only seem to have a revision, because it is
// older than their trails. Whoever rests on them would never fetch it.
func (c *Core) swallowed(bases []*act, r format.Ref) (seems bool) {
	for _, k := range bases {
		if set := k.set(); set.Has(r) {
			if set.Traces(r) || c.leadsTo(k.Parents, r) {
				return false
			}
			seems = true
		}
	}
	return seems
}

// mayHaveErased reports whether a revision that is not stored lies under a base, and was not
// lost with a restored disk. One older than this device's trail is taken to, unless it knows of a restore.
func (c *Core) mayHaveErased(revision format.Hash) bool {
	names := func(t format.Trail) bool {
		return slices.ContainsFunc(t.Steps, func(s format.Step) bool { return s.Digest == revision.Short() })
	}
	return slices.ContainsFunc(c.bases(), func(k *act) bool {
		own := k.Op.Trails.Of(c.id)
		return slices.ContainsFunc(k.Op.Trails, names) || (own == nil || own.From > 1) && c.about(Restored, c.id) == nil
	})
}
