package records

// Salvage adds, as held for good, the live writes of other that s does not know and whose origin passes.
// other is a snapshot that cannot be trusted, so nothing in it replaces or kills a write of s.
func (s *State) Salvage(other *State, pass func(Origin) bool) {
	for _, c := range other.sorted(func(c *change) bool { return !c.spent && pass(c.src.Origin) }) {
		if s.changes[c.id] != nil {
			continue
		}
		src := *c.src
		src.standing = quarantined
		if r := s.add(&change{id: c.id, dead: c.dead, raw: c.detached(), src: &src}); r != nil {
			s.refresh(r)
		}
	}
}

// detached returns a change's bytes without its parents and its dead writes.
func (c *change) detached() []byte {
	r := reader{rest: c.without(c.dead)}
	h := r.header()
	h.parents = nil
	raw := h.append(nil)
	for range h.count {
		w := r.cell()
		w.prior = 0
		raw = w.append(raw)
	}
	return raw
}
