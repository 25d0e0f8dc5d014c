package content

import (
	"slices"

	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/trust"
)

// DoesWithout reports whether a checkpoint's snapshot has rotted, and the records can be merged as before it came.
// It is then unusable, like one that has not arrived. No peer may have a copy, so its author writes another.
func (bs *Basis) DoesWithout(k *checkpoint.Checkpoint) bool {
	if k.Base || k.Op.Without != nil || k.MadeUp || !bs.chunks.AnyRotted(k.SnapshotChunks()) || len(trust.SealsAmong(bs.chunks.Incomplete())) > 0 {
		return false
	}
	applies := bs.checkpoints.Applier()
	needsIt := func(other *checkpoint.Checkpoint) bool {
		replaced := slices.Contains(k.Op.After, other.Hash) && other.Verdict != checkpoint.Refuted
		return replaced || other.Base && !bs.MayUse(other, applies)
	}
	return !slices.ContainsFunc(bs.checkpoints.All(), needsIt)
}

// RecordsHaveRot reports whether any snapshot or seal that may be read has rotted, even one that has been superseded.
func (bs *Basis) RecordsHaveRot() bool {
	mayBeRead := func(k *checkpoint.Checkpoint) bool {
		return bs.chunks.AnyRotted(k.SnapshotChunks()) && !bs.DoesWithout(k)
	}
	return bs.lineage.StartsFromRot(nil) || slices.ContainsFunc(bs.checkpoints.All(), mayBeRead)
}

// RestsOnRot reports whether the records or the history need a rotted chunk. Upkeep and WriteCheckpoint must then wait.
func (bs *Basis) RestsOnRot() bool {
	return bs.checkpoints.SpineHasRot() || bs.lineage.StartsFromRot(bs.checkpoints.Active())
}

// RotInBases says which parts have rotted of what stands in for erased history, if the device cannot do without them.
func (bs *Basis) RotInBases() (spine, snapshot bool) {
	bases := bs.checkpoints.Bases()
	return bs.checkpoints.RotOf(bases, (*checkpoint.Checkpoint).SpineChunks), bs.RestsOnRot() && bs.checkpoints.RotOf(bases, (*checkpoint.Checkpoint).SnapshotChunks)
}
