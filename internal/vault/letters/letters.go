package letters

import (
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/trust"
)

// Writer composes one device's letters.
type Writer struct {
	local     *local.Store
	trust     *trust.Acts
	editions  *servers.Editions
	places    *servers.Places
	envelopes *Envelopes
	offers    *Offers
	seal      crypt.SealFunc
	replica   WriterReplica
}

// WriterReplica is all that the Writer may ask of the replica.
type WriterReplica interface {
	Enclose(letter *format.Letter, acts []*format.Revision, nodes []*history.Node) *format.Letter
	Statement() *format.SignedStatement
	Tick()
}

// NewWriter returns a replica's Writer.
func NewWriter(
	local *local.Store, trust *trust.Acts, editions *servers.Editions,
	places *servers.Places, envelopes *Envelopes, offers *Offers, seal crypt.SealFunc, replica WriterReplica,
) *Writer {
	return &Writer{
		local: local, trust: trust, editions: editions, places: places, envelopes: envelopes,
		offers: offers, seal: seal, replica: replica,
	}
}
