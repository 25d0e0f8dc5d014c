package erase

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
)

// BoundForAttic returns revisions and pieces that erasing to a checkpoint will put there.
func (er *Eraser) BoundForAttic(k *checkpoint.Checkpoint) (nodes []*history.Node, pieces []format.Hash) {
	set, final := er.checkpoints.SetOf(k), er.horizon.Finality()
	for _, n := range er.local.Graph.Log() {
		if set.Has(n.Ref) && !n.Kind.IsAct() && !final.Has(n.Ref) {
			nodes = append(nodes, n)
		}
	}
	for _, earlier := range er.checkpoints.All() {
		if er.checkpoints.Supersedes(k, earlier) && final.Spares(earlier) && !final.mustTrim(earlier) { // Others may have values that are final.
			pieces = append(pieces, earlier.SnapshotChunks()...)
		}
	}
	return nodes, er.attic.StoredBesides(k, pieces)
}

func (er *Eraser) StoreAhead(nodes []*history.Node, pieces []format.Hash) {
	var e checkpoint.Erasure
	er.AddPieces(&e, pieces)
	stored := slices.Clone(pieces)
	for _, n := range nodes {
		er.attic.AddRevision(&e, n)
		stored = append(stored, n.Hash)
	}
	if e.Attachments = nil; e.Parts == nil { // The store still keeps the attachments.
		return
	}
	er.attic.StoreAhead(&e, stored)
}
