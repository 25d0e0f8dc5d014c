package records

import "slices"

// A folder's old values are handed over with its present ones, as they would be if it still had the edits. Each arrives
// alive and is replaced by the next, so it may go only if that one does too.

// BareWithPast is Bare, with each old value from which an unbroken line of applied writes leads to a present one.
func (s *State) BareWithPast() []Batch {
	return s.bare(s.pastThrough(func(write) bool { return true }))
}

// pastThrough returns those old values, following each line back only through the writes that pass.
func (s *State) pastThrough(pass func(write) bool) map[*change]uint64 {
	past := map[*change]uint64{}
	var todo []write
	for _, c := range s.changes {
		if c.applied() {
			todo = c.appendLive(todo)
		}
	}
	for kept := s.oldValues(); len(todo) > 0; todo = todo[1:] {
		if !pass(todo[0]) {
			continue
		}
		for p := range s.parentsOf(todo[0].of) {
			w, ok := p.find(todo[0].key)
			if ok && w.content() && p.applied() && todo[0].of.replaces(p)&kept[p]&^past[p]&w.bit() != 0 {
				past[p], todo = past[p]|w.bit(), append(todo, w)
			}
		}
	}
	return past
}

// withoutUnsafePast returns a bare change without its old values, if s has had part of their line from another snapshot.
// What replaces them may then not be copied again.
func (f *Folder) withoutUnsafePast(s *State, c *change) []byte {
	own := f.changes[c.id]
	if own == nil || own.dead&^c.dead == 0 {
		return c.raw
	}
	id := familyOf(own.header().record)
	if _, known := f.met[id]; !known {
		if f.met == nil {
			f.met = map[family]bool{}
		}
		f.met[id] = false
		for twin := range f.members(f.records[own.header().record]) {
			f.met[id] = f.met[id] || slices.ContainsFunc(slices.Collect(twin.all()), s.hasHeardOf)
		}
	}
	if f.met[id] {
		return c.without(own.dead)
	}
	return c.raw
}

// hasHeardOf reports whether s knows of a change, or has known, otherwise than as its author wrote it.
func (s *State) hasHeardOf(c *change) bool {
	if known := s.changes[c.id]; known != nil {
		return known.unproven
	}
	_, gone := s.gone[c.id]
	return gone || s.aliases[c.id] != nil || s.tombstones[c.id] != nil || s.waiting[c.id] != nil
}
