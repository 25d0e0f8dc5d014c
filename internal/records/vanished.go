package records

import (
	"maps"
	"slices"
	"strings"
)

// Vanished gathers the records that had a value in some earlier state of which the present one has no trace.
type Vanished struct {
	present *State
	entries map[uint64]Entry
}

// Vanished starts a search for what s has lost.
func (s *State) Vanished() *Vanished { return &Vanished{s, map[uint64]Entry{}} }

// Add looks through an earlier state. Its version of a record replaces that from any added before.
func (v *Vanished) Add(past *State) {
	for _, r := range past.inOrder(listed(true)) {
		if h := r.heads(nil); slices.ContainsFunc(h, v.lost) {
			v.entries[r.id] = r.entry(h)
		}
	}
}

// lost reports whether a field or attachment is neither current nor in the history now.
func (v *Vanished) lost(w write) bool {
	if w.key[0] != tagField && w.key[0] != tagFile || w.unset() {
		return false
	}
	c := v.present.changes[w.of.id]
	if c == nil {
		return true
	}
	now, ok := c.find(w.key)
	return !ok || now.value != w.value || c.applied() && !v.present.records[c.header().record].remembers(now)
}

// Entries returns the records in order of path, ready for Import.
func (v *Vanished) Entries() []Entry {
	var entries []Entry
	for _, id := range slices.Sorted(maps.Keys(v.entries)) {
		entries = append(entries, v.entries[id])
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return strings.Compare(a.Path, b.Path) })
	return entries
}
