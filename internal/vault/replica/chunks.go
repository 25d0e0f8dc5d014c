package replica

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/chunks"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// Chunks returns what the device holds and lacks of attachments and snapshots.
func (r *Replica) Chunks() chunks.View { return r.chunks }

// LoadPartials reads the items that were part-way when the device stopped. Call it once.
func (r *Replica) LoadPartials() *chunks.Partials { return chunks.LoadPartials(r.tx) }

// takeStock works out afresh which chunks are missing: snapshots first, since
// records wait for them.
func (r *Replica) takeStock() {
	r.chunks.ForgetMissing()
	r.chunks.Await(slices.DeleteFunc(r.chunks.Rotted(), func(h format.Hash) bool { return !r.chunks.Has(h) }))
	applies := r.applier()
	for _, k := range r.checkpoints {
		if k.Spine == nil && !k.Shed && k.Verdict != refuted {
			r.chunks.Await(k.essentialChunks())
		}
	}
	// The newest makes the others needless, and peers may have shed those.
	for _, k := range slices.Backward(r.checkpoints) {
		switch {
		case k.Spine == nil || k.Shed || k.Verdict == refuted || r.chunks.HasAll(k.snapshotChunks()):
		case r.checkpointApplies(k, applies) && (!r.supersededBy(r.active, k) || r.wouldMakeUp(k)):
			r.chunks.Await(k.snapshotChunks())
		}
	}
	r.chunks.Await(r.holes.wanted)
	r.awaitedEditions = r.wantedEditions()
	r.chunks.Await(r.awaitedEditions)
	for _, n := range r.local.Graph.Log() {
		r.chunks.Expect(n)
	}
	for _, k := range r.checkpoints {
		if r.standsIn(k) {
			r.chunks.Await(k.attachments())
		}
	}
	r.revived = r.revivedAttachments()
	r.chunks.Await(r.revived)
	r.chunks.Await(r.chunks.Rotted())
}

// standsIn reports whether a checkpoint may name attachments that no stored edit does.
func (r *Replica) standsIn(k *checkpoint) bool {
	return k.Base || slices.Contains(r.active, k) && r.unusableBases() != nil
}

func (r *Replica) lacksBaseChunks() bool {
	incomplete := func(k *checkpoint) bool { return r.standsIn(k) && !r.chunks.HasAll(k.attachments()) }
	return len(r.chunks.Missing()) > 0 && (r.lacksIndex() || !r.chunks.HasAll(r.revived) || slices.ContainsFunc(r.checkpoints, incomplete))
}

// gap returns the lowest sequence number of an author's with a chunk missing, or 0.
func (r *Replica) gap(author format.DeviceID) uint64 {
	seq := r.chunks.Gap(author)
	if seq == 0 && r.lacksBaseChunks() {
		return peers.BaseGap
	}
	return seq
}

// awaited reports whether an edit's missing chunks can still be expected from its author.
func (r *Replica) awaited(n *history.Node) bool {
	p := r.peers.Get(n.Author)
	if p == nil || r.lacksOnlySummedPack(n) {
		return false
	}
	row := p.Stated.Row(n.Author)
	return row == nil || row.Gap == 0 || row.Gap > n.Seq
}

// chunksToCome counts the missing chunks, but for snapshots of history that this device holds anyway,
// attachments that it no longer needs, and holes for which it needs only a snapshot's key.
func (r *Replica) chunksToCome() int {
	spare := r.forgottenChunks()
	for _, k := range r.checkpoints {
		for _, h := range k.snapshotChunks() {
			needed := r.chunks.IsRotted(h) && r.RestsOnRot()
			if r.chunks.Misses(h) && k.Spine != nil && r.holes.digest == nil && !needed {
				spare[h] = true
			}
		}
	}
	for _, h := range r.RottedInAttic() {
		spare[h] = true
	}
	if r.awaitsKeyOfBase() {
		for _, h := range r.holes.wanted {
			if r.chunks.Misses(h) {
				spare[h] = true
			}
		}
	}
	return len(r.chunks.Missing()) - len(spare) - len(r.awaitedEditions)
}

func (r *Replica) storeChunk(h format.Hash, data []byte) {
	if r.chunks.Put(h, data) {
		// Take up what the rot had put off.
		r.tx.Mark(txn.Checkpoints | txn.Upkeep)
		r.rereadFrontiers()
	}
	r.peers.NoteWanted(h)
}

// takeChunks stores those chunks of a letter that a stored revision names.
func (r *Replica) takeChunks(m *Mail) {
	stored := false
	for _, data := range m.Chunks {
		if r.fillHole(m, data) || r.takePackedEdition(m, data) {
			stored = true
			continue
		}
		if len(data) == 0 || len(data) > format.MaxRevision {
			m.refuse(errors.New("a chunk of impossible size"))
			continue
		}
		h := sha256.Sum256(data)
		if r.chunks.Misses(h) && len(data) <= format.MaxChunk && r.takeRoom(h, len(data)) {
			if r.storeChunk(h, data); r.seals.InSeal(h) {
				r.sealsChanged()
			}
			if !r.tx.Has(txn.Checkpoints) && r.inSnapshot(h) {
				r.tx.Mark(txn.Checkpoints)
			}
			stored = true
		}
	}
	if stored {
		r.chunks.DropCompleted()
		m.Progress = true
		r.tx.Mark(txn.Upkeep | txn.Records)
		r.advanced()
	}
}

// PutChunk stores a chunk for an edit that is about to be saved.
func (r *Replica) PutChunk(data []byte) format.Hash {
	h := sha256.Sum256(data)
	r.chunks.Stage(h)
	if !r.chunks.Has(h) {
		r.storeChunk(h, data)
	}
	return h
}

// Chunk returns a stored chunk.
func (r *Replica) Chunk(h format.Hash) ([]byte, error) {
	if !r.chunks.Stores(h) {
		return nil, fmt.Errorf("%w: part of the attachment has not reached this device yet", ErrNotFound)
	}
	data := r.chunkIfSound(h)
	return data, cmp.Or(r.tx.Err(), r.chunks.RotIn(h))
}

// Abandon erases chunks that were stored for an edit which was then not saved.
func (r *Replica) Abandon(chunks []format.Hash) {
	for _, h := range chunks {
		r.chunks.Unstage(h)
	}
	r.dropUnnamed(slices.Values(chunks))
}

// Strays lists the stored chunks that nothing names, such as a kill leaves part-way through an attachment.
func (r *Replica) Strays() []format.Hash { return r.unnamed(r.chunks.Known()) }

// dropChunks erases the chunks that nothing names any more.
func (r *Replica) dropChunks() {
	r.dropUnnamed(r.chunks.Known())
	if r.chunks.HasRot() {
		r.dropUnnamed(slices.Values(r.chunks.Rotted()))
		r.takeStock()
	}
	r.chunks.DropSpares()
}

func (r *Replica) dropUnnamed(among iter.Seq[format.Hash]) {
	for _, h := range r.unnamed(among) {
		r.chunks.Delete(h)
	}
}

// unnamed returns those of some stored chunks that nothing needs any more.
func (r *Replica) unnamed(among iter.Seq[format.Hash]) []format.Hash {
	inAttic := map[format.Hash]bool{}
	for _, e := range r.attic {
		for _, h := range e.Attachments {
			inAttic[h] = true
		}
	}
	return slices.DeleteFunc(r.unused(among), func(h format.Hash) bool { return inAttic[h] })
}

// unused returns those of some stored chunks that nothing but the attic may need.
func (r *Replica) unused(among iter.Seq[format.Hash]) []format.Hash {
	if r.lacksIndex() {
		return nil // It may name any of them.
	}
	named := map[format.Hash]bool{}
	name := func(chunks []format.Hash) {
		for _, h := range chunks {
			named[h] = true
		}
	}
	for _, k := range r.checkpoints {
		name(k.neededChunks())
		name(k.indexed)
	}
	for _, n := range r.local.Graph.Log() {
		if n.Kind != format.Checkpoint {
			name(n.Chunks)
		}
	}
	for _, o := range r.carriedEdits {
		name(o.Chunks)
	}
	return r.chunks.Unused(among, named)
}

// A peer asks for one of its holes, or for an edition of the server list, as it would for a chunk.
// So the next three methods also take the hash of a stored edit or checkpoint, or the ID of the edition in use.

// HoldsChunk reports whether this device can give a peer something that it wants.
func (r *Replica) HoldsChunk(h format.Hash) bool { return r.chunks.Size(h) > 0 || r.givesWhole(h) }

// ChunkSize returns the length of ChunkData, or 0.
func (r *Replica) ChunkSize(h format.Hash) int {
	if r.givesWhole(h) {
		return len(r.ChunkData(h))
	}
	return r.chunks.Size(h)
}

// ChunkData returns what a peer wants, which this device must hold, or nil if that turns out to have rotted.
func (r *Replica) ChunkData(h format.Hash) []byte {
	switch k := r.checkpoint(h); {
	case r.packedEdition(h) != nil:
		return r.packedEdition(h)
	case !r.givesWhole(h):
		return r.chunkIfSound(h)
	case k != nil:
		return format.Encode(&k.Raw)
	}
	return format.Encode(r.trust.Signed(r.local.Graph.Get(h)))
}

func (r *Replica) givesWhole(h format.Hash) bool {
	n := r.local.Graph.Get(h)
	return n != nil && !n.Kind.IsAct() || r.checkpoint(h) != nil || r.packedEdition(h) != nil
}
