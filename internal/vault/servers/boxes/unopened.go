package boxes

import (
	"cmp"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peering/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// A device cannot open what a peer has left without knowing of it, unless that is for earlier keys which it has kept.
// The peer writes again once it has heard of this device. Until then this one may be behind.

// HasUnopened reports whether a mailbox has shown such a deposit, by a peer or by a stranger that may be a peer with new keys.
func (bx *Boxes) HasUnopened() bool {
	return bx.peers.Any(bx.LeftUnopened)
}

// NoteUnopened notes that a mailbox has a peer's statement which this device cannot open.
func (bx *Boxes) NoteUnopened(id format.DeviceID, counter uint64) {
	if p := bx.peers.Get(id); p != nil && counter > max(p.Unopened, p.Stated.Counter) {
		p.Unopened, p.UnopenedAt = counter, bx.local.Wall
		bx.tx.Mark(txn.Status)
		bx.observer.Unsaved(true)
	}
}

// NoteUnopenedStranger is NoteUnopened for a writer that is unknown here. It may be any peer under new keys of its own.
func (bx *Boxes) NoteUnopenedStranger() {
	for _, p := range bx.peers.All() {
		// A newcomer has yet to learn who has been removed, and whose slots those are.
		if p.Stated.Row(bx.local.ID) == nil && (p.Stated.Counter != 0 || bx.local.Joining == nil) {
			bx.NoteUnopened(p.ID, bx.accountedFor(p)+1)
		}
	}
}

// LeftUnopened reports whether a peer may have changed since the last statement of its that is known here.
// The sign is unproved, so it ends as soon as the peer shows that it knows this device.
func (bx *Boxes) LeftUnopened(p *peers.Peer) bool {
	return p.Stated.Row(bx.local.ID) == nil && bx.local.Since(p.UnopenedAt) < wire.Retention && p.Unopened > bx.accountedFor(p)
}

// accountedFor returns the counter of a peer's last statement that is known here. A newcomer has none
// of a peer that was away, and goes by the last that the others have heard.
func (bx *Boxes) accountedFor(p *peers.Peer) (counter uint64) {
	if p.Stated.Counter != 0 {
		return p.Stated.Counter
	}
	for _, other := range bx.peers.All() {
		if row := other.Stated.Row(p.ID); row != nil {
			counter = max(counter, row.Echo)
		}
	}
	// Nobody echoes a statement of version 1. If its writer was this very folder, nobody ever will.
	return cmp.Or(counter, bx.state.FormerLeases[p.ID])
}
