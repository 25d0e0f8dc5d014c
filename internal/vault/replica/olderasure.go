package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/attic"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/legacy"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/seals"
)

// This file takes what version 1 wrote out of a store: into the attic, back from it, or to a successor.

func (r *Replica) oldErasable() bool {
	return r.records != nil && r.old.merged != nil && r.old.merged.Erasable || r.lineage.MissedSeals(r.checkpoints.Active()...) != nil
}

// oldErasureDue reports whether a checkpoint is needed to erase what version 1 had purged. A device
// that may be about to hear of one waits, so that they do not all write it.
func (r *Replica) oldErasureDue() bool {
	return r.oldErasable() && r.informed() && !r.peers.Any(r.expectsRevisionsOf)
}

// aloneWithSealUnder reports whether a checkpoint includes a seal that it has missed, or one of this device's
// that no peer has fetched yet. Unlike an edit, a seal has its values in its chunks, and those go when it is erased.
func (r *Replica) aloneWithSealUnder(k *checkpoint.Checkpoint) bool {
	return r.lineage.MissedSeals(k) != nil || slices.ContainsFunc(seals.Among(r.local.Graph.Chain(r.local.ID)), func(n *history.Node) bool {
		return r.checkpoints.SetOf(k).Has(n.Ref) && r.chunks.HasAll(n.Chunks) && !r.acknowledger(r.local.ID)(n)
	})
}

type storedSeal struct {
	node *history.Node
	seals.Chunks
}

// sealsIn returns the stored seals in a set that are not final.
func (r *Replica) sealsIn(set history.Set) (all []storedSeal) {
	final := r.finality()
	for _, n := range seals.Among(r.local.Graph.Log()) {
		if set.Has(n.Ref) && !final.hasSeal(n) {
			all = append(all, storedSeal{n, r.seals.ChunksOf(n)})
		}
	}
	return all
}

// eraseSeals adds the attachments of some seals to an erasure, and returns the chunks that must move to the attic.
func (r *Replica) eraseSeals(e *attic.Erasure, seals []storedSeal) (moved []format.Hash) {
	final := r.finality()
	for _, seal := range seals {
		e.Attachments = append(e.Attachments, seal.Attachments...)
		if above := final.above(seal.node); above == nil || !r.addAbove(e, above) {
			moved = append(moved, seal.Essential...)
		}
	}
	return moved
}

// pastOfSeals adds the edits of the seals to a past. It returns the test of whether an edit of either
// version applies, and the snapshots of the seals, oldest first.
func (r *Replica) pastOfSeals(p *past) (applies func(format.Ref) bool, snapshots []records.Base) {
	chunk := r.pastChunks(p)
	var packs [][]format.Hash
	for _, rev := range p.seals {
		packs = append(packs, rev.Chunks[:rev.Op.Packed])
	}
	for _, n := range seals.Among(r.local.Graph.Log()) {
		packs = append(packs, r.seals.ChunksOf(n).Pack)
	}
	var seals []*legacy.Seal
	for _, pack := range packs {
		if seal, err := r.seals.SealReader().Unpack(checkpoint.ContentsOf(pack, chunk), false); err == nil {
			seals = append(seals, seal)
		}
	}
	p.edits = append(p.edits, legacy.EditsIn(seals)...)
	newApplies, oldApplies := r.checkpoints.Applier(), r.lineage.OldShown()
	return func(ref format.Ref) bool { return oldApplies(ref) || r.local.Graph.Holds(ref) && newApplies(ref) }, r.oldSnapshots(p, seals)
}

func (r *Replica) pastChunks(p *past) func(format.Hash) []byte {
	return func(h format.Hash) []byte {
		if r.chunks.Has(h) {
			return r.local.ReadChunk(h)
		}
		return p.pieces[h]
	}
}

// sealedCarriedEdits returns what the seals outside the bases have: their edits, and the signers of their snapshots.
func (r *Replica) sealedCarriedEdits() (edits []carriedEdit, summarizers []format.DeviceID) {
	seals, _ := r.lineage.Unpack(r.lineage.SealsOutside(r.checkpoints.UsableBases()), r.checkpoints.Applier())
	for _, rev := range legacy.EditsIn(seals) {
		o := carriedEdit{Ref: rev.Ref(), Time: rev.Time, Body: rev.Raw.Body, Chunks: rev.Chunks, Store: &r.local.ID, Source: fromEdit}
		if rev.Whole() && r.authentic(r.trust.Roster(), rev) == nil {
			o.Signed = &format.Signed{Header: rev.Raw.Header, Sig: rev.Raw.Sig}
		}
		edits = append(edits, o)
	}
	for _, k := range legacy.BasesIn(seals) {
		summarizers = append(summarizers, k.Author)
	}
	return edits, summarizers
}
