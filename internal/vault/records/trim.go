package records

import (
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// Trim returns the pieces of a snapshot, without the changes of the revisions that drop reports.
func Trim(snapshot []byte, drop func(Origin) bool) (pieces [][]byte, err error) {
	for r := (codec.Reader{Rest: snapshot}); len(r.Rest) > 0; {
		s := &State{gone: map[codec.ChangeID]struct{}{}}
		changes, err := s.readPiece(&r, Base{})
		if err != nil {
			return nil, err
		}
		var entries []*entry
		for i := range changes {
			entries = append(entries, newEntry(&changes[i], changes[i].Header().Record, changes[i].dead))
		}
		pieces = append(pieces, encodePiece(s.clock, nil, slices.DeleteFunc(entries, func(e *entry) bool { return drop(e.src.Origin) })).Data)
	}
	return pieces, nil
}
