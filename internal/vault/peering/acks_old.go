package peering

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// OldStore is the history of a version-1 store, between being read and being sealed.
type OldStore struct {
	legacy.Seal
	legacy.State
}

// NoteAcknowledgements keeps what the peers' last statements of version 1 said that they hold.
func (ak *Acks) NoteAcknowledgements(old *OldStore, statements map[format.DeviceID]*legacy.Statement) {
	lineage := legacy.Trace([]*legacy.Seal{&old.Seal}, nil)
	lacks := func(s *legacy.Statement) (count int) {
		for _, m := range ak.trust.Roster().Members {
			if !m.Paper {
				count += s.Lacks(&old.Seal, lineage, m.ID, old.Upkeep[m.ID])
			}
		}
		return count
	}
	ak.state.OldEdits = lacks(new(legacy.Statement))
	for _, p := range ak.peers.All() {
		s := statements[p.ID]
		if s == nil {
			continue
		}
		p.SetOldEdits(max(ak.state.OldEdits-lacks(s), 0))
		p.SetOldActs(ak.local.Pos)
		var digests []byte
		for _, m := range ak.trust.Roster().Members {
			for _, d := range s.Acknowledged(&old.Seal, lineage, m.ID) {
				digests = append(digests, d[:]...)
			}
		}
		ak.tx.Put(kv.Meta, acknowledgedKey(p.ID), digests)
		for a := range ak.trust.All() {
			if s.Roster != ak.trust.Roster().Digest && !s.Reaches(a.Ref()) {
				p.SetOldActs(min(p.OldActs, a.Pos-1))
			}
		}
	}
}

// oldLocalOnly counts the edits of version 1 that no peer is known to hold. Only those of this device's own seal
// were ever counted, so any other seal stands for one.
func (ak *Acks) oldLocalOnly() int {
	if count := ak.ownSealLacks(); count > 0 || !ak.trust.BeganOld() || !slices.ContainsFunc(ak.local.Graph.Authors(), ak.aloneWithSealOf) {
		return count
	}
	return 1
}

// aloneWithSealOf reports whether no peer vouches for one of an author's seals, stored or erased.
func (ak *Acks) aloneWithSealOf(author format.DeviceID) bool {
	// What peers had before the upgrade speaks for this device's seal. Until a removal, so do the edits' authors, which release 0.4.0 left uncounted.
	removedSince := slices.ContainsFunc(ak.trust.Roster().Of(format.Remove), func(a *format.Revision) bool { return a.Version == format.Version })
	if own := ak.state.OwnSeal; own != nil && own.Author == author && !removedSince {
		return false
	}
	acknowledged := ak.acknowledger(author)
	unvouched := func(n *history.Node) bool {
		return ak.chunks.HasAll(ak.seals.ChunksOf(n).Essential) && !acknowledged(n)
	}
	if slices.ContainsFunc(trust.SealsAmong(ak.local.Graph.Chain(author)), unvouched) {
		return true
	}
	for l := range ak.local.Graph.Between(author, ak.vouchingTips(author, func(*peers.Peer) bool { return true }), ak.local.Graph.Tips(author)) {
		if l.Imprint.Kind() == format.Seal && ak.local.Graph.Get(l.Hash) == nil {
			return true
		}
	}
	return false
}

// ownSealLacks counts the edits of version 1 that no peer had before the upgrade, until one has this device's seal.
func (ak *Acks) ownSealLacks() int {
	count := ak.state.OldEdits
	for _, p := range ak.peers.All() {
		if !p.Stated.Restored {
			count = min(count, ak.state.OldEdits-p.OldEdits)
		}
	}
	if count == 0 || ak.sealAcknowledged() {
		return 0
	}
	return count
}

func (ak *Acks) sealAcknowledged() bool {
	seal := *ak.state.OwnSeal
	if n := ak.local.Graph.Get(seal.Hash); n != nil {
		return ak.acknowledger(n.Author)(n) && !ak.lineage.MayBeMissedByPeers(n)
	}
	return ak.local.Graph.Under(ak.tipsWithChunks(seal.Author)).Has(seal)
}

// acknowledgedKey names the digests of the revisions that a peer had signed for before the upgrade.
func acknowledgedKey(peer format.DeviceID) []byte { return append([]byte("acknowledged "), peer[:]...) }

// oldSynced is Synced for an edit of version 1.
func (ak *Acks) oldSynced(edit format.Hash) bool {
	if ak.state.OwnSeal == nil {
		return false
	}
	digest := edit.Short()
	for _, p := range ak.peers.All() {
		for listed := range slices.Chunk(ak.tx.Optional(acknowledgedKey(p.ID)), len(digest)) {
			if bytes.Equal(listed, digest[:]) && !p.Stated.Restored {
				return true
			}
		}
	}
	return ak.oldLocalOnly() == 0 && ak.local.Restored == 0 && ak.carried.ToHandOver() == 0 && ak.lineage.Trace().Names(edit)
}

// NoteOldEdits counts the edits of version 1 that a peer must acknowledge.
func (ak *Acks) NoteOldEdits(count int) { ak.state.OldEdits = count }

// NoteOwnSeal remembers the seal that has them.
func (ak *Acks) NoteOwnSeal(seal *format.Ref) { ak.state.OwnSeal = seal }
