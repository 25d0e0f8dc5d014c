// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package records

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// A snapshot that took a removed device's edits as applied has the values that they replaced in its history.
// Those are current again once the edits are held, and the snapshot may be all that is left of them.

// successors lists, for each change, those that name it as a parent.
type successors map[codec.ChangeID][]*Change

func (s *State) successors() successors {
	all := successors{}
	for _, c := range s.changes {
		for id := range c.Header().ParentIDs() {
			all[id] = append(all[id], c)
		}
	}
	return all
}

// of returns the writes that directly replace one.
func (all successors) of(w Write) (next []Write) {
	for _, c := range all[w.Of.id] {
		if later, ok := c.Find(w.Key); ok {
			next = append(next, later)
		}
	}
	return next
}

// ConfirmsHistory reports whether s has each old value that other keeps, and other all that has replaced it in s.
// Otherwise a false snapshot could have Reinstate bring back a forged value, or one that the owner had replaced.
func (s *State) ConfirmsHistory(other *State) bool {
	next := s.successors()
	same := func(a Write, in *State) bool {
		c := in.changes[a.Of.id]
		if c == nil || c.src.Origin != a.Of.src.Origin || !bytes.Equal(c.Header().Append(nil), a.Of.Header().Append(nil)) {
			return false
		}
		b, ok := c.Find(a.Key)
		return ok && bytes.Equal(a.Append(nil), b.Append(nil))
	}
	for _, c := range other.changes {
		for w := range c.Writes() {
			if w.Dead() && (!same(w, s) || slices.ContainsFunc(next.of(w), func(later Write) bool { return !same(later, other) })) {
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
	onlyLate := func(first Write) bool {
		seen := map[*Change]bool{first.Of: true}
		for todo := []Write{first}; len(todo) > 0; todo = todo[1:] {
			later := next.of(todo[0])
			if todo[0].Dead() && later == nil {
				return false
			}
			for _, w := range later {
				if w.Of.Applied() && applies(w.Of.src.Origin) {
					return false
				}
				if !seen[w.Of] {
					seen[w.Of], todo = true, append(todo, w)
				}
			}
		}
		return true
	}
	var back []Write
	for _, c := range s.changes {
		for w := range c.Writes() {
			if w.Dead() && c.Applied() && applies(c.src.Origin) && onlyLate(w) {
				back = append(back, w)
			}
		}
	}
	for _, w := range back {
		w.Of.dead, w.Of.spent = w.Of.dead&^w.Bit(), false
	}
}
