package records

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
)

// This file merges snapshots of format version 1, which cannot always tell what they have seen,
// and may have taken in a removed device's edits.

// Suspicion says how to read a snapshot that may have applied edits which do not apply.
// Such a snapshot drops and kills nothing: it only adds the changes that nothing else has.
type Suspicion struct {
	// Held says which revisions do not apply.
	Held func(Origin) bool
	// Unvouched says that no member in good standing has taken it in, so that all of it is held for good.
	Unvouched bool
}

func findChange(list []*change, id changeID) *change {
	i, ok := slices.BinarySearchFunc(list, id, func(c *change, id changeID) int { return bytes.Compare(c.id[:], id[:]) })
	if !ok {
		return nil
	}
	return list[i]
}

// withhold lowers the standing of one change, and not of those that share its source.
func (c *change) withhold(to standing) {
	src := *c.src
	src.standing = max(src.standing, to)
	c.src = &src
}

// holdDoubted holds for good the changes that some base may have seen and forgotten. lists has each base's changes.
func holdDoubted(bases []Base, lists [][]*change) {
	for i, base := range bases {
		if base.Doubts == nil {
			continue
		}
		doubts := func(c *change) bool {
			own := findChange(lists[i], c.id)
			if own == nil {
				return base.Doubts(c.src.Origin)
			}
			// The base has merged a snapshot that doubted it, and one more old copy settles nothing.
			return own.src.standing == quarantined && !own.copied
		}
		for j, list := range lists {
			for k := range list {
				if c := list[k]; j != i && !c.copied && doubts(c) {
					c.withhold(quarantined)
				}
			}
		}
	}
}

// readSuspects returns the changes of the suspect bases that the others have not seen. Of several
// copies of a change, the one with the fewest dead writes comes first.
func readSuspects(suspects, trusted []Base) (out []*change, err error) {
	suspects = slices.Clone(suspects)
	slices.SortStableFunc(suspects, func(a, b Base) int { return bytes.Compare(a.Snapshot, b.Snapshot) })
	for _, suspect := range suspects {
		ignored := &State{gone: map[changeID]struct{}{}}
		list, err := ignored.readSnapshot(suspect)
		if err != nil {
			return nil, err
		}
		suspect.Suspect.undo(list)
		for i := range list {
			c := list[i]
			if slices.ContainsFunc(trusted, func(b Base) bool { return b.Saw != nil && b.Saw(c.src.Origin) }) {
				continue
			}
			if slices.ContainsFunc(trusted, func(b Base) bool { return b.Doubts != nil && b.Doubts(c.src.Origin) }) {
				c.withhold(quarantined)
			}
			out = append(out, c)
		}
	}
	slices.SortStableFunc(out, func(a, b *change) int {
		return cmp.Compare(bits.OnesCount64(a.dead), bits.OnesCount64(b.dead))
	})
	return out, nil
}

// undo holds the changes that do not apply, and brings back what they replaced.
// Merging kills again whatever a change that does apply has replaced.
func (s *Suspicion) undo(list []*change) {
	for i := range list {
		c := list[i]
		if c.applied() && !s.Unvouched && !s.Held(c.src.Origin) {
			continue
		}
		for id := range c.header().parentIDs() {
			if parent := findChange(list, id); parent != nil {
				parent.dead &^= c.replaces(parent)
			}
		}
		// A held write that is dead would pass the blow on to what it replaces.
		c.dead, _ = checkChange(c.raw)
		if c.withhold(held); s.Unvouched {
			c.withhold(quarantined)
		}
	}
}

func splitSuspects(bases []Base) (trusted, suspects []Base) {
	for _, b := range bases {
		if b.Suspect == nil {
			trusted = append(trusted, b)
		} else {
			suspects = append(suspects, b)
		}
	}
	return trusted, suspects
}
