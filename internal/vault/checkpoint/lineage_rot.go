package checkpoint

import (
	"slices"

	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/trust"
)

// StartsFromRot reports whether the records that start from some checkpoints need a rotted chunk, of theirs or of a seal's.
func (oc *Lineage) StartsFromRot(checkpoints []*Checkpoint) bool {
	inSeal := func(n *history.Node) bool { return oc.local.Chunks.AnyRotted(oc.seals.ChunksOf(n).Essential) }
	return oc.local.Chunks.HasRot() &&
		(oc.checkpoints.RotOf(checkpoints, (*Checkpoint).SnapshotChunks) || slices.ContainsFunc(trust.SealsAmong(oc.Outside(checkpoints)), inSeal))
}
