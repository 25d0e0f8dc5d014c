package records

import (
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// Version 1 can leave a write held only because nothing proves it. If it is genuine, the value that it names as its
// parent is an old one. So that value is shadowed: the field reads as unset until the owner has decided. Accepting
// the write replaces the value, and discarding it brings the value back.

// shadow hides the shadowed values among a record's heads. They stay heads, so that a new edit replaces them,
// but read as the value that is shown in their place, or as unset.
func (r *Merged) shadow(h Heads) {
	for of := range h.ByKey() {
		key := of[0].Key
		if key[0] != codec.TagField && key[0] != codec.TagFile {
			continue
		}
		hidden := r.shadowed(h, key)
		slices.SortStableFunc(of, func(a, b Write) int { return FalseFirst(hidden[a.Of], hidden[b.Of]) })
		shown := of[0].Cell
		if hidden[of[0].Of] {
			shown = codec.UnsetCell(key)
		}
		for i := range of {
			if hidden[of[i].Of] {
				of[i].Cell = shown
			}
		}
	}
}

// shadowed returns the live changes whose writes to a key would be dead if the presumed ones applied.
func (r *Merged) shadowed(h Heads, key string) map[*Change]bool {
	replacing := func(c *Change) (Write, bool) {
		w, ok := c.Find(key)
		if !ok {
			w, ok = c.purge(c.Header())
		}
		return w, ok && !w.Dead() && !c.Applied()
	}
	todo := slices.DeleteFunc(slices.Clone(r.live), func(c *Change) bool {
		w, ok := replacing(c)
		return !c.presumed || !ok || h.Has(DiscardKey(w))
	})
	found := map[*Change]bool{}
	for ; len(todo) > 0; todo = todo[1:] {
		parents := slices.Collect(todo[0].Header().ParentIDs())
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
