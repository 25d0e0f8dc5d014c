// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package records

import (
	"encoding/binary"
	"slices"
)

// A snapshot shows no trace of a purge. If the purge's edit is erased, and that snapshot then has to
// be given up, the record would come back from a device that had not heard of the purge.

// PurgeMade is what is needed to repeat one.
type PurgeMade struct {
	Origin
	// Change is its ID and its bytes, less the record's ID. So it says nothing of the record.
	Change []byte
}

const recordIDSize = 8

func purgesMade(purges []*change) (made []PurgeMade) {
	slices.SortFunc(purges, byID)
	for _, c := range purges {
		made = append(made, PurgeMade{c.src.Origin, slices.Concat(c.id[:], c.raw[recordIDSize:])})
	}
	return made
}

// PurgeAgain returns a bare body with a PurgeMade's change, or nil if none of the changes that it named is alive.
// It keeps its ID, so that it is one change with its original, and is not held beside that if its signer is removed.
func (s *State) PurgeAgain(made []byte) []byte {
	if len(made) < idSize {
		return nil
	}
	raw := append(make([]byte, recordIDSize), made[idSize:]...)
	if _, ok := checkChange(raw); !ok {
		return nil
	}
	for id := range (&change{raw: raw}).header().parentIDs() {
		if named := s.changes[id]; named != nil && !named.spent {
			binary.BigEndian.PutUint64(raw, named.header().record)
			var p packer
			p.begin(bodyBare, made[:8])
			p.add(slices.Concat(made[:idSize], raw))
			return p.Bodies[0].Data
		}
	}
	return nil
}

// RecordOf returns the ID of the record that a body's first change is to, or 0.
func RecordOf(data []byte) uint64 {
	for _, c := range (Batch{Body: data}).decode(new([]byte)) {
		return c.header().record
	}
	return 0
}
