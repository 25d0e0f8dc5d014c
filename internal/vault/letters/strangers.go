package letters

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Strangers is the strangers that one device has met.
type Strangers struct {
	local    *local.Store
	trust    *trust.Acts
	peers    *peers.List
	gate     *mail.Gate
	unread   *servers.Unread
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

// NewStrangers returns a replica's Strangers.
func NewStrangers(
	state *StoredOutsiders, local *local.Store, trust *trust.Acts, peers *peers.List, gate *mail.Gate, unread *servers.Unread,
	observer Observer,
) *Strangers {
	return &Strangers{state: state, local: local, trust: trust, peers: peers, gate: gate, unread: unread, observer: observer, tx: local.Tx}
}
