package records

import "keystead.example/keystead/internal/proto/format"

func (s *State) piecesWithoutOldValues() ([][]byte, []format.Hash) {
	p := s.BeginPacking()
	p.oldValues = func(*record, map[*change]uint64) {}
	return p.Finish().flat()
}
