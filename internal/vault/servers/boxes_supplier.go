package servers

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// Supplier is a peer whose deposit has a backlog, so that this device leaves only what is newer.
type Supplier struct {
	ID format.DeviceID `cbor:"1,keyasint"`
	// Head is where its slot stood when it last said so, and Until when the first of its pages expires, by its own clock.
	Head  wire.Position `cbor:"2,keyasint"`
	Until int64         `cbor:"3,keyasint"`
	// Frontier is how far the mailbox has shown its pages, in that Incarnation.
	Frontier    []format.Ref     `cbor:"4,keyasint"`
	Incarnation wire.Incarnation `cbor:"5,keyasint"`
	// Readers are the peers for which it had planned them.
	Readers map[format.DeviceID]BoxReader `cbor:"6,keyasint"`
	// Since is when this device last deposited without a supplier, or later.
	Since int64 `cbor:"7,keyasint"`
	// Sure is the earliest that Until can be by this device's clock.
	Sure int64 `cbor:"8,keyasint,omitempty"`
}

// BoxReader is what tells whether a supplier's deposit has failed a peer.
type BoxReader struct {
	_ struct{} `cbor:",toarray"`
	// Planned is the counter of the peer's statement by which the supplier went.
	Planned uint64
	// From is the first of this device's counters from which its slot has lacked what the supplier has.
	From uint64
}

// DateParts follows the mailbox's list of this device's parts, in answer to a request that was sent at some time.
// One that has no date was uploaded since the last list that this disk remembers.
func (b *Box) DateParts(held []wire.Extent, sentAt int64) {
	maps.DeleteFunc(b.Dates, func(id wire.PartID, _ int64) bool {
		return !slices.ContainsFunc(held, func(p wire.Extent) bool { return p.Part == id })
	})
	for _, p := range held {
		if _, dated := b.Dates[p.Part]; !dated {
			b.DatePart(p.Part, b.DatedAt)
		}
	}
	b.DatedAt = sentAt
}

// DatePart notes an upload.
func (b *Box) DatePart(id wire.PartID, at int64) {
	if b.Dates == nil {
		b.Dates = map[wire.PartID]int64{}
	}
	b.Dates[id] = at
}

// ForgetDeposits follows a mailbox's loss of what it held.
func (b *Box) ForgetDeposits() { b.Covered, b.WroteAt, b.KeptUntil, b.Supplier = 0, 0, 0, nil }
