package erase

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// Changes yields those of all stored edits and snapshots that can be read, also where a purge is final. It reads no attic.
func (pr *Past) Changes(yield func(*records.Change) bool) {
	p, v := &History{Final: pr.horizon.Finality(), Pieces: map[format.Hash][]byte{}}, transfer.SearchPurged(nil)
	p.Final.Tips, p.Final.Set = nil, pr.local.Graph.Under(nil)
	pr.addStored(p)
	pr.fill(v, p)
	v.Changes(yield)
}

// Floors returns, for each author, the number of the last revision that has been erased.
func (pr *Past) Floors() map[format.DeviceID]uint64 {
	floors := map[format.DeviceID]uint64{}
	for _, author := range pr.local.Graph.Authors() {
		floors[author] = pr.local.Graph.Floor(author)
	}
	return floors
}
