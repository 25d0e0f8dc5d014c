package peering

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
)

// A checkpoint leaves out attachments that were purged, and one by an earlier release also held ones that seemed lost. A
// device that erases to it stops asking for them, and its statement then shows no gap. This file keeps that from
// passing for an acknowledgement, and has such an attachment fetched after all if it comes to apply or turns up.

// StillNeeded returns a revision's attachments, less those that an active checkpoint has ended, as after a purge.
func (ak *Acks) StillNeeded(n *history.Node) []format.Hash {
	needed := slices.Clone(n.Chunks)
	for _, k := range ak.checkpoints.Active() {
		if ak.checkpoints.AppliedBy(k).Has(n.Ref) || k.Op.NamesAll && n.Author != ak.local.ID && ak.checkpoints.SetOf(k).Has(n.Ref) {
			needed = slices.DeleteFunc(needed, func(h format.Hash) bool { return !k.Names(h) })
		} else if n.Author != ak.local.ID && ak.checkpoints.SetOf(k).Has(n.Ref) && ak.current.Merged() {
			// An earlier release may have left out a held one only as lost. The records know whether that was purged or discarded.
			kept := ak.current.State().AttachmentsWithout(func(format.Hash) bool { return false })
			needed = slices.DeleteFunc(needed, func(h format.Hash) bool {
				_, stays := slices.BinarySearchFunc(kept, h, format.Hash.Compare)
				return !stays && !k.Names(h)
			})
		}
	}
	return needed
}

// mayHaveSkipped reports whether a peer may hold an edit only as a link, without an attachment that is still needed.
func (ak *Acks) mayHaveSkipped(p *peers.Peer, n *history.Node) bool {
	if !ak.checkpoints.HasUnknownBase(p) && !ak.checkpoints.SetOf(ak.checkpoints.BasesOf(p)...).Has(n.Ref) || ak.checkpoints.MergesWhole(p, n.Ref) {
		return false
	}
	return slices.ContainsFunc(ak.StillNeeded(n), func(h format.Hash) bool { return ak.checkpoints.NeverAskedFor(p, h) })
}

// mayHaveSkippedErased is mayHaveSkipped for the edits that this device has erased. Which of them had which
// attachment is no longer known.
func (ak *Acks) mayHaveSkippedErased(p *peers.Peer) bool {
	skipped := func(h format.Hash) bool { return ak.checkpoints.NeverAskedFor(p, h) }
	notBuiltOn := func(k *checkpoint.Checkpoint) bool {
		return !slices.Contains(ak.checkpoints.Active(), k) && !ak.checkpoints.SupersededBy(ak.checkpoints.Active(), k)
	}
	if !ak.checkpoints.HasUnknownBase(p) && !slices.ContainsFunc(ak.checkpoints.BasesOf(p), notBuiltOn) {
		return slices.ContainsFunc(ak.wanted.Revived(), skipped)
	}
	return slices.ContainsFunc(ak.checkpoints.Active(), func(k *checkpoint.Checkpoint) bool { return slices.ContainsFunc(k.Attachments(), skipped) })
}
