// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package records

import "slices"

// A snapshot shows no trace of a purge. If the purge's edit is erased, and that snapshot then has to
// be given up, the record would come back from a device that had not heard of the purge.

// PurgeMade is what is needed to repeat one.
type PurgeMade struct {
	Origin
	// Change is its ID and its bytes, less the record's ID. So it says nothing of the record.
	Change []byte
}

const RecordIDSize = 8

func purgesMade(purges []*Change) (made []PurgeMade) {
	slices.SortFunc(purges, byID)
	for _, c := range purges {
		made = append(made, PurgeMade{c.src.Origin, slices.Concat(c.id[:], c.raw[RecordIDSize:])})
	}
	return made
}
