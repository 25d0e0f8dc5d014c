// Package strangers keeps track of devices that have written to this one and are not paired: those that wait for the owner's
// approval, and those that have shown that they are out. Their acts stay out of the roster until the owner decides.
package strangers

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/peering/mail"
	"keystead.example/keystead/internal/vault/peering/peers"
	"keystead.example/keystead/internal/vault/servers/unread"
	"keystead.example/keystead/internal/vault/txn"
)

// List is the strangers that one device has met.
type List struct {
	local    *local.Store
	trust    *trust.Acts
	peers    *peers.List
	gate     *mail.Gate
	unread   *unread.Deposits
	observer Observer
	tx       *txn.Tx

	state *StoredOutsiders
}

// Observer is the part of replica.Observer that this package calls.
type Observer interface {
	Unsaved(soon bool)
}

// StoredOutsiders is this package's share of the stored state.
type StoredOutsiders struct {
	// Outsiders says when each of those link keys last showed that it is not paired.
	Outsiders map[format.PublicKey]int64 `cbor:"370,keyasint,omitempty"`
	// Ousted were removed here, and have paired devices that are Unvouched. Kept are those of them that the owner has since named as his.
	Ousted []format.DeviceID `cbor:"1371,keyasint,omitempty"`
	Kept   []format.DeviceID `cbor:"1372,keyasint,omitempty"`
}

// New returns a replica's List.
func New(
	state *StoredOutsiders, local *local.Store, trust *trust.Acts, peers *peers.List, gate *mail.Gate, unread *unread.Deposits,
	observer Observer,
) *List {
	return &List{state: state, local: local, trust: trust, peers: peers, gate: gate, unread: unread, observer: observer, tx: local.Tx}
}
