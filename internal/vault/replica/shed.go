package replica

import (
	"slices"

	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/seals"
	"keystead.example/keystead/internal/vault/txn"
)

// Beside an absent device nothing is erased, and each purge adds a checkpoint. Its new piece, its spine's last block and
// its provenance each grow with the history. A superseded one is only a short cut, since its edits are all still stored.
// So the device sheds those, and keeps the header, which is part of the history.

// keptSuperseded is how many of the newest are spared, since a peer may be fetching one, or about to say that it uses it.
const keptSuperseded = 3

// shedSnapshots drops the snapshots and spines that nothing will need.
func (r *Replica) shedSnapshots() {
	if len(r.checkpoints.Unshed()) <= len(r.checkpoints.Active())+keptSuperseded || !r.canMergeFromBases() {
		return
	}
	final, spared, shed := r.finality(), 0, false
	for _, k := range slices.Backward(r.checkpoints.Unshed()) {
		switch {
		case !r.onlyShortCut(k, final):
		case spared < keptSuperseded && slices.Contains(r.checkpoints.Usable(), k):
			spared++
		default:
			k.Shed, k.Provenance, shed = true, checkpoint.Provenance{}, true
			r.checkpoints.Save(k)
		}
	}
	if shed {
		r.tx.Mark(txn.Checkpoints)
		r.review()
		r.dropChunks()
	}
}

// canMergeFromBases reports whether the bases and the stored edits are all of the history, with no repair under way.
func (r *Replica) canMergeFromBases() bool {
	whole := r.checkpoints.Holes().Digest == nil && r.checkpoints.UnusableBases() == nil && !r.chunks.HasRot() && len(seals.Among(r.chunks.Incomplete())) == 0
	return whole && r.state.Joining == nil && r.state.Unreserved == nil && r.oldLine == nil
}

// onlyShortCut reports whether a checkpoint is superseded, and has nothing that the stored edits lack or that a peer relies on.
func (r *Replica) onlyShortCut(k *checkpoint.Checkpoint, final *finality) bool {
	repairs := k.Verdict == checkpoint.Refuted || k.Op.After != nil || k.Op.Without != nil || k.MadeUp
	stated := func(p *Peer) bool {
		return slices.Contains(p.Stated.Uses, k.Hash.Short()) || slices.Contains(p.Stated.Bases, k.Hash.Short())
	}
	if k.Base || k.Spine == nil || repairs || r.peers.Any(stated) || !r.checkpoints.SupersededBy(r.checkpoints.Active(), k) {
		return false
	}
	// The snapshot at the line is what a later purge is undone from.
	return !final.below(k) || !history.HasAll(final.set, k.Parents)
}
