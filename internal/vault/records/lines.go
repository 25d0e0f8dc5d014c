// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package records

import (
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// A snapshot leaves out purged changes, and one of an earlier release all but the latest old ones. If it then has to be given up, its values must
// still end the older ones that they descend from, and only the changes that it left out led to those.

// linesOf returns the Lines of a Forgotten.
func linesOf(forgotten []*Change) (lines [][]byte) {
	slices.SortFunc(forgotten, NewestFirst)
	for _, c := range slices.Backward(forgotten) {
		lines = append(lines, slices.Concat(c.id[:], c.Header().Parents))
	}
	return lines
}

// Recall lets a value's ancestors be followed through the Lines of a Forgotten.
func (s *State) Recall(lines [][]byte) {
	s.lines = map[codec.ChangeID][]codec.ChangeID{}
	for _, line := range lines {
		if len(line) > codec.IDSize && len(line)%codec.IDSize == 0 {
			s.lines[codec.ChangeID(line)] = slices.Collect(codec.ChangeIDs(line[codec.IDSize:]))
		}
	}
}
