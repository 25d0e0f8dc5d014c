package records

import "slices"

// Salvage adds, as held for good, the live writes of other that s does not know and whose origin passes.
// other is a snapshot that cannot be trusted, so nothing in it kills a write of s. But whoever has replaced
// or purged a salvaged write did so in place of what it had replaced, and that blow is passed on.
func (s *State) Salvage(other *State, saw, pass func(Origin) bool) {
	for _, c := range other.sorted(func(c *change) bool { return !c.spent && pass(c.src.Origin) }) {
		if s.changes[c.id] != nil {
			continue
		}
		src := *c.src
		src.standing = quarantined
		raw := c.withParents(s.replacedIn(other, c, saw))
		if r := s.add(&change{id: c.id, dead: c.dead, raw: raw, src: &src}); r != nil {
			s.refresh(r)
		}
	}
}

// replacedIn lists the changes of s with a write that other has seen, and that by stands in place of
// there. by's own parents will not do, since the changes in between may be lost.
func (s *State) replacedIn(other *State, by *change, saw func(Origin) bool) (ids []byte) {
	var live []*change
	for twin := s.families[familyOf(by.header().record)]; twin != nil; twin = twin.sibling {
		live = append(live, twin.live...)
	}
	slices.SortFunc(live, byID)
	for _, c := range live {
		theirs := other.changes[c.id]
		for w := range c.writes() {
			later, ok := by.find(w.key)
			if ok && !later.dead() && !w.dead() && saw(c.src.Origin) && (theirs == nil || theirs.dead&w.bit() != 0) {
				ids = append(ids, c.id[:]...)
				break
			}
		}
	}
	return ids
}

// withParents returns a change's bytes with other parents, and without its dead writes.
func (c *change) withParents(ids []byte) []byte {
	r := reader{rest: c.without(c.dead)}
	h := r.header()
	h.parents = ids
	raw := h.append(nil)
	for range h.count {
		w := r.cell()
		w.prior = 0
		raw = w.append(raw)
	}
	return raw
}
