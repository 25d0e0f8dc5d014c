// Package meeting composes the letters between devices of which one does not take the other to be paired: dismissals,
// credentials, and pages of a chain of admissions. A reader that is not paired is never given an address.
package meeting

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/members/strangers"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/peering/envelopes"
	"keystead.example/keystead/internal/vault/peering/mail"
	"keystead.example/keystead/internal/vault/peering/offers"
	"keystead.example/keystead/internal/vault/peering/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// Writer composes one device's.
type Writer struct {
	state     *StoredStrangers
	local     *local.Store
	trust     *trust.Acts
	peers     *peers.List
	gate      *mail.Gate
	envelopes *envelopes.Post
	strangers *strangers.List
	offers    *offers.Offers
	replica   Replica
	tx        *txn.Tx
}

// Replica is all that this package may ask of the replica.
type Replica interface {
	Enclose(letter *format.Letter, acts []*format.Revision, nodes []*history.Node) *format.Letter
}

// StoredStrangers is this package's share of the stored state.
type StoredStrangers struct {
	// Strangers are the link keys of the latest writers of bundles that neither knew this device nor were known to it.
	Strangers []format.PublicKey `cbor:"91,keyasint,omitempty"`
	// Unpaired are the latest writers of bundles that were not paired, and did not know it.
	Unpaired []unpairedWriter `cbor:"372,keyasint,omitempty"`
	// ChainEnd is the last admission of the latest page of a stranger's chain.
	ChainEnd *format.Hash `cbor:"71,keyasint,omitempty"`
}

// New returns a replica's Writer.
func New(
	state *StoredStrangers, local *local.Store, trust *trust.Acts, peers *peers.List, gate *mail.Gate, envelopes *envelopes.Post,
	strangers *strangers.List, offers *offers.Offers, replica Replica,
) *Writer {
	return &Writer{
		state: state, local: local, trust: trust, peers: peers, gate: gate, envelopes: envelopes, strangers: strangers, offers: offers,
		replica: replica, tx: local.Tx,
	}
}
