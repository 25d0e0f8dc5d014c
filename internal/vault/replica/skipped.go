package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
)

// A checkpoint leaves out attachments that were purged, and one by an earlier release also held ones that seemed lost. A
// device that erases to it stops asking for them, and its statement then shows no gap. This file keeps that from
// passing for an acknowledgement, and has such an attachment fetched after all if it comes to apply or turns up.

// stillNeeded returns a revision's attachments, less those that an active checkpoint has ended, as after a purge.
func (r *Replica) stillNeeded(n *history.Node) []format.Hash {
	needed := slices.Clone(n.Chunks)
	for _, k := range r.checkpoints.Active() {
		if r.checkpoints.AppliedBy(k).Has(n.Ref) || k.Op.NamesAll && n.Author != r.local.ID && r.checkpoints.SetOf(k).Has(n.Ref) {
			needed = slices.DeleteFunc(needed, func(h format.Hash) bool { return !k.Names(h) })
		} else if n.Author != r.local.ID && r.checkpoints.SetOf(k).Has(n.Ref) && r.merged() {
			// An earlier release may have left out a held one only as lost. The records know whether that was purged or discarded.
			kept := r.records.AttachmentsWithout(func(format.Hash) bool { return false })
			needed = slices.DeleteFunc(needed, func(h format.Hash) bool {
				_, stays := slices.BinarySearchFunc(kept, h, format.Hash.Compare)
				return !stays && !k.Names(h)
			})
		}
	}
	return needed
}

// mayHaveSkipped reports whether a peer may hold an edit only as a link, without an attachment that is still needed.
func (r *Replica) mayHaveSkipped(p *Peer, n *history.Node) bool {
	if !r.checkpoints.HasUnknownBase(p) && !r.checkpoints.SetOf(r.checkpoints.BasesOf(p)...).Has(n.Ref) || r.checkpoints.MergesWhole(p, n.Ref) {
		return false
	}
	return slices.ContainsFunc(r.stillNeeded(n), func(h format.Hash) bool { return r.checkpoints.NeverAskedFor(p, h) })
}

// mayHaveSkippedErased is mayHaveSkipped for the edits that this device has erased. Which of them had which
// attachment is no longer known.
func (r *Replica) mayHaveSkippedErased(p *Peer) bool {
	skipped := func(h format.Hash) bool { return r.checkpoints.NeverAskedFor(p, h) }
	notBuiltOn := func(k *checkpoint.Checkpoint) bool {
		return !slices.Contains(r.checkpoints.Active(), k) && !r.checkpoints.SupersededBy(r.checkpoints.Active(), k)
	}
	if !r.checkpoints.HasUnknownBase(p) && !slices.ContainsFunc(r.checkpoints.BasesOf(p), notBuiltOn) {
		return slices.ContainsFunc(r.revived, skipped)
	}
	return slices.ContainsFunc(r.checkpoints.Active(), func(k *checkpoint.Checkpoint) bool { return slices.ContainsFunc(k.Attachments(), skipped) })
}

// mustReviveAttachment reports whether the active checkpoints left out a held attachment which has
// come to apply, or which this device turns out to have.
func (r *Replica) mustReviveAttachment() bool {
	stillHolds := len(r.checkpoints.Active()) > 0 && r.held() > 0
	if !stillHolds && !slices.ContainsFunc(r.checkpoints.Active(), r.checkpoints.HeldWhatNowApplies) {
		return false
	}
	state, err := r.Records()
	if err != nil {
		return false
	}
	attachments := state.AttachmentsWithout(func(h format.Hash) bool { return !r.chunks.Has(h) })
	return len(checkpoint.UnnamedBy(attachments, r.checkpoints.Active(), r.local.Graph.Lacking(checkpoint.ParentsOf(r.checkpoints.Active()), history.Proved))) > 0
}
