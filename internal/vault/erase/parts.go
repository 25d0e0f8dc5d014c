package erase

import (
	"io"

	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/timeline"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/internal/vault/wanted"
)

// Parts are the parts of this package, for one device.
type Parts struct {
	Horizon *Horizon
	Eraser  *Eraser
	Past    *Past
}

// Replica is all that this package may ask of the replica.
type Replica interface {
	Records() (*records.State, error)
	WriteCheckpoint()
	Advanced()
	PutsOffErasing(k *checkpoint.Checkpoint) bool
	RebuildGraph(nodes []*history.Node)
	Review()
}

// shared is what the parts work with: some of the packages below, and each other.
type shared struct {
	local       *local.Store
	tx          *txn.Tx
	chunks      *local.ChunkSet
	rand        io.Reader
	findings    *findings.List
	trust       *trust.Acts
	seals       *trust.Seals
	peers       *peers.List
	checkpoints *checkpoint.Set
	attic       *checkpoint.Attic
	lineage     *checkpoint.Lineage
	keys        *keys.Ring
	access      *content.Access
	basis       *content.Basis
	unfinished  *content.Unfinished
	current     *content.Current
	reader      *content.Replayer
	wanted      *wanted.Chunks
	readback    *wanted.Readback
	gate        *mail.Gate
	timeline    *timeline.Timeline
	replica     Replica

	horizon *Horizon
}

// New returns the parts.
func New(
	h *checkpoint.History, gate *mail.Gate, timeline *timeline.Timeline, content *content.Parts, wanted *wanted.Parts,
	acks *peering.Acks, replica Replica,
) *Parts {
	s := &shared{
		local: h.Local, tx: h.Local.Tx, chunks: h.Local.Chunks, rand: h.Local.Rand, findings: h.Findings, trust: h.Trust, seals: h.Seals,
		peers: h.Peers, checkpoints: h.Checkpoints, attic: h.Attic, lineage: h.Lineage, keys: content.Keys, access: content.Access,
		basis: content.Basis, unfinished: content.Unfinished, current: content.Current, reader: content.Replayer, wanted: wanted.Chunks,
		readback: wanted.Readback, gate: gate, timeline: timeline, replica: replica,
	}
	s.horizon = &Horizon{shared: s}
	return &Parts{
		Horizon: s.horizon, Eraser: &Eraser{shared: s, acks: acks.WithAllBrowsers()}, Past: &Past{shared: s},
	}
}
