package lineage

import (
	"slices"

	"keystead.example/keystead/internal/vault/compaction/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/old/seals"
)

// StartsFromRot reports whether the records that start from some checkpoints need a rotted chunk, of theirs or of a seal's.
func (oc *Cuts) StartsFromRot(checkpoints []*checkpoint.Checkpoint) bool {
	inSeal := func(n *history.Node) bool { return oc.local.Chunks.AnyRotted(oc.seals.ChunksOf(n).Essential) }
	return oc.local.Chunks.HasRot() &&
		(oc.checkpoints.RotOf(checkpoints, (*checkpoint.Checkpoint).SnapshotChunks) || slices.ContainsFunc(seals.Among(oc.Outside(checkpoints)), inSeal))
}
