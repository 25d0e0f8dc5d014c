package records

import (
	"slices"

	"keystead.example/keystead/internal/format"
)

// An attachment's chunks can be lost for good, as when its author's disk dies before it has sent them.
// Once it has been removed or replaced, a snapshot that kept it as an old value would have devices wait for ever.

// Lost tells whether a chunk will never come.
type Lost func(format.Hash) bool

func (lost Lost) old(w write) bool {
	return w.dead() && len(w.chunks) > 0 && slices.ContainsFunc(w.appendChunks(nil), lost)
}

// RemembersLost reports whether an old value is an attachment with a lost chunk.
func (s *State) RemembersLost(lost Lost) bool {
	for _, c := range s.changes {
		for w := range c.writes() {
			if lost.old(w) {
				return true
			}
		}
	}
	return false
}

// PiecesWithout is Pieces, less the old values that are attachments with a lost chunk.
func (s *State) PiecesWithout(lost Lost) (pieces [][]byte, chunks []format.Hash) {
	kept := s.allowance()
	for c := range kept {
		for w := range c.writes() {
			if lost.old(w) {
				kept[c] &^= w.bit()
			}
		}
	}
	return s.pieces(kept)
}
