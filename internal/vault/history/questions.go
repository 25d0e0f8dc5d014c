package history

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

func HasAll(set Set, refs []format.Ref) bool {
	return !slices.ContainsFunc(refs, func(ref format.Ref) bool { return !set.Has(ref) })
}

// HeldPart returns tips for as much of a set as this device holds. The vault may never have all that an earlier
// store in this folder had, and a line above what it has would keep every checkpoint from being erased to.
func (g *Graph) HeldPart(tips []format.Ref) (held []format.Ref) {
	for _, t := range tips {
		if g.Holds(t) {
			held = append(held, t)
		} else if t.Seq > g.Top(t.Author) {
			held = append(held, g.Tips(t.Author)...)
		}
	}
	return held
}

func AllApply(refs []format.Ref, applies func(format.Ref) bool) bool {
	return !slices.ContainsFunc(refs, func(ref format.Ref) bool { return !applies(ref) })
}

func ContainsAll(all, some []format.Ref) bool {
	return !slices.ContainsFunc(some, func(ref format.Ref) bool { return !slices.Contains(all, ref) })
}

// SharedTips returns those tips of two frontiers that both contain. The next statement may come from either copy of a device.
func (g *Graph) SharedTips(a, b []format.Ref) []format.Ref {
	outside := func(t format.Ref) bool {
		return !g.Cover(t.Author, a, Likely).HasRef(t) || !g.Cover(t.Author, b, Likely).HasRef(t)
	}
	shared := slices.DeleteFunc(slices.Concat(a, b), outside)
	slices.SortFunc(shared, format.Ref.Compare)
	return slices.Compact(shared)
}

func (g *Graph) StoresEditUnder(tips []format.Ref) bool {
	set := g.Under(tips)
	return slices.ContainsFunc(tips, func(t format.Ref) bool {
		for _, n := range g.Chain(t.Author) {
			if n.Seq > t.Seq {
				break
			}
			if n.Kind.HasValues() && set.Has(n.Ref) {
				return true
			}
		}
		return false
	})
}

// EditBetween reports whether upper contains an edit of an author's that lower does not.
func (g *Graph) EditBetween(author format.DeviceID, lower, upper []format.Ref) bool {
	return g.anyBetween(author, lower, upper, format.Kind.HasValues)
}

// ContentBetween is EditBetween for checkpoints too, since a false one changes records as an edit does.
func (g *Graph) ContentBetween(author format.DeviceID, lower, upper []format.Ref) bool {
	return g.anyBetween(author, lower, upper, func(k format.Kind) bool { return k.HasValues() || k == format.Checkpoint })
}

func (g *Graph) anyBetween(author format.DeviceID, lower, upper []format.Ref, pass func(format.Kind) bool) bool {
	for l := range g.Between(author, lower, upper) {
		if pass(l.Imprint.Kind()) {
			return true
		}
	}
	return false
}

// HashAt returns the hash of an author's tip or stored revision with a number, or zero.
func (g *Graph) HashAt(author format.DeviceID, seq uint64) format.Hash {
	for _, tip := range g.Tips(author) {
		if tip.Seq == seq {
			return tip.Hash
		}
	}
	chain := g.Chain(author)
	if i, found := slices.BinarySearchFunc(chain, seq, func(n *Node, seq uint64) int { return cmp.Compare(n.Seq, seq) }); found {
		return chain[i].Hash
	}
	return format.Hash{}
}

// Findable reports whether a revision can be found by its number alone, also after a restart.
func (g *Graph) Findable(ref format.Ref) bool {
	return g.Repeats(ref.Author) < ref.Seq && g.HashAt(ref.Author, ref.Seq) == ref.Hash
}

// LooseEnds yields each chain's last revisions, newest first, if they say that more follows.
func (g *Graph) LooseEnds(yield func([]*Node) bool) {
	for _, author := range g.Authors() {
		for _, tip := range g.Tips(author) {
			var run []*Node
			for n := g.Get(tip.Hash); n != nil && n.More; n = g.Previous(n) {
				run = append(run, n)
			}
			if run != nil && !yield(run) {
				return
			}
		}
	}
}

func (g *Graph) Previous(n *Node) *Node {
	i := slices.IndexFunc(n.Parents, func(p format.Ref) bool { return p.Author == n.Author && p.Seq == n.Seq-1 })
	if i < 0 {
		return nil
	}
	return g.Get(n.Parents[i].Hash)
}

// FollowsAny reports whether a revision is one of some, or comes after one in its author's chain.
func (g *Graph) FollowsAny(n *Node, some []*Node) bool {
	return slices.ContainsFunc(some, func(earlier *Node) bool {
		return earlier.Author == n.Author && g.Under([]format.Ref{n.Ref}).Has(earlier.Ref)
	})
}
