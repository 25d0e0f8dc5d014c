package records

import "slices"

// Salvage adds, as held for good, the live writes of other that s does not know and whose origin passes.
// other is a snapshot that cannot be trusted, so nothing in it kills a write of s. But whoever has replaced
// or purged a salvaged write did so in place of what it had replaced, and that blow is passed on.
// saw reports whether other was made with knowledge of a revision.
func (s *State) Salvage(other *State, saw, pass func(Origin) bool) {
	for _, c := range other.sorted(func(c *change) bool { return !c.spent && pass(c.src.Origin) }) {
		if s.changes[c.id] != nil {
			continue
		}
		src := *c.src
		src.standing = quarantined
		raw := c.withMoreParents(s.replacedIn(other, c, saw))
		if r := s.add(&change{id: c.id, dead: c.dead, raw: raw, src: &src}); r != nil {
			s.refresh(r)
		}
	}
}

// replacedIn lists the changes of s with a live write that one of by's has replaced in other.
// by's own parents will not do, since s lacks the changes in between.
func (s *State) replacedIn(other *State, by *change, saw func(Origin) bool) (ids []changeID) {
	var live []*change
	for twin := s.families[familyOf(by.header().record)]; twin != nil; twin = twin.sibling {
		live = append(live, twin.live...)
	}
	slices.SortFunc(live, byID)
	for _, later := range by.appendLive(nil) {
		line := lineOf(later, other, s)
		for _, c := range live {
			w, ok := c.find(later.key)
			theirs := other.changes[c.id]
			goneThere := ok && saw(c.src.Origin) && (theirs == nil || theirs.dead&w.bit() != 0)
			if goneThere && !w.dead() && line.mayLeadTo(c) && !slices.Contains(ids, c.id) {
				ids = append(ids, c.id)
			}
		}
	}
	return ids
}

// line is the changes through which a write descends from earlier ones to its key.
type line struct {
	known map[changeID]bool
	// breaksAt is the highest clock of a change in the line that has a forgotten parent.
	breaksAt uint64
}

// lineOf follows a write's parents through the changes that either state knows.
func lineOf(w write, first, second *State) line {
	l := line{known: map[changeID]bool{}}
	for todo := []*change{w.of}; len(todo) > 0; todo = todo[1:] {
		h := todo[0].header()
		for id := range h.parentIDs() {
			parent := first.changes[id]
			if parent == nil {
				parent = second.changes[id]
			}
			switch {
			case parent == nil:
				l.breaksAt = max(l.breaksAt, h.clock)
			case !l.known[id] && parent.mayWrite(w.key):
				l.known[id], todo = true, append(todo, parent)
			}
		}
	}
	return l
}

// mayLeadTo reports whether a change is in the line, or is old enough to lie beyond a break in it.
func (l line) mayLeadTo(c *change) bool { return l.known[c.id] || c.header().clock < l.breaksAt }

// mayWrite reports whether a change has a write to a key, or a blank that may have been one.
func (c *change) mayWrite(key string) bool {
	_, has := c.find(key)
	return has || c.blanks() != 0
}

// withMoreParents returns a change's bytes with parents after its own, and without its dead writes.
func (c *change) withMoreParents(ids []changeID) []byte {
	r := reader{rest: c.without(c.dead)}
	h := r.header()
	own := slices.Collect(h.parentIDs())
	h.parents = slices.Clone(h.parents)
	for _, id := range ids {
		if !slices.Contains(own, id) {
			h.parents = append(h.parents, id[:]...)
		}
	}
	return append(h.append(nil), r.rest...)
}
