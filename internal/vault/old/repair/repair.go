package repair

import (
	"io"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/compaction/basis"
	"keystead.example/keystead/internal/vault/compaction/checkpoint"
	"keystead.example/keystead/internal/vault/compaction/erase"
	"keystead.example/keystead/internal/vault/compaction/final"
	"keystead.example/keystead/internal/vault/compaction/past"
	"keystead.example/keystead/internal/vault/content/chunks"
	"keystead.example/keystead/internal/vault/content/current"
	"keystead.example/keystead/internal/vault/content/replay"
	"keystead.example/keystead/internal/vault/content/stock"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/members/access"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/old/lineage"
	"keystead.example/keystead/internal/vault/peering/contact"
	"keystead.example/keystead/internal/vault/peering/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/recovery/rejoin"
	"keystead.example/keystead/internal/vault/reports/findings"
	"keystead.example/keystead/internal/vault/timeline"
	"keystead.example/keystead/internal/vault/txn"
)

// Repairer runs one device's repairs.
type Repairer struct {
	local       *local.Store
	findings    *findings.List
	trust       *trust.Acts
	peers       *peers.List
	checkpoints *checkpoint.Set
	lineage     *lineage.Cuts
	timeline    *timeline.Timeline
	access      *access.Keys
	basis       *basis.Judge
	current     *current.Records
	stock       *stock.Stock
	contact     *contact.Contact
	reader      *replay.Reader
	final       *final.Line
	eraser      *erase.Eraser
	past        *past.Reader
	rejoiner    *rejoin.Rejoiner
	rand        io.Reader
	replica     Replica
	tx          *txn.Tx
	chunks      *chunks.Set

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
	state *StoredHoles, local *local.Store, findings *findings.List, trust *trust.Acts, peers *peers.List,
	checkpoints *checkpoint.Set, lineage *lineage.Cuts, timeline *timeline.Timeline, access *access.Keys, basis *basis.Judge, current *current.Records,
	stock *stock.Stock, contact *contact.Contact, reader *replay.Reader, final *final.Line, eraser *erase.Eraser, past *past.Reader, rejoiner *rejoin.Rejoiner, rand io.Reader,
	replica Replica,
) *Repairer {
	return &Repairer{
		state: state, local: local, findings: findings, trust: trust, peers: peers, checkpoints: checkpoints, lineage: lineage,
		timeline: timeline, access: access, basis: basis, current: current, stock: stock, contact: contact, reader: reader, final: final,
		eraser: eraser, past: past, rejoiner: rejoiner, rand: rand, replica: replica, tx: local.Tx, chunks: local.Chunks,
	}
}
