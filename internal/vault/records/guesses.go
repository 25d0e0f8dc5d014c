package records

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// Where a snapshot's history breaks off, nothing tells whether a salvaged value had replaced an older one or was
// concurrent with it. The salvaged change then names that parent twice: it is a guess. A guess never ends a field or an
// attachment for an edit, so the owner sees a conflict. It does for a purge, which was meant for the whole record.

// Guesses reports whether a change is only thought to replace a parent.
func (c *Change) Guesses(parent *Change) bool {
	return c.guessed != nil && (c.guessed[parent.id] || parent.alias != nil && c.guessed[*parent.alias])
}

// noteGuesses follows each change to a change's parents.
func (s *State) noteGuesses(c *Change, h codec.Header) {
	if len(h.Parents) < 2*codec.IDSize {
		return
	}
	ids := slices.AppendSeq(make([]codec.ChangeID, 0, 8), h.ParentIDs())
	slices.SortFunc(ids, func(a, b codec.ChangeID) int { return bytes.Compare(a[:], b[:]) })
	for i, id := range ids[1:] {
		if id != ids[i] {
			continue
		}
		if c.guessed == nil {
			c.guessed = map[codec.ChangeID]bool{}
		}
		if s.guessing == nil {
			s.guessing = map[codec.Family]bool{}
		}
		c.guessed[id], s.guessing[codec.FamilyOf(h.Record)] = true, true
	}
}

// purgeGuesses ends the values in r's family that a purged one is guessed to have replaced.
func (s *State) purgeGuesses(r *Merged) {
	if !s.guessing[codec.FamilyOf(r.id)] {
		return
	}
	var todo []Write
	for m := range s.Members(r) {
		for c := range m.All() {
			if s.tombstones.purges(c) || c.spent && c.IsPurge() {
				todo = slices.AppendSeq(todo, c.Writes())
			}
		}
	}
	for seen := map[Slot]bool{}; len(todo) > 0; todo = todo[1:] {
		w := todo[0]
		for p := range s.ParentsOf(w.Of) {
			for old := range p.Writes() {
				if (w.Key == codec.KeyPurge || w.Key == old.Key) && !seen[old.Slot()] && codec.FamilyOf(p.Header().Record) == codec.FamilyOf(r.id) {
					seen[old.Slot()], todo = true, append(todo, old)
					p.kill(old.Bit())
				}
			}
		}
	}
}

// keepOpenGuesses adds to the dead writes that a snapshot keeps those through which a purge may yet reach a guessed value.
func (s *State) keepOpenGuesses(f codec.Family, kept map[*Change]uint64) {
	if s.guessing[f] {
		for m := range s.Members(s.families[f]) {
			for c := range m.All() {
				for p := range s.ParentsOf(c) {
					for _, old := range p.AppendLive(nil) {
						if w, ok := c.Find(old.Key); ok && w.Dead() && c.Guesses(p) && codec.FamilyOf(p.Header().Record) == f {
							kept[c] |= w.Bit()
						}
					}
				}
			}
		}
	}
}

// HasGuesses reports whether TrustGuesses may change anything.
func (s *State) HasGuesses() bool { return len(s.guessing) > 0 }

// TrustGuesses merges as earlier releases did, which took a guess for any other parent. Vaults still store their
// checkpoints. Afterwards s is fit only for a digest.
func (s *State) TrustGuesses() {
	for _, c := range s.changes {
		if c.guessed != nil {
			c.guessed = nil
			s.spread(c)
		}
	}
}
