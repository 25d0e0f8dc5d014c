package repair

import (
	"io"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/timeline"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/internal/vault/wanted"
)

// Repairer runs one device's repairs.
type Repairer struct {
	local       *local.Store
	findings    *findings.List
	trust       *trust.Acts
	peers       *peers.List
	checkpoints *checkpoint.Set
	lineage     *checkpoint.Lineage
	timeline    *timeline.Timeline
	access      *content.Access
	basis       *content.Basis
	current     *content.Current
	wanted      *wanted.Chunks
	contact     *peering.Contact
	reader      *content.Replayer
	horizon     *erase.Horizon
	eraser      *erase.Eraser
	past        *erase.Past
	rejoiner    *recovery.Rejoiner
	rand        io.Reader
	replica     Replica
	tx          *txn.Tx
	chunks      *local.ChunkSet

	state *StoredHoles
}

// Replica is all that this package may ask of the replica.
type Replica interface {
	Records() (*records.State, error)
	Save(draft records.Draft) (format.Hash, error)
	WriteCheckpoint()
	Attach(rev *format.Revision, own bool) error
	Review()
	Writable() error
}

// StoredHoles is this package's share of the stored state.
type StoredHoles struct {
	// HolesAge is the store's age when it came to have holes, plus one. It is zero while there are none.
	HolesAge int64 `cbor:"90,keyasint,omitempty"`
}

// New returns a replica's Repairer.
func New(
	state *StoredHoles, h *checkpoint.History, timeline *timeline.Timeline, content *content.Parts, wanted *wanted.Chunks,
	contact *peering.Contact, erase *erase.Parts, rejoiner *recovery.Rejoiner, replica Replica,
) *Repairer {
	return &Repairer{
		local: h.Local, tx: h.Local.Tx, chunks: h.Local.Chunks, rand: h.Local.Rand, findings: h.Findings, trust: h.Trust, peers: h.Peers,
		checkpoints: h.Checkpoints, lineage: h.Lineage, access: content.Access, basis: content.Basis, current: content.Current,
		reader: content.Replayer, wanted: wanted, horizon: erase.Horizon, eraser: erase.Eraser, past: erase.Past, timeline: timeline,
		rejoiner: rejoiner, replica: replica, state: state, contact: contact,
	}
}
