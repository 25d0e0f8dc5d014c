package records

import (
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// A purge names the changes that its author has. While the records lack edits, an older part of the record may be in
// those, and may come back from an attic or a peer. So the owner's purge then says that it also ends the record's creation
// and all that the named changes descend from. None of that is concurrent with the purge. Any other change that comes
// back outlives it as a concurrent one does, with a conflict on the path.

// ancestorTombstone stands for a purge that the change which it strikes must pass on to its parents in one record.
func ancestorTombstone(record uint64) tombstone {
	return tombstone(codec.Derive("keystead ancestors 1", []byte(codec.NumberValue(record))))
}

// creationMark is the ID under which a snapshot notes such a purge of a record, with its clock. See purgeMark.
func creationMark(record uint64) (id codec.ChangeID) {
	copy(id[markPrefix:], codec.NumberValue(uint64(ancestorTombstone(record))))
	return id
}

// finishPurges ends what purges reach beyond the changes that they name, once some records have all their new changes.
func (s *State) finishPurges(changed ...*Merged) {
	for _, r := range changed {
		s.purgeAncestors(r)
	}
	for _, r := range changed {
		s.purgeGuesses(r)
	}
	for _, r := range changed {
		s.erase(r)
		s.outdate(r)
	}
}

func (s *State) purgeAncestors(r *Merged) {
	if !s.endsAncestors && len(s.tombstones) == 0 {
		return
	}
	struck, mark := ancestorTombstone(r.id), creationMark(r.id)
	var todo []*Change
	for c := range r.All() {
		h := c.Header()
		if w, ok := c.purge(h); ok && c.Applied() && h.Flags&codec.ChangeEndsAncestors != 0 {
			s.addTombstone(mark, tombstone(codec.Number(w.Value)))
			todo = append(todo, c)
		} else if slices.Contains(s.tombstones[c.id], struck) {
			if c.Applied() {
				r.erased = max(r.erased, h.Clock)
			}
			todo = append(todo, c)
		}
	}
	if clocks := s.tombstones[mark]; clocks != nil {
		for c := range r.All() {
			// Purging a history writes the creation anew, and that may have crossed this purge.
			h := c.Header()
			if w, ok := c.Find(codec.KeyCreated); ok && !w.Redates() && len(h.Parents) == 0 && h.Flags&codec.ChangeAfterPurge == 0 && tombstone(h.Clock) <= slices.Max(clocks) {
				todo = append(todo, c)
			}
		}
	}
	for seen := map[*Change]bool{}; len(todo) > 0; todo = todo[1:] {
		c := todo[0]
		if seen[c] || c.Header().Record != r.id || s.shieldsTwin(c) {
			continue
		}
		seen[c] = true
		c.kill(c.Header().All())
		for id := range c.Header().ParentIDs() {
			if s.changes[id] == nil && !c.guessed[id] {
				todo = s.strikeAncestor(todo, id, struck)
			}
		}
		for p := range s.ParentsOf(c) {
			if !c.Guesses(p) {
				todo = append(todo, p)
			}
		}
	}
}

// noteGoneLine keeps the parents of a change that has come after a snapshot let go of it, since a purge may pass through it.
func (s *State) noteGoneLine(c *Change) {
	if c.unproven {
		return
	}
	if s.goneLines == nil {
		s.goneLines = map[codec.ChangeID][]codec.ChangeID{}
	}
	h := c.Header()
	s.goneLines[c.id] = slices.Collect(h.ParentIDs())
	if struck := ancestorTombstone(h.Record); slices.Contains(s.tombstones[c.id], struck) {
		s.strikeAncestor(nil, c.id, struck)
	}
}

// strikeAncestor puts a tombstone on a change and along the lines of those that are gone. It appends those that s has to found.
func (s *State) strikeAncestor(found []*Change, first codec.ChangeID, struck tombstone) []*Change {
	s.addTombstone(first, struck)
	for todo := []codec.ChangeID{first}; len(todo) > 0; todo = todo[1:] {
		if c := s.changes[todo[0]]; c != nil {
			found = append(found, c)
		}
		for _, id := range s.goneLines[todo[0]] {
			if !slices.Contains(s.tombstones[id], struck) {
				s.addTombstone(id, struck)
				todo = append(todo, id)
			}
		}
	}
	return found
}

// shieldsTwin reports whether killing a held change would end a value of another record.
func (s *State) shieldsTwin(c *Change) bool {
	for p := range s.ParentsOf(c) {
		if !c.Applied() && p.Header().Record != c.Header().Record && c.Rivals(p) {
			return true
		}
	}
	return false
}

func (s *State) addTombstone(id codec.ChangeID, t tombstone) {
	if s.tombstones == nil {
		s.tombstones = tombstones{}
	}
	if !slices.Contains(s.tombstones[id], t) {
		s.tombstones[id] = append(s.tombstones[id], t)
	}
}
