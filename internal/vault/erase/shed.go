package erase

import (
	"slices"

	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Beside an absent device nothing is erased, and each purge adds a checkpoint. Its new piece, its spine's last block and
// its provenance each grow with the history. A superseded one is only a short cut, since its edits are all still stored.
// So the device sheds those, and keeps the header, which is part of the history.

// keptSuperseded is how many of the newest are spared, since a peer may be fetching one, or about to say that it uses it.
const keptSuperseded = 3

// ShedSnapshots drops the snapshots and spines that nothing will need.
func (er *Eraser) ShedSnapshots() {
	if len(er.checkpoints.Unshed()) <= len(er.checkpoints.Active())+keptSuperseded || !er.canMergeFromBases() {
		return
	}
	final, spared, shed := er.horizon.Finality(), 0, false
	for _, k := range slices.Backward(er.checkpoints.Unshed()) {
		switch {
		case !er.onlyShortCut(k, final):
		case spared < keptSuperseded && slices.Contains(er.checkpoints.Usable(), k):
			spared++
		default:
			k.Shed, k.Provenance, shed = true, checkpoint.Provenance{}, true
			er.checkpoints.Save(k)
		}
	}
	if shed {
		er.tx.Mark(txn.Checkpoints)
		er.replica.Review()
		er.wanted.DropChunks()
	}
}

// canMergeFromBases reports whether the bases and the stored edits are all of the history, with no repair under way.
func (er *Eraser) canMergeFromBases() bool {
	whole := er.checkpoints.Holes().Digest == nil && er.checkpoints.UnusableBases() == nil && !er.chunks.HasRot() && len(trust.SealsAmong(er.chunks.Incomplete())) == 0
	return whole && er.local.Joining == nil && er.basis.Unreserved() == nil && er.horizon.OldLine() == nil
}

// onlyShortCut reports whether a checkpoint is superseded, and has nothing that the stored edits lack or that a peer relies on.
func (er *Eraser) onlyShortCut(k *checkpoint.Checkpoint, final *Finality) bool {
	repairs := k.Verdict == checkpoint.Refuted || k.Op.After != nil || k.Op.Without != nil || k.MadeUp
	stated := func(p *peers.Peer) bool {
		return slices.Contains(p.Stated.Uses, k.Hash.Short()) || slices.Contains(p.Stated.Bases, k.Hash.Short())
	}
	if k.Base || k.Spine == nil || repairs || er.peers.Any(stated) || !er.checkpoints.SupersededBy(er.checkpoints.Active(), k) {
		return false
	}
	// The snapshot at the line is what a later purge is undone from.
	return !final.below(k) || !history.HasAll(final.Set, k.Parents)
}
