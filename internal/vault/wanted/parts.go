package wanted

import (
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Parts are the parts of this package, for one device.
type Parts struct {
	Chunks   *Chunks
	Readback *Readback
}

// shared is what the parts work with: some of the packages below, and each other.
type shared struct {
	local       *local.Store
	tx          *txn.Tx
	chunks      *local.ChunkSet
	trust       *trust.Acts
	seals       *trust.Seals
	carried     *carried.List
	checkpoints *checkpoint.Set
	attic       *checkpoint.Attic
	access      *content.Access
	basis       *content.Basis
	editions    *servers.Editions

	wanted *Chunks
}

// New returns the parts. advanced says that what the device holds has changed.
func New(
	patrol *StoredPatrol, h *checkpoint.History, content *content.Parts, editions *servers.Editions, advanced func(),
) *Parts {
	s := &shared{
		local: h.Local, tx: h.Local.Tx, chunks: h.Local.Chunks, trust: h.Trust, seals: h.Seals, carried: h.Carried,
		checkpoints: h.Checkpoints, attic: h.Attic, access: content.Access, basis: content.Basis, editions: editions,
	}
	s.wanted = &Chunks{shared: s}
	return &Parts{
		Chunks: s.wanted, Readback: &Readback{shared: s, state: patrol, advanced: advanced},
	}
}
