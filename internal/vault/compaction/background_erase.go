package compaction

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/txn"
)

// Most of the work of erasing is to fill the attic. A large vault does that ahead, a small file in each turn, while
// the history is still in the store. If the erasure then does not follow, those files are only needless copies.

// PutsOffErasing reports whether erasing to a checkpoint must wait for work that is set aside.
func (aw *Background) PutsOffErasing(k *checkpoint.Checkpoint) bool {
	if k.ReadyToErase || !aw.erasesAside() {
		return false
	}
	aw.work.erasure = k
	return true
}

// erasesAside is worksAside, and also holds for a few records with large attachments, since those are read before erasing.
func (aw *Background) erasesAside() bool {
	const readsFaster = 32 // than records are merged
	size := int64(0)
	for h := range aw.chunks.Known() {
		size += int64(aw.chunks.Size(h))
	}
	return aw.worksAside() || aw.mayWorkAside() && size >= readsFaster*int64(aw.local.AsideFrom)
}

func (aw *Background) prepareErasure(turn txn.Turn) {
	var k *checkpoint.Checkpoint
	var nodes [][]*history.Node
	var pieces, stored [][]format.Hash
	if !turn(func() {
		if k = aw.work.erasure; !slices.Contains(aw.checkpoints.Usable(), k) || k.Erased {
			return
		}
		revisions, chunks := aw.eraser.BoundForAttic(k)
		revisions = slices.DeleteFunc(revisions, func(n *history.Node) bool { return aw.attic.FileAhead(n.Hash) >= 0 })
		chunks = slices.DeleteFunc(chunks, func(h format.Hash) bool { return aw.attic.FileAhead(h) >= 0 })
		nodes, pieces = txn.Portions(revisions, content.SizeOfNode), txn.Portions(chunks, aw.chunks.Size)
		stored = txn.Portions(aw.readback.Stored(), aw.chunks.Size)
	}) {
		return
	}
	for _, some := range stored {
		turn(func() { aw.readback.Check(some) })
	}
	aw.horizon.FindPurgesAside(turn)
	// The last portions are left for the erasure itself, so a small one has one file.
	for _, some := range nodes[:max(len(nodes)-1, 0)] {
		turn(func() { aw.eraser.StoreAhead(some, nil) })
	}
	for _, some := range pieces[:max(len(pieces)-1, 0)] {
		turn(func() { aw.eraser.StoreAhead(nil, some) })
	}
	turn(func() {
		k.ReadyToErase, aw.work.erasure = true, nil
		aw.tx.Mark(txn.Upkeep)
	})
}
