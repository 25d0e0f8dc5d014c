package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/legacy"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/seals"
)

// This file upgrades a store of version 1, locked and in one transaction. Its acts stay where they
// are. Its edits and checkpoints go into a seal, the first revision of the device's new chain.

// oldStore is the history of a version-1 store, between being read and being sealed.
type oldStore struct {
	legacy.Seal
	legacy.State
}

// takeOldHistory reads and deletes all that version 2 does not keep in its tables. The rest then loads as usual.
func (r *Replica) takeOldHistory() (*oldStore, error) {
	old, acts := new(oldStore), map[format.Hash]bool{}
	if format.Decode(r.tx.Get(kv.Meta, stateKey), &old.State) != nil {
		return nil, kv.ErrDamaged
	}
	err := errors.Join(
		r.local.Scan(kv.Acts, func(pos uint64, e *local.Entry, rev *format.Revision) error {
			if acts[rev.Hash] = true; rev.Kind != format.Checkpoint {
				return nil
			}
			r.tx.Put(kv.Acts, kv.PosKey(pos), nil)
			if slices.Contains(old.State.Bases, rev.Hash) {
				old.Seal.Bases = append(old.Seal.Bases, rev)
			}
			return nil
		}),
		r.local.Scan(kv.Log, func(pos uint64, e *local.Entry, rev *format.Revision) error {
			if rev.Version != legacy.Version || rev.Kind.IsAct() && !acts[rev.Hash] {
				return fmt.Errorf("%w: a revision is missing", kv.ErrDamaged)
			}
			if rev.Kind == format.Edit {
				rev.Raw.Body = r.tx.Get(kv.Bodies, kv.PosKey(pos))
			}
			old.Revisions = append(old.Revisions, rev)
			r.tx.Put(kv.Log, kv.PosKey(pos), nil)
			r.tx.Put(kv.Bodies, kv.PosKey(pos), nil)
			return nil
		}),
		r.tx.Err(),
	)
	if err != nil {
		return nil, err
	}
	if len(old.Seal.Bases) != len(old.State.Bases) || !old.Intact(old.Head) {
		return nil, fmt.Errorf("%w: its history does not lead to its head", kv.ErrDamaged)
	}
	r.old.mark = new(r.Mark())
	r.state.Layout, r.state.Head = stateLayout, r.local.Graph.Head()
	return old, nil
}

// loadOld loads a store of version 1, and upgrades it.
func (r *Replica) loadOld(foreign bool) error {
	old, err := r.takeOldHistory()
	if err != nil {
		return err
	}
	statements := map[format.DeviceID]*legacy.Statement{}
	for id, p := range r.state.Peers {
		statements[id] = legacy.ParseStatement(p.Statement)
		*p = peers.Kept{Arrived: p.Arrived, Known: p.Known, Echoed: p.Echoed, Heard: p.Heard}
	}
	restore := r.tx.HideDeleted()
	err = r.loadTables(foreign)
	if restore(); err != nil {
		return err
	}
	r.old.loose = old.Seal
	if foreign {
		// A backup has no key to sign with, so its history waits for the device that recovers from it.
		if _, err := r.seals.SealReader().Unpack(slices.Values(old.Pack()), false); err != nil {
			return fmt.Errorf("the backup is not genuine: %w", err)
		}
		return nil
	}
	uncounted := r.state.Uncounted
	r.noteAcknowledgements(old, statements)
	r.state.OwnSeal = r.sealLoose()
	r.state.Uncounted = uncounted
	r.dropChunks()
	r.noteVersions()
	return r.tx.Err()
}

// noteAcknowledgements keeps what the peers' last statements of version 1 said that they hold.
func (r *Replica) noteAcknowledgements(old *oldStore, statements map[format.DeviceID]*legacy.Statement) {
	lineage := legacy.Trace([]*legacy.Seal{&old.Seal}, nil)
	lacks := func(s *legacy.Statement) (count int) {
		for _, m := range r.trust.Roster().Members {
			if !m.Paper {
				count += s.Lacks(&old.Seal, lineage, m.ID, old.Upkeep[m.ID])
			}
		}
		return count
	}
	r.state.OldEdits = lacks(new(legacy.Statement))
	for _, p := range r.peers.All() {
		s := statements[p.ID]
		if s == nil {
			continue
		}
		p.OldEdits, p.OldActs = max(r.state.OldEdits-lacks(s), 0), r.state.Pos
		var digests []byte
		for _, m := range r.trust.Roster().Members {
			for _, d := range s.Acknowledged(&old.Seal, lineage, m.ID) {
				digests = append(digests, d[:]...)
			}
		}
		r.tx.Put(kv.Meta, acknowledgedKey(p.ID), digests)
		for a := range r.trust.All() {
			if s.Roster != r.trust.Roster().Digest && !s.Reaches(a.Ref()) {
				p.OldActs = min(p.OldActs, a.Pos-1)
			}
		}
	}
}

// oldLocalOnly counts the edits of version 1 that no peer is known to hold. Only those of this device's own seal
// were ever counted, so any other seal stands for one.
func (r *Replica) oldLocalOnly() int {
	if count := r.ownSealLacks(); count > 0 || !r.trust.BeganOld() || !slices.ContainsFunc(r.local.Graph.Authors(), r.aloneWithSealOf) {
		return count
	}
	return 1
}

// aloneWithSealOf reports whether no peer vouches for one of an author's seals, stored or erased.
func (r *Replica) aloneWithSealOf(author format.DeviceID) bool {
	// What peers had before the upgrade speaks for this device's seal. Until a removal, so do the edits' authors, which the last release left uncounted.
	removedSince := slices.ContainsFunc(r.trust.Roster().Of(format.Remove), func(a *format.Revision) bool { return a.Version == format.Version })
	if own := r.state.OwnSeal; own != nil && own.Author == author && !removedSince {
		return false
	}
	acknowledged := r.acknowledger(author)
	unvouched := func(n *history.Node) bool { return r.chunks.HasAll(r.seals.ChunksOf(n).Essential) && !acknowledged(n) }
	if slices.ContainsFunc(seals.Among(r.local.Graph.Chain(author)), unvouched) {
		return true
	}
	for l := range r.local.Graph.Between(author, r.vouchingTips(author, func(*Peer) bool { return true }), r.local.Graph.Tips(author)) {
		if l.Imprint.Kind() == format.Seal && r.local.Graph.Get(l.Hash) == nil {
			return true
		}
	}
	return false
}

// ownSealLacks counts the edits of version 1 that no peer had before the upgrade, until one has this device's seal.
func (r *Replica) ownSealLacks() int {
	count := r.state.OldEdits
	for _, p := range r.peers.All() {
		if !p.Stated.Restored {
			count = min(count, r.state.OldEdits-p.OldEdits)
		}
	}
	if count == 0 || r.sealAcknowledged() {
		return 0
	}
	return count
}

func (r *Replica) sealAcknowledged() bool {
	seal := *r.state.OwnSeal
	if n := r.local.Graph.Get(seal.Hash); n != nil {
		return r.acknowledger(n.Author)(n) && !r.lineage.MayBeMissedByPeers(n)
	}
	return r.local.Graph.Under(r.tipsWithChunks(seal.Author)).Has(seal)
}

// acknowledgedKey names the digests of the revisions that a peer had signed for before the upgrade.
func acknowledgedKey(peer format.DeviceID) []byte { return append([]byte("acknowledged "), peer[:]...) }

// oldSynced is Synced for an edit of version 1.
func (r *Replica) oldSynced(edit format.Hash) bool {
	if r.state.OwnSeal == nil {
		return false
	}
	digest := edit.Short()
	for _, p := range r.peers.All() {
		for listed := range slices.Chunk(r.tx.Optional(acknowledgedKey(p.ID)), len(digest)) {
			if bytes.Equal(listed, digest[:]) && !p.Stated.Restored {
				return true
			}
		}
	}
	return r.oldLocalOnly() == 0 && r.state.Restored == 0 && r.toHandOver() == 0 && r.lineage.Trace().Names(edit)
}

// sealBackup has the device that recovers from a backup of version 1 sign its seal.
func (r *Replica) sealBackup() {
	if r.backup && r.old.mark != nil {
		r.state.OldEdits = max(len(legacy.EditsIn([]*legacy.Seal{&r.old.loose})), 1)
		r.state.OwnSeal = r.sealLoose()
		r.dropChunks()
	}
}
