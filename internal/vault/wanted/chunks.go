package wanted

import (
	"crypto/sha256"
	"iter"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// Chunks is what one device wants of chunks, and the room that it has for them.
type Chunks struct {
	*shared

	room            *int64        // what this transaction has left for attachments; nil until measured
	revived         []format.Hash // the answer of RevivedAttachments
	awaitedEditions []format.Hash // the missing chunks that are server lists
}

// AwaitedEditions lists the missing chunks that are server lists.
func (st *Chunks) AwaitedEditions() []format.Hash { return st.awaitedEditions }

// Revived lists the attachments that a checkpoint left out, and that are needed after all.
func (st *Chunks) Revived() []format.Hash { return st.revived }

// TakeStock works out afresh which chunks are missing: first the snapshots that records wait for,
// and last those of history that this device holds anyway.
func (st *Chunks) TakeStock() {
	st.chunks.ForgetMissing()
	st.chunks.Await(slices.DeleteFunc(st.chunks.Rotted(), func(h format.Hash) bool { return !st.chunks.Has(h) }))
	applies := st.checkpoints.Applier()
	for _, k := range st.checkpoints.All() {
		if k.Spine == nil && !k.Shed && k.Verdict != checkpoint.Refuted {
			st.chunks.Await(k.EssentialChunks())
		}
	}
	var spare []format.Hash
	// The newest makes the others needless, and peers may have shed those.
	for _, k := range slices.Backward(st.checkpoints.All()) {
		switch {
		case k.Spine == nil || k.Shed || k.Verdict == checkpoint.Refuted || st.chunks.HasAll(k.SnapshotChunks()):
		case st.basis.Applies(k, applies) && (!st.checkpoints.SupersededBy(st.checkpoints.Active(), k) || st.checkpoints.WouldMakeUp(k)):
			if st.checkpoints.Holes().Digest == nil {
				spare = append(spare, k.SnapshotChunks()...)
			} else {
				st.chunks.Await(k.SnapshotChunks())
			}
		}
	}
	st.chunks.Await(st.checkpoints.Holes().Wanted)
	st.awaitedEditions = st.editions.Wanted()
	st.chunks.Await(st.awaitedEditions)
	for _, n := range st.local.Graph.Log() {
		st.chunks.Expect(n)
	}
	for _, k := range st.checkpoints.All() {
		if st.checkpoints.StandsIn(k) {
			st.chunks.Await(k.Attachments())
		}
	}
	for _, o := range st.carried.Orphans() {
		st.chunks.Await(o.Chunks)
	}
	st.revived = st.checkpoints.RevivedAttachments()
	st.chunks.Await(st.revived)
	st.chunks.Await(st.chunks.Rotted())
	st.chunks.Defer(spare)
	st.spareEssentials()
}

// spareEssentials stores twice what stands for many edits, in a base or a seal, as far as there is room.
func (st *Chunks) spareEssentials() {
	if st.local.Backup {
		return
	}
	var essential []format.Hash
	for _, k := range st.checkpoints.Bases() {
		essential = append(essential, k.EssentialChunks()...)
	}
	for _, n := range trust.SealsAmong(st.local.Graph.Log()) {
		essential = append(essential, st.seals.ChunksOf(n).Essential...)
	}
	const mostAtOnce = 256 // of the largest, since they wait in memory. The rest follow later commits.
	for _, h := range essential {
		size := int64(max(st.chunks.Size(h), kv.ApartSize))
		if st.chunks.LacksSpare(h) && (size < format.ChunkSize || len(st.chunks.Mended()) < mostAtOnce) && st.roomLeft() >= size {
			st.room = new(st.roomLeft() - size)
			st.chunks.Spare(h)
		}
	}
}

func (st *Chunks) lacksBaseChunks() bool {
	incomplete := func(k *checkpoint.Checkpoint) bool {
		return st.checkpoints.StandsIn(k) && !st.chunks.HasAll(k.Attachments())
	}
	return len(st.chunks.Missing()) > 0 && (st.checkpoints.LacksIndex() || !st.chunks.HasAll(st.revived) || slices.ContainsFunc(st.checkpoints.All(), incomplete))
}

// Gap returns the lowest sequence number of an author's with a chunk missing, or 0.
func (st *Chunks) Gap(author format.DeviceID) uint64 {
	seq := st.chunks.Gap(author)
	if seq == 0 && st.lacksBaseChunks() {
		return peers.BaseGap
	}
	return seq
}

// ChunksToCome counts the missing chunks, but for snapshots of history that this device holds anyway,
// attachments that it no longer needs, and holes for which it needs only a snapshot's key.
func (st *Chunks) ChunksToCome() int { return st.toComeWithout(nil) }

func (st *Chunks) toComeWithout(givenUp []format.Hash) int {
	spare := st.checkpoints.ForgottenChunks()
	maps.Copy(spare, st.needlessSnapshots())
	for _, h := range st.rottedInAttic() {
		spare[h] = true
	}
	for _, h := range givenUp {
		if st.chunks.Misses(h) {
			spare[h] = true
		}
	}
	if st.access.AwaitsKeyOfBase() {
		for _, h := range st.checkpoints.Holes().Wanted {
			if st.chunks.Misses(h) {
				spare[h] = true
			}
		}
	}
	return len(st.chunks.Missing()) - len(spare) - len(st.awaitedEditions)
}

// PutChunk stores a chunk for an edit that is about to be saved.
func (st *Chunks) PutChunk(data []byte) format.Hash {
	h := sha256.Sum256(data)
	st.chunks.Stage(h)
	if !st.chunks.Has(h) {
		st.checkpoints.StoreChunk(h, data)
	}
	return h
}

// Abandon erases chunks that were stored for an edit which was then not saved.
func (st *Chunks) Abandon(chunks []format.Hash) {
	for _, h := range chunks {
		st.chunks.Unstage(h)
	}
	st.dropUnnamed(slices.Values(chunks))
}

// Strays lists the stored chunks that nothing names, such as a kill leaves part-way through an attachment.
func (st *Chunks) Strays() []format.Hash { return st.unnamed(st.chunks.Known()) }

// DropChunks erases the chunks that nothing names any more.
func (st *Chunks) DropChunks() {
	st.dropUnnamed(st.chunks.Known())
	if st.chunks.HasRot() {
		st.dropUnnamed(slices.Values(st.chunks.Rotted()))
		st.TakeStock()
	}
	st.chunks.DropSpares()
}

func (st *Chunks) dropUnnamed(among iter.Seq[format.Hash]) {
	for _, h := range st.unnamed(among) {
		st.chunks.Delete(h)
	}
}

// unnamed returns those of some stored chunks that nothing needs any more.
func (st *Chunks) unnamed(among iter.Seq[format.Hash]) []format.Hash {
	inAttic := map[format.Hash]bool{}
	for _, e := range st.attic.Files() {
		for _, h := range e.Attachments {
			inAttic[h] = true
		}
	}
	return slices.DeleteFunc(st.unused(among), func(h format.Hash) bool { return inAttic[h] })
}

// unused returns those of some stored chunks that nothing but the attic may need.
func (st *Chunks) unused(among iter.Seq[format.Hash]) []format.Hash {
	if st.checkpoints.LacksIndex() {
		return nil // It may name any of them.
	}
	named := map[format.Hash]bool{}
	name := func(chunks []format.Hash) {
		for _, h := range chunks {
			named[h] = true
		}
	}
	for _, k := range st.checkpoints.All() {
		name(k.NeededChunks())
		name(k.Indexed)
	}
	for _, n := range st.local.Graph.Log() {
		if n.Kind != format.Checkpoint {
			name(n.Chunks)
		}
	}
	for _, o := range st.carried.Entries() {
		name(o.Chunks)
	}
	return st.chunks.Unused(among, named)
}

// A peer asks for one of its holes, or for an edition of the server list, as it would for a chunk.
// So the next three methods also take the hash of a stored edit or checkpoint, or the ID of the edition in use.

// HoldsChunk reports whether this device can give a peer something that it wants.
func (st *Chunks) HoldsChunk(h format.Hash) bool { return st.chunks.Size(h) > 0 || st.givesWhole(h) }

// Attached lists the chunks of the attachments that have not been erased, whether or not they have come. It may repeat one.
func (st *Chunks) Attached() (all []format.Hash) {
	for _, n := range st.local.Graph.Log() {
		if n.Kind == format.Edit {
			all = append(all, n.Chunks...)
		}
	}
	for _, k := range st.checkpoints.All() {
		all = append(all, k.Attachments()...)
	}
	for _, o := range st.carried.Orphans() {
		all = append(all, o.Chunks...)
	}
	return all
}

// givesWhole reports whether a hash that a peer asks for is of a revision or an edition, and not of a chunk.
func (st *Chunks) givesWhole(h format.Hash) bool {
	n := st.local.Graph.Get(h)
	return n != nil && !n.Kind.IsAct() || st.checkpoints.Get(h) != nil || st.editions.Packed(h) != nil
}

// rottedInAttic lists the rotted chunks that only purged records need.
func (st *Chunks) rottedInAttic() []format.Hash {
	if !st.chunks.HasRot() {
		return nil
	}
	return st.unused(slices.Values(st.chunks.Rotted()))
}

// RottedInFiles lists the rotted chunks that the records can be merged without.
func (st *Chunks) RottedInFiles() []format.Hash {
	return append(slices.DeleteFunc(st.chunks.Rotted(), st.chunks.Has), st.rottedInAttic()...)
}
