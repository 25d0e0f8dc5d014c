package records

import "keystead.example/keystead/internal/vault/records/codec"

// A purge without the flag ChangeExact erases dead writes by their clocks, since its author may have forgotten some.
// A value that it never saw can have such a clock too. That value stays current, and must stay in the history when the owner replaces it.

// ErasedIn returns the highest clock up to which any record of r's family has been purged.
func (s *State) ErasedIn(r *Merged) (erased uint64) {
	for m := range s.Members(r) {
		erased = max(erased, m.erased)
	}
	return erased
}

// noteSurvivors finds the writes of r's family that were replaced after its purges, and that none of those names.
func (s *State) noteSurvivors(r *Merged) {
	erased := s.ErasedIn(r)
	if erased == 0 {
		return
	}
	var later, named []*Change
	purged, outlived := map[codec.ChangeID]bool{}, map[Slot]bool{}
	for m := range s.Members(r) {
		m.outlived = outlived
		for c := range m.All() {
			h := c.Header()
			if w, ok := c.purge(h); ok && w.Dead() {
				for id := range h.ParentIDs() {
					purged[id] = true
					if p := s.changes[id]; p != nil && c.Applied() && p.Header().Clock > erased {
						named = append(named, p)
					}
				}
			} else if c.Applied() && h.Flags&codec.ChangeAfterPurge != 0 && h.Clock > erased {
				later = append(later, c)
			}
		}
	}
	for _, c := range later {
		for id := range c.Header().ParentIDs() {
			for w := range c.Writes() {
				outlived[Slot{id, w.Key}] = !purged[id]
			}
		}
	}
	s.noteUnseen(r, outlived)
	// A change that was held when it was purged may have a higher clock than the purge erases, and may apply by now.
	for _, c := range named {
		for w := range c.Writes() {
			outlived[w.Slot()] = false
		}
	}
	for m := range s.Members(r) {
		s.heads = m.summarize(s.heads) // Whether a past reserve is held depends on what the record remembers.
	}
}

// noteUnseen reads such purges by name where it can. It spares each old value that a live write has replaced, directly or not,
// and to which nothing that they name leads. Behind a change that is absent any could lie, and there too the value is kept:
// the record is alive, so its owner can purge it again.
func (s *State) noteUnseen(r *Merged, outlived map[Slot]bool) {
	var blind uint64 // the clock of purges that are themselves forgotten, and so name nothing
	var todo []*Change
	for m := range s.Members(r) {
		blind = max(blind, s.purgedUpTo(m.id))
		for c := range m.All() {
			h := c.Header()
			if w, ok := c.purge(h); ok && w.Dead() && h.Flags&codec.ChangeExact == 0 {
				todo = append(todo, c)
			}
		}
	}
	if todo == nil {
		return
	}
	seen := map[*Change]bool{}
	for ; len(todo) > 0; todo = todo[1:] {
		for p := range s.ParentsOf(todo[0]) {
			if !seen[p] {
				seen[p], todo = true, append(todo, p)
			}
		}
	}
	visited := map[Slot]bool{}
	for writes := s.WholeFamily(r).Heads(nil); len(writes) > 0; writes = writes[1:] {
		for p := range s.ParentsOf(writes[0].Of) {
			if old, ok := p.Find(writes[0].Key); ok && old.Content() && !visited[old.Slot()] && !seen[p] && p.Header().Clock >= blind {
				visited[old.Slot()], outlived[old.Slot()], writes = true, true, append(writes, old)
			}
		}
	}
}
