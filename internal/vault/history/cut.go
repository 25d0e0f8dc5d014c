package history

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// This file makes and reads the proof of a cut, by which a device that lacks the cut's tips can tell what they cover.

// Proof is what a removal says of one author's revisions below the tips of its cut.
type Proof struct {
	// Stated are the tips that the other devices were last known to have. They serve one that is too far behind for the links.
	Stated []format.Ref
	// Links ascend, and each leads to a tip of the cut. They serve any device that is not far behind.
	Links []format.Link
}

// Prove returns the proof of one author's tips for devices with the given frontiers. It takes the links from
// the tips downwards, until there are most, or they would pack into over room bytes. It does not stop at what those
// devices have, since a disk may have been put back since, and there may be devices that the remover has not heard of.
// stranded has the ascending links of any revisions that the device stores outside the graph.
func (g *Graph) Prove(tips []format.Ref, frontiers [][]format.Ref, most, room int, stranded ...format.Link) (proof Proof) {
	named := map[format.Ref]bool{}
	var todo []format.Ref // ascending
	name := func(refs []format.Ref) {
		for _, r := range refs {
			if !named[r] {
				i, _ := slices.BinarySearchFunc(todo, r, format.Ref.Compare)
				todo = slices.Insert(todo, i, r)
			}
			named[r] = true
		}
	}
	for name(tips); len(todo) > 0 && len(proof.Links) < most; {
		link, held := g.Link(todo[len(todo)-1])
		if i, found := slices.BinarySearchFunc(stranded, todo[len(todo)-1], format.Link.Compare); found {
			link, held = stranded[i], true
		}
		if todo = todo[:len(todo)-1]; !held {
			continue
		}
		// It packs small if its previous revision comes just before it, which is so if no other branch is open.
		var before format.Ref
		if len(todo) == 0 && len(link.Previous) == 1 {
			before = link.Previous[0]
		}
		if room -= link.PackedSize(before); room < 0 {
			break
		}
		proof.Links = append(proof.Links, link)
		name(link.Previous)
	}
	slices.Reverse(proof.Links)
	cut := g.Under(tips)
	for _, t := range slices.Concat(frontiers...) {
		if !named[t] && cut.Has(t) {
			named[t], proof.Stated = true, append(proof.Stated, t)
		}
	}
	slices.SortFunc(proof.Stated, format.Ref.Compare)
	return proof
}

// Reach adds to one author's tips, if some are not held, the highest that are held of the ascending revisions below them.
func (g *Graph) Reach(tips, below []format.Ref) []format.Ref {
	if len(below) == 0 || g.HoldsAll(tips) {
		return tips
	}
	covered := g.Under(tips)
	for _, r := range slices.Backward(below) {
		if !covered.Has(r) && g.Holds(r) {
			tips = append(slices.Clip(tips), r)
			covered = g.Under(tips)
		}
	}
	return tips
}

// Marks names up to so many more revisions below a proof's links. A device that is too far behind for those proves what it has
// as far as its highest mark. Most lie just above the stated tips, since a device seldom has much more than it has said.
// The rest are spread evenly, for one that was put back.
func (g *Graph) Marks(proof Proof, frontiers [][]format.Ref, most int) (marks []format.Ref) {
	if len(proof.Links) == 0 || most <= 0 {
		return nil
	}
	lowest, wanted := proof.Links[0], map[uint64]bool{}
	want := func(seq uint64) {
		if seq > 0 && seq+1 < lowest.Seq && len(wanted) < most {
			wanted[seq] = true
		}
	}
	spread := uint64(most / 4)
	for i := range spread {
		want(lowest.Seq * (i + 1) / (spread + 1))
	}
	for above := uint64(1); above < lowest.Seq; above += max(above/4, 1) {
		for _, frontier := range frontiers {
			want(TopOf(frontier, lowest.Author) + above)
		}
	}
	for link := range g.Between(lowest.Author, nil, lowest.Previous) {
		if wanted[link.Seq] && len(marks) < most && !slices.Contains(proof.Stated, link.Ref) {
			marks = append(marks, link.Ref)
		}
	}
	return marks
}
