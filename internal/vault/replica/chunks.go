package replica

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/chunks"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// Chunks returns what the device holds and lacks of attachments and snapshots.
func (r *Replica) Chunks() chunks.View { return r.chunks }

// LoadPartials reads the items that were part-way when the device stopped. Call it once.
func (r *Replica) LoadPartials() *chunks.Partials { return chunks.LoadPartials(r.tx) }

// takeStock works out afresh which chunks are missing: first the snapshots that records wait for,
// and last those of history that this device holds anyway.
func (r *Replica) takeStock() {
	r.chunks.ForgetMissing()
	r.chunks.Await(slices.DeleteFunc(r.chunks.Rotted(), func(h format.Hash) bool { return !r.chunks.Has(h) }))
	applies := r.checkpoints.Applier()
	for _, k := range r.checkpoints.All() {
		if k.Spine == nil && !k.Shed && k.Verdict != checkpoint.Refuted {
			r.chunks.Await(k.EssentialChunks())
		}
	}
	var spare []format.Hash
	// The newest makes the others needless, and peers may have shed those.
	for _, k := range slices.Backward(r.checkpoints.All()) {
		switch {
		case k.Spine == nil || k.Shed || k.Verdict == checkpoint.Refuted || r.chunks.HasAll(k.SnapshotChunks()):
		case r.checkpointApplies(k, applies) && (!r.checkpoints.SupersededBy(r.checkpoints.Active(), k) || r.checkpoints.WouldMakeUp(k)):
			if r.checkpoints.Holes().Digest == nil {
				spare = append(spare, k.SnapshotChunks()...)
			} else {
				r.chunks.Await(k.SnapshotChunks())
			}
		}
	}
	r.chunks.Await(r.checkpoints.Holes().Wanted)
	r.awaitedEditions = r.editions.Wanted()
	r.chunks.Await(r.awaitedEditions)
	for _, n := range r.local.Graph.Log() {
		r.chunks.Expect(n)
	}
	for _, k := range r.checkpoints.All() {
		if r.checkpoints.StandsIn(k) {
			r.chunks.Await(k.Attachments())
		}
	}
	r.revived = r.checkpoints.RevivedAttachments()
	r.chunks.Await(r.revived)
	r.chunks.Await(r.chunks.Rotted())
	r.chunks.Defer(spare)
}

func (r *Replica) lacksBaseChunks() bool {
	incomplete := func(k *checkpoint.Checkpoint) bool {
		return r.checkpoints.StandsIn(k) && !r.chunks.HasAll(k.Attachments())
	}
	return len(r.chunks.Missing()) > 0 && (r.checkpoints.LacksIndex() || !r.chunks.HasAll(r.revived) || slices.ContainsFunc(r.checkpoints.All(), incomplete))
}

// gap returns the lowest sequence number of an author's with a chunk missing, or 0.
func (r *Replica) gap(author format.DeviceID) uint64 {
	seq := r.chunks.Gap(author)
	if seq == 0 && r.lacksBaseChunks() {
		return peers.BaseGap
	}
	return seq
}

// chunksToCome counts the missing chunks, but for snapshots of history that this device holds anyway,
// attachments that it no longer needs, and holes for which it needs only a snapshot's key.
func (r *Replica) chunksToCome() int {
	spare := r.checkpoints.ForgottenChunks()
	for _, k := range r.checkpoints.All() {
		for _, h := range k.SnapshotChunks() {
			needed := r.chunks.IsRotted(h) && r.RestsOnRot()
			if r.chunks.Misses(h) && k.Spine != nil && r.checkpoints.Holes().Digest == nil && !needed {
				spare[h] = true
			}
		}
	}
	for _, h := range r.RottedInAttic() {
		spare[h] = true
	}
	if r.awaitsKeyOfBase() {
		for _, h := range r.checkpoints.Holes().Wanted {
			if r.chunks.Misses(h) {
				spare[h] = true
			}
		}
	}
	return len(r.chunks.Missing()) - len(spare) - len(r.awaitedEditions)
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
			if r.checkpoints.StoreChunk(h, data); r.seals.InSeal(h) {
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
		r.checkpoints.StoreChunk(h, data)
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
	for _, e := range r.attic.Files() {
		for _, h := range e.Attachments {
			inAttic[h] = true
		}
	}
	return slices.DeleteFunc(r.unused(among), func(h format.Hash) bool { return inAttic[h] })
}

// unused returns those of some stored chunks that nothing but the attic may need.
func (r *Replica) unused(among iter.Seq[format.Hash]) []format.Hash {
	if r.checkpoints.LacksIndex() {
		return nil // It may name any of them.
	}
	named := map[format.Hash]bool{}
	name := func(chunks []format.Hash) {
		for _, h := range chunks {
			named[h] = true
		}
	}
	for _, k := range r.checkpoints.All() {
		name(k.NeededChunks())
		name(k.Indexed)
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
	switch k := r.checkpoints.Get(h); {
	case r.editions.Packed(h) != nil:
		return r.editions.Packed(h)
	case !r.givesWhole(h):
		return r.chunkIfSound(h)
	case k != nil:
		return format.Encode(&k.Raw)
	}
	return format.Encode(r.trust.Signed(r.local.Graph.Get(h)))
}

func (r *Replica) givesWhole(h format.Hash) bool {
	n := r.local.Graph.Get(h)
	return n != nil && !n.Kind.IsAct() || r.checkpoints.Get(h) != nil || r.editions.Packed(h) != nil
}
