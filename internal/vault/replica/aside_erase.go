package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/txn"
)

// Most of the work of erasing is to fill the attic. A large vault does that ahead, a small file in each turn, while
// the history is still in the store. If the erasure then does not follow, those files are only needless copies.

// atticAhead has the names of such files, by the hashes of the revisions and chunks in them.
type atticAhead map[format.Hash]string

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
		revisions = slices.DeleteFunc(revisions, func(n *history.Node) bool { return r.inAtticAhead(n.Hash) >= 0 })
		chunks = slices.DeleteFunc(chunks, func(h format.Hash) bool { return r.inAtticAhead(h) >= 0 })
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
	return nodes, r.storedBesides(k, pieces)
}

func (r *Replica) storeAhead(nodes []*history.Node, pieces []format.Hash) {
	var e erasure
	r.addPieces(&e, pieces)
	stored := slices.Clone(pieces)
	for _, n := range nodes {
		r.addRevision(&e, n)
		stored = append(stored, n.Hash)
	}
	if e.attachments = nil; e.parts == nil { // The store still keeps the attachments.
		return
	}
	r.storeEarly(&e, stored)
}

// storeEarly stores copies of some revisions and chunks, ahead of their erasure.
func (r *Replica) storeEarly(e *erasure, stored []format.Hash) {
	if r.storeInAttic(e); r.ahead == nil {
		r.ahead = atticAhead{}
	}
	for _, h := range stored {
		r.ahead[h] = r.attic[len(r.attic)-1].Name
	}
}

// inAtticAhead returns the place in the attic of the file that has a revision or a chunk already, or -1.
func (r *Replica) inAtticAhead(h format.Hash) int {
	name, ok := r.ahead[h]
	if !ok {
		return -1
	}
	return slices.IndexFunc(r.attic, func(e atticEntry) bool { return e.Name == name })
}

// claimAhead returns the file that has a revision or a chunk already, or nil. Its time begins now, with the rest of the erasure.
func (r *Replica) claimAhead(h format.Hash) *atticEntry {
	i := r.inAtticAhead(h)
	if i < 0 {
		return nil
	}
	r.attic[i].Age, r.attic[i].Date = r.state.Age, 0
	return &r.attic[i]
}

func (r *Replica) addUnlessAhead(e *erasure, to *checkpoint.Checkpoint, n *history.Node) {
	if file := r.claimAhead(n.Hash); file == nil {
		r.addRevision(e, n)
	} else if n.Kind == format.Edit {
		file.Attachments = append(file.Attachments, r.storedOutside(to, slices.Clone(n.Chunks))...)
	}
}

// endAhead follows an erasure.
func (r *Replica) endAhead() {
	if r.ahead != nil {
		r.saveAttic()
	}
	r.ahead = nil
}
