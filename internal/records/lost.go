package records

import (
	"slices"

	"keystead.example/keystead/internal/format"
)

// An attachment's chunks can be lost for good, as when its author's disk dies before it has sent them.
// If it is held, or has been removed or replaced, a snapshot that named them would have devices wait for nothing.

// Lost tells whether a chunk will never come.
type Lost func(format.Hash) bool

func (lost Lost) partOf(w write) bool {
	return len(w.chunks) > 0 && slices.ContainsFunc(w.appendChunks(nil), lost)
}

// PiecesWithout is Pieces, less the old values that have a lost chunk, and with AttachmentsWithout's chunks.
func (s *State) PiecesWithout(lost Lost) (pieces [][]byte, chunks []format.Hash) {
	pieces, _ = s.pieces(s.allowanceWithout(lost))
	return pieces, s.AttachmentsWithout(lost)
}

// AttachmentsWithout returns a snapshot's chunks, less those of old and held values that have a lost one.
func (s *State) AttachmentsWithout(lost Lost) []format.Hash {
	return s.attachmentsOf(s.allowanceWithout(lost), func(w write) bool {
		return w.of.applied() || !s.discarded(w) && !lost.partOf(w)
	})
}

func (s *State) allowanceWithout(lost Lost) map[*change]uint64 {
	kept := s.allowance()
	for c := range kept {
		for w := range c.writes() {
			if w.dead() && lost.partOf(w) {
				kept[c] &^= w.bit()
			}
		}
	}
	return kept
}
