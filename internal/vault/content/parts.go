package content

import (
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Parts are the parts of this package, for one device.
type Parts struct {
	Access     *Access
	Basis      *Basis
	Unfinished *Unfinished
	Current    *Current
	Replayer   *Replayer
	// Keys is empty while the device is locked.
	Keys *keys.Ring
}

// Observer is the part of replica.Observer that this package calls.
type Observer interface {
	Unsaved(soon bool)
}

// shared is what the parts work with: some of the packages below, and each other.
type shared struct {
	local       *local.Store
	tx          *txn.Tx
	chunks      *local.ChunkSet
	findings    *findings.List
	trust       *trust.Acts
	peers       *peers.List
	checkpoints *checkpoint.Set
	lineage     *checkpoint.Lineage
	keys        *keys.Ring
	observer    Observer

	access     *Access
	basis      *Basis
	unfinished *Unfinished
	current    *Current
}

// New returns the parts. outdateWork says that what was prepared in the background no longer holds.
func New(
	counts *StoredCounts, debts *StoredDebts, h *checkpoint.History, ring *keys.Ring, observer Observer, outdateWork func(),
) *Parts {
	s := &shared{
		local: h.Local, tx: h.Local.Tx, chunks: h.Local.Chunks, findings: h.Findings, trust: h.Trust, peers: h.Peers,
		checkpoints: h.Checkpoints, lineage: h.Lineage, keys: ring, observer: observer,
	}
	s.access = &Access{shared: s}
	s.basis = &Basis{shared: s, state: debts}
	s.unfinished = &Unfinished{shared: s}
	s.current = &Current{shared: s, state: counts, outdateWork: outdateWork}
	return &Parts{
		Access: s.access, Basis: s.basis, Unfinished: s.unfinished, Current: s.current, Replayer: &Replayer{shared: s}, Keys: ring,
	}
}
