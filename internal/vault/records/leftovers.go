package records

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// An import that only notes an item's date may cross the purge of its record. The purge has not seen that mark, which then
// keeps the item's ID in a record that nothing shows.

// noteLeftovers lists r's family if such marks are all that is left of it.
func (s *State) noteLeftovers(r *Merged) {
	family := codec.FamilyOf(r.id)
	if s.leftoversOf(family) == nil {
		delete(s.leftovers, family)
	} else if s.leftovers == nil {
		s.leftovers = map[codec.Family]bool{family: true}
	} else {
		s.leftovers[family] = true
	}
}

func (s *State) leftoversOf(family codec.Family) (marks []*Change) {
	for m := s.families[family]; m != nil; m = m.sibling {
		for _, c := range m.live {
			if c.spent || c.Applied() && c.IsPurge() {
				continue
			}
			if c.Header().Count != 1 || !c.Applied() {
				return nil
			}
			if _, isMark := c.Find(codec.KeySource); !isMark {
				return nil
			}
			marks = append(marks, c)
		}
	}
	return marks
}

// Leftovers returns the changes that have those marks.
func (s *State) Leftovers() (marks []*Change) {
	for _, family := range slices.Sorted(maps.Keys(s.leftovers)) {
		marks = append(marks, s.leftoversOf(family)...)
	}
	return marks
}
