package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/attic"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/txn"
)

// Most of the work of erasing is to fill the attic. A large vault does that ahead, a small file in each turn, while
// the history is still in the store. If the erasure then does not follow, those files are only needless copies.

// putsOffErasing reports whether erasing to a checkpoint must wait for work that is set aside.
func (r *Replica) putsOffErasing(k *checkpoint.Checkpoint) bool {
	if k.ReadyToErase || !r.worksAside() {
		return false
	}
	r.aside.erasure = k
	return true
}

func (r *Replica) prepareErasure(turn txn.Turn) {
	var k *checkpoint.Checkpoint
	var nodes [][]*history.Node
	var pieces [][]format.Hash
	if !turn(func() {
		if k = r.aside.erasure; !slices.Contains(r.checkpoints.Usable(), k) || k.Erased {
			return
		}
		revisions, chunks := r.boundForAttic(k)
		revisions = slices.DeleteFunc(revisions, func(n *history.Node) bool { return r.attic.FileAhead(n.Hash) >= 0 })
		chunks = slices.DeleteFunc(chunks, func(h format.Hash) bool { return r.attic.FileAhead(h) >= 0 })
		nodes, pieces = txn.Portions(revisions, sizeOfNode), txn.Portions(chunks, r.chunks.Size)
	}) {
		return
	}
	r.findPurgesAside(turn)
	// The last portions are left for the erasure itself, so a small one has one file.
	for _, some := range nodes[:max(len(nodes)-1, 0)] {
		turn(func() { r.storeAhead(some, nil) })
	}
	for _, some := range pieces[:max(len(pieces)-1, 0)] {
		turn(func() { r.storeAhead(nil, some) })
	}
	turn(func() {
		k.ReadyToErase, r.aside.erasure = true, nil
		r.tx.Mark(txn.Upkeep)
	})
}

// boundForAttic returns revisions and pieces that erasing to a checkpoint will put there.
func (r *Replica) boundForAttic(k *checkpoint.Checkpoint) (nodes []*history.Node, pieces []format.Hash) {
	set, final := r.checkpoints.SetOf(k), r.finality()
	for _, n := range r.local.Graph.Log() {
		if set.Has(n.Ref) && !n.Kind.IsAct() && !final.has(n.Ref) {
			nodes = append(nodes, n)
		}
	}
	for _, earlier := range r.checkpoints.All() {
		if r.checkpoints.Supersedes(k, earlier) && final.spares(earlier) && !final.mustTrim(earlier) { // Others may have values that are final.
			pieces = append(pieces, earlier.SnapshotChunks()...)
		}
	}
	return nodes, r.attic.StoredBesides(k, pieces)
}

func (r *Replica) storeAhead(nodes []*history.Node, pieces []format.Hash) {
	var e attic.Erasure
	r.addPieces(&e, pieces)
	stored := slices.Clone(pieces)
	for _, n := range nodes {
		r.attic.AddRevision(&e, n)
		stored = append(stored, n.Hash)
	}
	if e.Attachments = nil; e.Parts == nil { // The store still keeps the attachments.
		return
	}
	r.attic.StoreAhead(&e, stored)
}
