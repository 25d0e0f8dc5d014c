package records

import "slices"

// Version 1 can leave a write held only because nothing proves it. If it is genuine, the value that it names as its
// parent is an old one. So that value is shadowed: the field reads as unset until the owner has decided. Accepting
// the write replaces the value, and discarding it brings the value back.

// shadow hides the shadowed values among a record's heads. They stay heads, so that a new edit replaces them,
// but read as the value that is shown in their place, or as unset.
func (r *record) shadow(h heads) {
	for of := range h.byKey() {
		key := of[0].key
		if key[0] != tagField && key[0] != tagFile {
			continue
		}
		hidden := r.shadowed(h, key)
		slices.SortStableFunc(of, func(a, b write) int { return falseFirst(hidden[a.of], hidden[b.of]) })
		shown := of[0].cell
		if hidden[of[0].of] {
			shown = unsetCell(key)
		}
		for i := range of {
			if hidden[of[i].of] {
				of[i].cell = shown
			}
		}
	}
}

// shadowed returns the live changes whose writes to a key would be dead if the presumed ones applied.
func (r *record) shadowed(h heads, key string) map[*change]bool {
	replacing := func(c *change) (write, bool) {
		w, ok := c.find(key)
		if !ok {
			w, ok = c.purge(c.header())
		}
		return w, ok && !w.dead() && !c.applied()
	}
	todo := slices.DeleteFunc(slices.Clone(r.live), func(c *change) bool {
		w, ok := replacing(c)
		return !c.presumed || !ok || h.has(discardKey(w))
	})
	found := map[*change]bool{}
	for ; len(todo) > 0; todo = todo[1:] {
		parents := slices.Collect(todo[0].header().parentIDs())
		for _, c := range r.live {
			if found[c] || !slices.Contains(parents, c.id) {
				continue
			}
			found[c] = true
			if _, passesOn := replacing(c); passesOn {
				todo = append(todo, c)
			}
		}
	}
	return found
}
