package records

import "slices"

// A purge names the changes that its author has. While the records lack edits, an older part of the record may be in
// those, and may come back from an attic or a peer. So the owner's purge then says that it also ends the record's creation
// and all that the named changes descend from. None of that is concurrent with the purge. Any other change that comes
// back outlives it as a concurrent one does, with a conflict on the path.

// purgeWhole is purge for a record that the owner has asked to be rid of. Settling a held value asks for less.
func (e *editor) purgeWhole(r *record) {
	if len(e.s.lacks) > 0 {
		e.purgeFlags = changeEndsAncestors
	}
	e.purge(r)
}

// ancestorTombstone stands for a purge that the change which it strikes must pass on to its parents in one record.
func ancestorTombstone(record uint64) tombstone {
	return tombstone(derive("keystead ancestors 1", []byte(numberValue(record))))
}

// creationMark is the ID under which a snapshot notes such a purge of a record, with its clock. See purgeMark.
func creationMark(record uint64) (id changeID) {
	copy(id[markPrefix:], numberValue(uint64(ancestorTombstone(record))))
	return id
}

// finishPurges ends what purges reach beyond the changes that they name, once some records have all their new changes.
func (s *State) finishPurges(changed ...*record) {
	for _, r := range changed {
		s.purgeAncestors(r)
	}
	for _, r := range changed {
		s.purgeGuesses(r)
	}
}

func (s *State) purgeAncestors(r *record) {
	if !s.endsAncestors && len(s.tombstones) == 0 {
		return
	}
	struck, mark := ancestorTombstone(r.id), creationMark(r.id)
	var todo []*change
	for c := range r.all() {
		h := c.header()
		if w, ok := c.purge(h); ok && c.applied() && h.flags&changeEndsAncestors != 0 {
			s.addTombstone(mark, tombstone(number(w.value)))
			todo = append(todo, c)
		} else if slices.Contains(s.tombstones[c.id], struck) {
			if c.applied() {
				r.erased = max(r.erased, h.clock)
			}
			todo = append(todo, c)
		}
	}
	if clocks := s.tombstones[mark]; clocks != nil {
		for c := range r.all() {
			// Purging a history writes the creation anew, and that may have crossed this purge.
			h := c.header()
			if w, ok := c.find(keyCreated); ok && !w.redates() && len(h.parents) == 0 && h.flags&changeAfterPurge == 0 && tombstone(h.clock) <= slices.Max(clocks) {
				todo = append(todo, c)
			}
		}
	}
	for seen := map[*change]bool{}; len(todo) > 0; todo = todo[1:] {
		c := todo[0]
		if seen[c] || c.header().record != r.id || s.shieldsTwin(c) {
			continue
		}
		seen[c] = true
		c.kill(c.header().all())
		for id := range c.header().parentIDs() {
			if s.changes[id] == nil && !c.guessed[id] {
				todo = s.strikeAncestor(todo, id, struck)
			}
		}
		for p := range s.parentsOf(c) {
			if !c.guesses(p) {
				todo = append(todo, p)
			}
		}
	}
}

// noteGoneLine keeps the parents of a change that has come after a snapshot let go of it, since a purge may pass through it.
func (s *State) noteGoneLine(c *change) {
	if c.unproven {
		return
	}
	if s.goneLines == nil {
		s.goneLines = map[changeID][]changeID{}
	}
	h := c.header()
	s.goneLines[c.id] = slices.Collect(h.parentIDs())
	if struck := ancestorTombstone(h.record); slices.Contains(s.tombstones[c.id], struck) {
		s.strikeAncestor(nil, c.id, struck)
	}
}

// strikeAncestor puts a tombstone on a change and along the lines of those that are gone. It appends those that s has to found.
func (s *State) strikeAncestor(found []*change, first changeID, struck tombstone) []*change {
	s.addTombstone(first, struck)
	for todo := []changeID{first}; len(todo) > 0; todo = todo[1:] {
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
func (s *State) shieldsTwin(c *change) bool {
	for p := range s.parentsOf(c) {
		if !c.applied() && p.header().record != c.header().record && c.rivals(p) {
			return true
		}
	}
	return false
}

func (s *State) addTombstone(id changeID, t tombstone) {
	if s.tombstones == nil {
		s.tombstones = tombstones{}
	}
	if !slices.Contains(s.tombstones[id], t) {
		s.tombstones[id] = append(s.tombstones[id], t)
	}
}
