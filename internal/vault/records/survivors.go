package records

// A purge erases dead writes by their clocks, since its author may have forgotten some. A value that it never saw
// can have such a clock too. That value stays current, and must stay in the history when the owner replaces it.

// erasedIn returns the highest clock up to which any record of r's family has been purged.
func (s *State) erasedIn(r *record) (erased uint64) {
	for m := range s.members(r) {
		erased = max(erased, m.erased)
	}
	return erased
}

// noteSurvivors finds the writes of r's family that were replaced after its purges, and that none of those names.
func (s *State) noteSurvivors(r *record) {
	erased := s.erasedIn(r)
	if erased == 0 {
		return
	}
	var later, named []*change
	purged, outlived := map[changeID]bool{}, map[slot]bool{}
	for m := range s.members(r) {
		m.outlived = outlived
		for c := range m.all() {
			h := c.header()
			if w, ok := c.purge(h); ok && w.dead() {
				for id := range h.parentIDs() {
					purged[id] = true
					if p := s.changes[id]; p != nil && c.applied() && p.header().clock > erased {
						named = append(named, p)
					}
				}
			} else if c.applied() && h.flags&changeAfterPurge != 0 && h.clock > erased {
				later = append(later, c)
			}
		}
	}
	for _, c := range later {
		for id := range c.header().parentIDs() {
			for w := range c.writes() {
				outlived[slot{id, w.key}] = !purged[id]
			}
		}
	}
	// A change that was held when it was purged may have a higher clock than the purge erases, and may apply by now.
	for _, c := range named {
		for w := range c.writes() {
			outlived[w.slot()] = false
		}
	}
	for m := range s.members(r) {
		s.heads = m.summarize(s.heads) // Whether a past reserve is held depends on what the record remembers.
	}
}
