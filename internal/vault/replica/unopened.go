package replica

import (
	"cmp"
	"maps"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/txn"
)

// A device cannot open what a peer has left without knowing of it, unless that is for earlier keys which it has kept.
// The peer writes again once it has heard of this device. Until then this one may be behind.

// HasUnopened reports whether a mailbox has shown such a deposit, by a peer or by a stranger that may be a peer with new keys.
func (r *Replica) HasUnopened() bool {
	return r.peers.Any(r.leftUnopened)
}

// NoteUnopened notes that a mailbox has a peer's statement which this device cannot open.
func (r *Replica) NoteUnopened(id format.DeviceID, counter uint64) {
	if p := r.peers.Get(id); p != nil && counter > max(p.Unopened, p.Stated.Counter) {
		p.Unopened, p.UnopenedAt = counter, r.local.Wall
		r.tx.Mark(txn.Status)
		r.cfg.Observer.Unsaved(true)
	}
}

// NoteUnopenedStranger is NoteUnopened for a writer that is unknown here. It may be any peer under new keys of its own.
func (r *Replica) NoteUnopenedStranger() {
	for _, p := range r.peers.All() {
		// A newcomer has yet to learn who has been removed, and whose slots those are.
		if p.Stated.Row(r.local.ID) == nil && (p.Stated.Counter != 0 || r.state.Joining == nil) {
			r.NoteUnopened(p.ID, r.accountedFor(p)+1)
		}
	}
}

// leftUnopened reports whether a peer may have changed since the last statement of its that is known here.
// The sign is unproved, so it ends as soon as the peer shows that it knows this device.
func (r *Replica) leftUnopened(p *Peer) bool {
	return p.Stated.Row(r.local.ID) == nil && r.local.Since(p.UnopenedAt) < wire.Retention && p.Unopened > r.accountedFor(p)
}

// accountedFor returns the counter of a peer's last statement that is known here. A newcomer has none
// of a peer that was away, and goes by the last that the others have heard.
func (r *Replica) accountedFor(p *Peer) (counter uint64) {
	if p.Stated.Counter != 0 {
		return p.Stated.Counter
	}
	for _, other := range r.peers.All() {
		if row := other.Stated.Row(p.ID); row != nil {
			counter = max(counter, row.Echo)
		}
	}
	// Nobody echoes a statement of version 1. If its writer was this very folder, nobody ever will.
	return cmp.Or(counter, r.state.FormerLeases[p.ID])
}

// ownLeases returns the FormerLeases of a successor in this folder. A change ends a lease, so no statement
// under it shows more than this store has. But a store that was put back or copied has leapt past another's counters.
func (r *Replica) ownLeases() map[format.DeviceID]uint64 {
	leases := map[format.DeviceID]uint64{}
	maps.Copy(leases, r.state.FormerLeases)
	if !r.IsRestored() && !r.MetCopy() {
		leases[r.local.ID] = r.state.Lease
	}
	return leases
}
