// Package letters composes the letters whose contents are a matter of trust: welcomes, dismissals, credentials, pages of a chain
// of admissions, and pushes. A reader that is not paired is never given an address. The replica signs and seals them.
package letters

import (
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/members/strangers"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/peering/envelopes"
	"keystead.example/keystead/internal/vault/peering/mail"
	"keystead.example/keystead/internal/vault/peering/offers"
	"keystead.example/keystead/internal/vault/peering/peers"
	"keystead.example/keystead/internal/vault/servers/editions"
	"keystead.example/keystead/internal/vault/servers/places"
	"keystead.example/keystead/internal/vault/txn"
)

// Writer composes one device's letters.
type Writer struct {
	local     *local.Store
	trust     *trust.Acts
	peers     *peers.List
	editions  *editions.Lists
	gate      *mail.Gate
	places    *places.Places
	envelopes *envelopes.Post
	strangers *strangers.List
	offers    *offers.Offers
	seal      crypt.SealFunc
	replica   Replica
	tx        *txn.Tx

	state *StoredStrangers
}

// Replica is all that this package may ask of the replica.
type Replica interface {
	Enclose(letter *format.Letter, acts []*format.Revision, nodes []*history.Node) *format.Letter
	Statement() *format.SignedStatement
	Tick()
}

// StoredStrangers is this package's share of the stored state.
type StoredStrangers struct {
	// Strangers are the link keys of the latest writers of bundles that neither knew this device nor were known to it.
	Strangers []format.PublicKey `cbor:"91,keyasint,omitempty"`
	// ChainEnd is the last admission of the latest page of a stranger's chain.
	ChainEnd *format.Hash `cbor:"71,keyasint,omitempty"`
}

// New returns a replica's Writer.
func New(
	state *StoredStrangers, local *local.Store, trust *trust.Acts, peers *peers.List, editions *editions.Lists, gate *mail.Gate,
	places *places.Places, envelopes *envelopes.Post, strangers *strangers.List, offers *offers.Offers, seal crypt.SealFunc, replica Replica,
) *Writer {
	return &Writer{
		state: state, local: local, trust: trust, peers: peers, editions: editions, gate: gate, places: places, envelopes: envelopes, strangers: strangers,
		offers: offers, seal: seal, replica: replica, tx: local.Tx,
	}
}
