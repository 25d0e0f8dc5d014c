package records

import (
	"bytes"
	"slices"
)

// Where a snapshot's history breaks off, nothing tells whether a salvaged value had replaced an older one or was
// concurrent with it. The salvaged change then names that parent twice: it is a guess. A guess never ends a field or an
// attachment for an edit, so the owner sees a conflict. It does for a purge, which was meant for the whole record.

// guesses reports whether a change is only thought to replace a parent.
func (c *change) guesses(parent *change) bool {
	return c.guessed != nil && (c.guessed[parent.id] || parent.alias != nil && c.guessed[*parent.alias])
}

// noteGuesses follows each change to a change's parents.
func (s *State) noteGuesses(c *change, h header) {
	if len(h.parents) < 2*idSize {
		return
	}
	ids := slices.AppendSeq(make([]changeID, 0, 8), h.parentIDs())
	slices.SortFunc(ids, func(a, b changeID) int { return bytes.Compare(a[:], b[:]) })
	for i, id := range ids[1:] {
		if id != ids[i] {
			continue
		}
		if c.guessed == nil {
			c.guessed = map[changeID]bool{}
		}
		if s.guessing == nil {
			s.guessing = map[family]bool{}
		}
		c.guessed[id], s.guessing[familyOf(h.record)] = true, true
	}
}

// purgeGuesses ends the values in r's family that a purged one is guessed to have replaced.
func (s *State) purgeGuesses(r *record) {
	if !s.guessing[familyOf(r.id)] {
		return
	}
	var todo []write
	for m := range s.members(r) {
		for c := range m.all() {
			if s.tombstones.purges(c) || c.spent && c.isPurge() {
				todo = slices.AppendSeq(todo, c.writes())
			}
		}
	}
	for seen := map[slot]bool{}; len(todo) > 0; todo = todo[1:] {
		w := todo[0]
		for p := range s.parentsOf(w.of) {
			for old := range p.writes() {
				if (w.key == keyPurge || w.key == old.key) && !seen[old.slot()] && familyOf(p.header().record) == familyOf(r.id) {
					seen[old.slot()], todo = true, append(todo, old)
					p.kill(old.bit())
				}
			}
		}
	}
}

// keepOpenGuesses adds to the dead writes that a snapshot keeps those through which a purge may yet reach a guessed value.
func (s *State) keepOpenGuesses(f family, kept map[*change]uint64) {
	if s.guessing[f] {
		for m := range s.members(s.families[f]) {
			for c := range m.all() {
				for p := range s.parentsOf(c) {
					for _, old := range p.appendLive(nil) {
						if w, ok := c.find(old.key); ok && w.dead() && c.guesses(p) && familyOf(p.header().record) == f {
							kept[c] |= w.bit()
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
