package edit

import (
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// An undo notes which writes it puts back, so that those can be undone in their turn. An equal value without such a
// note is one that the owner has saved or chosen since.

// putBack lists, by the edit of each undo, the writes of a record whose values that has written again.
type putBack map[uint64][]records.Write

func putBackIn(s *records.State, r *records.Merged) putBack {
	all := putBack{}
	for _, c := range r.History() {
		note, _ := c.Find(codec.KeyPutBack)
		for w := range s.Mentioned(note) {
			if r.Remembers(w) {
				all[c.Source().Edit] = append(all[c.Source().Edit], w)
			}
		}
	}
	return all
}

// originals returns the equal writes that an undo has put back as w.
func (all putBack) originals(w records.Write) (firsts []records.Write) {
	for _, first := range all[w.Of.Source().Edit] {
		// A forged note could have a loop.
		if first.Key == w.Key && first.Same(w.Cell) && records.NewestFirst(w.Of, first.Of) < 0 {
			firsts = append(firsts, first)
		}
	}
	return firsts
}

// asUndone returns the write of the undone edits for which another stands, or else that other.
func (u *reverting) asUndone(w records.Write) records.Write {
	seen := map[*records.Change]bool{}
	for todo := []records.Write{w}; len(todo) > 0; todo = todo[1:] {
		if at := todo[0]; u.undoes(at) {
			return at
		} else if !seen[at.Of] {
			seen[at.Of], todo = true, append(todo, u.putBack.originals(at)...)
		}
	}
	return w
}

// apartFromUndone gives as its originals each write that an undo put back beside one that is being undone. That undo
// had to replace the whole conflict, but neither side has replaced the other.
func (u *reverting) apartFromUndone(staying records.Heads) (all records.Heads) {
	for _, w := range staying {
		originals := u.putBack.originals(w)
		if originals == nil || !slices.ContainsFunc(u.heads.Of(w.Key), func(side records.Write) bool {
			return side.Of.Source().Edit == w.Of.Source().Edit && u.undoes(u.asUndone(side))
		}) {
			originals = records.Heads{w}
		}
		all = append(all, originals...)
	}
	return all
}

// repeat notes that the undo writes a value again, and returns that.
func (u *reverting) repeat(w records.Write) codec.Cell {
	u.repeated = append(u.repeated, codec.Mention{ID: w.Of.ID(), Writes: w.Bit()})
	return w.Cell
}
