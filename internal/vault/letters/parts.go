package letters

import (
	"io"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/internal/vault/wanted"
)

// Parts are the parts of this package, for one device.
type Parts struct {
	Envelopes *Envelopes
	Offers    *Offers
	Strangers *Strangers
	Writer    *Writer
	Meeting   *Meeting
}

// Observer is the part of replica.Observer that this package calls.
type Observer interface {
	Unsaved(soon bool)
}

// Replica is all that this package may ask of the replica.
type Replica interface {
	Enclose(letter *format.Letter, acts []*format.Revision, nodes []*history.Node) *format.Letter
	Statement() *format.SignedStatement
	Tick()
}

// shared is what the parts work with: some of the packages below, and each other.
type shared struct {
	local       *local.Store
	tx          *txn.Tx
	chunks      *local.ChunkSet
	rand        io.Reader
	seal        crypt.SealFunc
	trust       *trust.Acts
	seals       *trust.Seals
	peers       *peers.List
	checkpoints *checkpoint.Set
	wanted      *wanted.Chunks
	gate        *mail.Gate
	observer    Observer
	replica     Replica
	editions    *servers.Editions
	places      *servers.Places
	unread      *servers.Unread
	contact     *peering.Contact
	rollback    *peering.Rollback
	acks        *peering.Acks

	envelopes *Envelopes
	offers    *Offers
	strangers *Strangers
}

// New returns the parts.
func New(
	outsiders *StoredOutsiders, met *StoredStrangers, h *checkpoint.History, gate *mail.Gate, servers *servers.Parts,
	wanted *wanted.Chunks, peering *peering.Parts, observer Observer, replica Replica,
) *Parts {
	s := &shared{
		local: h.Local, tx: h.Local.Tx, chunks: h.Local.Chunks, rand: h.Local.Rand, seal: h.Local.Seal, trust: h.Trust, seals: h.Seals,
		peers: h.Peers, checkpoints: h.Checkpoints, wanted: wanted, gate: gate, observer: observer, replica: replica,
		editions: servers.Editions, places: servers.Places, unread: servers.Unread, contact: peering.Contact, rollback: peering.Rollback,
		acks: peering.Acks,
	}
	s.envelopes = &Envelopes{shared: s}
	s.offers = &Offers{shared: s}
	s.strangers = &Strangers{shared: s, state: outsiders}
	return &Parts{
		Envelopes: s.envelopes, Offers: s.offers, Strangers: s.strangers, Writer: &Writer{shared: s},
		Meeting: &Meeting{shared: s, state: met},
	}
}
