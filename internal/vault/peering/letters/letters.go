// Package letters composes what a device hands to a peer whole: its welcome, pages of history, and pushes.
package letters

import (
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/peering/envelopes"
	"keystead.example/keystead/internal/vault/peering/offers"
	"keystead.example/keystead/internal/vault/servers/editions"
	"keystead.example/keystead/internal/vault/servers/places"
)

// Writer composes one device's letters.
type Writer struct {
	local     *local.Store
	trust     *trust.Acts
	editions  *editions.Lists
	places    *places.Places
	envelopes *envelopes.Post
	offers    *offers.Offers
	seal      crypt.SealFunc
	replica   Replica
}

// Replica is all that this package may ask of the replica.
type Replica interface {
	Enclose(letter *format.Letter, acts []*format.Revision, nodes []*history.Node) *format.Letter
	Statement() *format.SignedStatement
	Tick()
}

// New returns a replica's Writer.
func New(
	local *local.Store, trust *trust.Acts, editions *editions.Lists,
	places *places.Places, envelopes *envelopes.Post, offers *offers.Offers, seal crypt.SealFunc, replica Replica,
) *Writer {
	return &Writer{
		local: local, trust: trust, editions: editions, places: places, envelopes: envelopes,
		offers: offers, seal: seal, replica: replica,
	}
}
