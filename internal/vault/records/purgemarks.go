// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package records

import (
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// A purge erases a record's history up to a clock, and is then forgotten. An edit that was given up can come later,
// with old values of that record. So while a snapshot lacks edits, it keeps that clock for each purged record. The
// mark goes among the tombstones, under an ID that no change has, and earlier releases carry it on like those.

// markPrefix is how many zeros begin a mark's ID. A hash of the record's follows.
const markPrefix = codec.IDSize - 8

func purgeMark(record uint64) (id codec.ChangeID) {
	binary.BigEndian.PutUint64(id[markPrefix:], codec.Derive("keystead purged 1", binary.BigEndian.AppendUint64(nil, record)))
	return id
}

func isPurgeMark(id codec.ChangeID) bool { return [markPrefix]byte(id[:]) == [markPrefix]byte{} }

// purgedUpTo returns the clock up to which the bases say that a record's history has been erased.
func (s *State) purgedUpTo(record uint64) uint64 {
	if len(s.tombstones) == 0 {
		return 0
	}
	return uint64(slices.Max(append(slices.Clip(s.tombstones[purgeMark(record)]), 0)))
}

// withPurgeMarks adds to some tombstones the marks that a snapshot of s must keep.
func (s *State) withPurgeMarks(kept tombstones) tombstones {
	if len(s.lacks) == 0 {
		return kept
	}
	for id, clocks := range s.tombstones {
		if isPurgeMark(id) {
			kept[id] = []tombstone{slices.Max(clocks)}
		}
	}
	for id, r := range s.records {
		if erased := max(r.erased, s.purgedGap(r)); erased != 0 {
			kept[purgeMark(id)] = []tombstone{tombstone(erased)}
		}
	}
	return kept
}

// purgedGap returns the highest clock of a change that has been purged by name, and has a parent that s lacks.
func (s *State) purgedGap(r *Merged) (clock uint64) {
	for _, purge := range r.erasers {
		if !purge.Applied() || !purge.IsPurge() {
			continue
		}
		for named := range s.ParentsOf(purge) {
			for id := range named.Header().ParentIDs() {
				if s.changes[id] == nil {
					clock = max(clock, min(named.Header().Clock, purge.Header().Clock))
				}
			}
		}
	}
	return clock
}
