package compaction

import (
	"slices"

	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// This file sees to it that each purge gets its checkpoint.

// AdoptPurges makes a checkpoint due here for a purge whose author has written none. The records must be merged.
func (sw *Writer) AdoptPurges() {
	if sw.local.Purge == 0 && slices.ContainsFunc(sw.current.State().Purges(), sw.isOrphan) {
		sw.local.Purge = sw.local.Pos
		sw.tx.Mark(txn.Upkeep)
		sw.observer.CheckpointDue()
	}
}

// mustFinishPurge reports whether another device's checkpoint covers the purge of a history, and yet the old values are kept.
func (sw *Writer) mustFinishPurge() bool {
	active := sw.checkpoints.Active()
	return len(active) > 0 && active[len(active)-1].Author != sw.local.ID && sw.current.Merged() && sw.current.State().BasesKeepErased()
}

// LookUnderStalled merges the records if a checkpoint has stopped coming, since only they tell whether it was for a purge.
func (sw *Writer) LookUnderStalled() {
	stalled := func(k *checkpoint.Checkpoint) bool {
		return !slices.Contains(sw.checkpoints.Usable(), k) && !sw.isComing(k) && !sw.checkpoints.SupersededBy(sw.checkpoints.Active(), k)
	}
	if !sw.current.Merged() && slices.ContainsFunc(sw.checkpoints.Unshed(), stalled) {
		_, _ = sw.replica.Records()
	}
}

// isComing reports whether the rest of a checkpoint is still expected.
func (sw *Writer) isComing(k *checkpoint.Checkpoint) bool {
	return sw.local.Since(k.Stored).Abs() <= peers.PurgePatience || sw.peers.Speaks(sw.peers.Get(k.Author)) || sw.replica.IsPutOff(k)
}

// AwaitsPurgeCheckpoint reports whether this device will write a checkpoint unless another does within PurgePatience.
func (sw *Writer) AwaitsPurgeCheckpoint() bool {
	return sw.current.Merged() && (len(sw.checkpoints.Active()) > 1 && sw.current.State().Crossed() || slices.ContainsFunc(sw.current.State().Purges(), sw.lacksCheckpoint))
}

// lacksCheckpoint reports whether another device's purge is under none that is usable, and could be.
func (sw *Writer) lacksCheckpoint(purge records.Origin) bool {
	n := sw.local.Graph.Get(purge.Rev)
	return n != nil && !n.Local && !sw.unfinished.IsHidden(n) && !slices.ContainsFunc(sw.checkpoints.Usable(), func(k *checkpoint.Checkpoint) bool { return k.MayCover(n) })
}

// isOrphan reports whether a purge's checkpoint is no longer expected. A device that has one to give is waited
// for only while it speaks: it may have left for good with part of that unsent.
func (sw *Writer) isOrphan(purge records.Origin) bool {
	if !sw.lacksCheckpoint(purge) {
		return false
	}
	n := sw.local.Graph.Get(purge.Rev)
	coming := func(k *checkpoint.Checkpoint) bool { return k.MayCover(n) && sw.isComing(k) }
	author := sw.peers.Get(n.Author)
	if slices.ContainsFunc(sw.checkpoints.All(), coming) || sw.peers.Speaks(author) && sw.contact.MustFetchFrom(author) {
		return false
	}
	return sw.local.Since(n.Stored).Abs() > peers.PurgePatience || author != nil && author.HasGap()
}
