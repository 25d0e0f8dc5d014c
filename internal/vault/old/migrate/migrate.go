// Package migrate takes in stores, backups, bundles and deposits of format version 1. Their edits go into a seal as they were
// signed, so no key is needed and nothing is judged. It works through the replica, which signs. Package legacy reads the bytes.
package migrate

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
	"keystead.example/keystead/internal/vault/wanted"
)

// Migrator holds what one device has read of version 1, until that is sealed.
type Migrator struct {
	local    *local.Store
	trust    *trust.Acts
	seals    *trust.Seals
	peers    *peers.List
	lineage  *checkpoint.Lineage
	gate     *mail.Gate
	current  *content.Current
	wanted   *wanted.Chunks
	alarms   *peering.Alarms
	rollback *peering.Rollback
	acks     *peering.Acks
	kept     *peers.StoredPeers
	replica  Replica
	tx       *txn.Tx
	chunks   *local.ChunkSet

	// loose is what has been read of version 1, and is not in a seal yet.
	loose legacy.Seal
}

// Replica is all that this package may ask of the replica.
type Replica interface {
	Enact(acts ...*format.Revision)
	EnactSoon(rev *format.Revision)
	LoadTables(foreign bool) error
	Sign(h format.Header) (*format.Revision, error)
	TakeChunks(m *mail.Mail)
}

// New returns a replica's Migrator.
func New(
	h *checkpoint.History, gate *mail.Gate, current *content.Current, wanted *wanted.Chunks, peering *peering.Parts,
	kept *peers.StoredPeers, replica Replica,
) *Migrator {
	return &Migrator{
		local: h.Local, tx: h.Local.Tx, chunks: h.Local.Chunks, trust: h.Trust, seals: h.Seals, peers: h.Peers, lineage: h.Lineage,
		current: current, wanted: wanted, gate: gate, replica: replica, kept: kept, alarms: peering.Alarms, rollback: peering.Rollback,
		acks: peering.Acks,
	}
}

// This file upgrades a store of version 1, locked and in one transaction. Its acts stay where they
// are. Its edits and checkpoints go into a seal, the first revision of the device's new chain.

// takeOldHistory reads and deletes all that version 2 does not keep in its tables. The rest then loads as usual.
func (mg *Migrator) takeOldHistory() (*peering.OldStore, error) {
	old, acts := new(peering.OldStore), map[format.Hash]bool{}
	if format.Decode(mg.tx.Get(kv.Meta, local.StateKey), &old.State) != nil {
		return nil, kv.ErrDamaged
	}
	err := errors.Join(
		mg.local.Scan(kv.Acts, func(pos uint64, e *local.Entry, rev *format.Revision) error {
			if acts[rev.Hash] = true; rev.Kind != format.Checkpoint {
				return nil
			}
			mg.tx.Put(kv.Acts, kv.PosKey(pos), nil)
			if slices.Contains(old.State.Bases, rev.Hash) {
				old.Seal.Bases = append(old.Seal.Bases, rev)
			}
			return nil
		}),
		mg.local.Scan(kv.Log, func(pos uint64, e *local.Entry, rev *format.Revision) error {
			if rev.Version != legacy.Version || rev.Kind.IsAct() && !acts[rev.Hash] {
				return fmt.Errorf("%w: a revision is missing", kv.ErrDamaged)
			}
			if rev.Kind == format.Edit {
				rev.Raw.Body = mg.tx.Get(kv.Bodies, kv.PosKey(pos))
			}
			old.Revisions = append(old.Revisions, rev)
			mg.tx.Put(kv.Log, kv.PosKey(pos), nil)
			mg.tx.Put(kv.Bodies, kv.PosKey(pos), nil)
			return nil
		}),
		mg.tx.Err(),
	)
	if err != nil {
		return nil, err
	}
	if len(old.Seal.Bases) != len(old.State.Bases) || !old.Intact(old.Head) {
		return nil, fmt.Errorf("%w: its history does not lead to its head", kv.ErrDamaged)
	}
	mg.rollback.KeepOldMark()
	mg.local.Head = mg.local.Graph.Head()
	return old, nil
}

// LoadOld loads a store of version 1, and upgrades it.
func (mg *Migrator) LoadOld(foreign bool) error {
	old, err := mg.takeOldHistory()
	if err != nil {
		return err
	}
	statements := map[format.DeviceID]*legacy.Statement{}
	for id, p := range mg.kept.Peers {
		statements[id] = legacy.ParseStatement(p.Statement)
		*p = peers.Kept{Arrived: p.Arrived, Known: p.Known, Echoed: p.Echoed, Heard: p.Heard}
	}
	restore := mg.tx.HideDeleted()
	err = mg.replica.LoadTables(foreign)
	if restore(); err != nil {
		return err
	}
	mg.loose = old.Seal
	if foreign {
		// A backup has no key to sign with, so its history waits for the device that recovers from it.
		if _, err := mg.seals.SealReader().Unpack(slices.Values(old.Pack()), false); err != nil {
			return fmt.Errorf("the backup is not genuine: %w", err)
		}
		return nil
	}
	mg.acks.NoteAcknowledgements(old, statements)
	mg.current.KeepingCounts(func() { mg.acks.NoteOwnSeal(mg.SealLoose()) })
	mg.wanted.DropChunks()
	mg.alarms.NoteVersions()
	return mg.tx.Err()
}

// SealBackup has the device that recovers from a backup of version 1 sign its seal.
func (mg *Migrator) SealBackup() {
	if mg.local.Backup && mg.rollback.OldMark() != nil {
		mg.acks.NoteOldEdits(max(len(legacy.EditsIn([]*legacy.Seal{&mg.loose})), 1))
		mg.acks.NoteOwnSeal(mg.SealLoose())
		mg.wanted.DropChunks()
	}
}
