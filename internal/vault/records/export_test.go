package records

import (
	"maps"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
)

const Stride, ShareRecords = stride, shareRecords

// DropPurgeMarks makes s as an earlier release would have had it.
func (s *State) DropPurgeMarks() {
	maps.DeleteFunc(s.tombstones, func(id codec.ChangeID, _ []tombstone) bool { return isPurgeMark(id) })
	for _, r := range s.records {
		r.erased = 0
	}
}

func (p Packed) Flat() ([][]byte, []format.Hash) { return p.flat() }

func (s *State) RecordIDs() int { return len(s.records) }

func (s *State) PiecesWithoutOldValues() ([][]byte, []format.Hash) {
	p := s.BeginPacking()
	p.oldValues = func(*Merged, map[*Change]uint64) {}
	return p.Finish().flat()
}
