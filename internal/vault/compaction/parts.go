package compaction

import (
	"io"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/old/repair"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/status"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/internal/vault/wanted"
)

// Parts are the parts of this package, for one device.
type Parts struct {
	Checker    *Checker
	Writer     *Writer
	Background *Background
}

// Observer is the part of replica.Observer that this package calls.
type Observer interface {
	CheckpointDue()
}

// Replica is all that this package may ask of the replica.
type Replica interface {
	Records() (*records.State, error)
	IsPutOff(k *checkpoint.Checkpoint) bool
	Review()
	ShareKeys(forWriting bool) error
	Sign(h format.Header) (*format.Revision, error)
	Writable() error
	WritingKey() format.KeyID
	Tick()
	Merge(n *history.Node, body []byte)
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
	carried     *carried.List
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
	horizon     *erase.Horizon
	eraser      *erase.Eraser
	status      *status.Reporter
	repairer    *repair.Repairer
	observer    Observer
	replica     Replica
	contact     *peering.Contact

	checker   *Checker
	summaries *Writer
}

// New returns the parts.
func New(
	failure *StoredFailure, h *checkpoint.History, content *content.Parts, wanted *wanted.Parts, contact *peering.Contact,
	erase *erase.Parts, status *status.Reporter, repairer *repair.Repairer, observer Observer, replica Replica,
) *Parts {
	s := &shared{
		local: h.Local, tx: h.Local.Tx, chunks: h.Local.Chunks, rand: h.Local.Rand, findings: h.Findings, trust: h.Trust, seals: h.Seals,
		peers: h.Peers, carried: h.Carried, checkpoints: h.Checkpoints, attic: h.Attic, lineage: h.Lineage, keys: content.Keys,
		access: content.Access, basis: content.Basis, unfinished: content.Unfinished, current: content.Current, reader: content.Replayer,
		wanted: wanted.Chunks, readback: wanted.Readback, horizon: erase.Horizon, eraser: erase.Eraser, status: status,
		repairer: repairer, observer: observer, replica: replica, contact: contact,
	}
	s.checker = &Checker{shared: s}
	s.summaries = &Writer{shared: s, state: failure}
	return &Parts{
		Checker: s.checker, Writer: s.summaries, Background: &Background{shared: s},
	}
}
