package peering

import (
	"io"
	"time"

	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/internal/vault/wanted"
)

// Parts are the parts of this package, for one device.
type Parts struct {
	Contact    *Contact
	Joining    *Joining
	Alarms     *Alarms
	Rollback   *Rollback
	Statements *Statements
	Listener   *Listener
	Acks       *Acks
}

// Observer is the part of replica.Observer that this package calls.
type Observer interface {
	Heard(p *peers.Peer, moved bool)
	Echoed(*peers.Peer)
	Diverged()
	Readmitted()
	RolledBack(again bool)
	CopiesChanged()
	Unsaved(soon bool)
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
	lineage     *checkpoint.Lineage
	basis       *content.Basis
	current     *content.Current
	wanted      *wanted.Chunks
	observer    Observer
	editions    *servers.Editions
	places      *servers.Places
	boxes       *servers.Boxes

	contact  *Contact
	joining  *Joining
	alarms   *Alarms
	rollback *Rollback
}

// New returns the parts. stamp is as in an echo of a statement, and beacon as in replica.Config.
func New(
	counters *StoredCounters, seal *StoredSeal, h *checkpoint.History, content *content.Parts, wanted *wanted.Chunks,
	servers *servers.Parts, observer Observer, stamp func(counter uint64, signed int64) uint32, beacon time.Duration,
) *Parts {
	s := &shared{
		local: h.Local, tx: h.Local.Tx, chunks: h.Local.Chunks, rand: h.Local.Rand, findings: h.Findings, trust: h.Trust, seals: h.Seals,
		peers: h.Peers, carried: h.Carried, checkpoints: h.Checkpoints, lineage: h.Lineage, basis: content.Basis,
		current: content.Current, wanted: wanted, observer: observer, editions: servers.Editions, places: servers.Places,
		boxes: servers.Boxes,
	}
	s.contact = &Contact{shared: s}
	s.joining = &Joining{shared: s}
	s.alarms = &Alarms{shared: s}
	s.rollback = &Rollback{shared: s, state: counters}
	return &Parts{
		Contact: s.contact, Joining: s.joining, Alarms: s.alarms, Rollback: s.rollback,
		Statements: &Statements{shared: s, beacon: beacon}, Listener: &Listener{shared: s, stamp: stamp},
		Acks: &Acks{shared: s, state: seal, counts: keepsItsStore},
	}
}
