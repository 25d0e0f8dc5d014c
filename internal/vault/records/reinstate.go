// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package records

import (
	"bytes"
	"slices"
)

// A snapshot that took a removed device's edits as applied has the values that they replaced in its history.
// Those are current again once the edits are held, and the snapshot may be all that is left of them.

// successors lists, for each change, those that name it as a parent.
type successors map[changeID][]*change

func (s *State) successors() successors {
	all := successors{}
	for _, c := range s.changes {
		for id := range c.header().parentIDs() {
			all[id] = append(all[id], c)
		}
	}
	return all
}

// of returns the writes that directly replace one.
func (all successors) of(w write) (next []write) {
	for _, c := range all[w.of.id] {
		if later, ok := c.find(w.key); ok {
			next = append(next, later)
		}
	}
	return next
}

// ConfirmsHistory reports whether s has each old value that other keeps, and other all that has replaced it in s.
// Otherwise a false snapshot could have Reinstate bring back a forged value, or one that the owner had replaced.
func (s *State) ConfirmsHistory(other *State) bool {
	next := s.successors()
	same := func(a write, in *State) bool {
		c := in.changes[a.of.id]
		if c == nil || c.src.Origin != a.of.src.Origin || !bytes.Equal(c.header().append(nil), a.of.header().append(nil)) {
			return false
		}
		b, ok := c.find(a.key)
		return ok && bytes.Equal(a.append(nil), b.append(nil))
	}
	for _, c := range other.changes {
		for w := range c.writes() {
			if w.dead() && (!same(w, s) || slices.ContainsFunc(next.of(w), func(later write) bool { return !same(later, other) })) {
				return false
			}
		}
	}
	return true
}

// Reinstate makes current each old value that applies, and that only edits which do not apply have replaced.
// Afterwards s is fit only for Bare.
func (s *State) Reinstate(applies func(Origin) bool) {
	next := s.successors()
	// Every line must lead to a current value. One that breaks off may have gone on with an edit of the owner's.
	onlyLate := func(first write) bool {
		seen := map[*change]bool{first.of: true}
		for todo := []write{first}; len(todo) > 0; todo = todo[1:] {
			later := next.of(todo[0])
			if todo[0].dead() && later == nil {
				return false
			}
			for _, w := range later {
				if w.of.applied() && applies(w.of.src.Origin) {
					return false
				}
				if !seen[w.of] {
					seen[w.of], todo = true, append(todo, w)
				}
			}
		}
		return true
	}
	var back []write
	for _, c := range s.changes {
		for w := range c.writes() {
			if w.dead() && c.applied() && applies(c.src.Origin) && onlyLate(w) {
				back = append(back, w)
			}
		}
	}
	for _, w := range back {
		w.of.dead, w.of.spent = w.of.dead&^w.bit(), false
	}
}
