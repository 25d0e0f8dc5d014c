package replica

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// chunkSet tracks the chunks of attachments and snapshots.
type chunkSet struct {
	chunks          map[format.Hash]int  // sizes; zero for one that is missing
	staged          map[format.Hash]bool // stored for an edit that is not saved yet
	rotted          map[format.Hash]rot  // stored, and damaged (rot.go)
	spares          spares
	rotNews         bool            // peers have yet to be asked for them
	missing         []format.Hash   // in the order to ask for them
	awaitedEditions []format.Hash   // those of missing that are server lists
	incomplete      []*history.Node // edits with a chunk missing
	revived         []format.Hash   // the answer of revivedAttachments
	lastOutlook     outlook         // at the last Upkeep
}

func (r *Replica) hasChunk(h format.Hash) bool { return r.chunks[h] > 0 || r.rotted[h] == inRecords }

func (r *Replica) hasChunks(chunks []format.Hash) bool {
	return !slices.ContainsFunc(chunks, func(h format.Hash) bool { return !r.hasChunk(h) })
}

func (r *Replica) await(chunks []format.Hash) {
	for _, h := range chunks {
		if _, listed := r.chunks[h]; !listed {
			r.chunks[h] = 0
			r.missing = append(r.missing, h)
		}
	}
}

// expect notes the attachments that a new revision needs.
func (r *Replica) expect(n *history.Node) {
	if n.Kind != format.Checkpoint && !r.hasChunks(n.Chunks) {
		r.await(n.Chunks)
		r.incomplete = append(r.incomplete, n)
	}
}

// takeStock works out afresh which chunks are missing: snapshots first, since
// records wait for them.
func (r *Replica) takeStock() {
	for _, h := range r.missing {
		delete(r.chunks, h)
	}
	r.missing, r.incomplete = nil, nil
	r.await(slices.DeleteFunc(r.rottedChunks(), func(h format.Hash) bool { return !r.hasChunk(h) }))
	applies := r.applier()
	for _, k := range r.checkpoints {
		if k.Spine == nil && !k.Shed && k.Verdict != refuted {
			r.await(k.essentialChunks())
		}
	}
	// The newest makes the others needless, and peers may have shed those.
	for _, k := range slices.Backward(r.checkpoints) {
		switch {
		case k.Spine == nil || k.Shed || k.Verdict == refuted || r.hasChunks(k.snapshotChunks()):
		case r.checkpointApplies(k, applies) && (!r.supersededBy(r.active, k) || r.wouldMakeUp(k)):
			r.await(k.snapshotChunks())
		}
	}
	r.await(r.holes.wanted)
	r.awaitedEditions = r.wantedEditions()
	r.await(r.awaitedEditions)
	for _, n := range r.graph.Log() {
		r.expect(n)
	}
	for _, k := range r.checkpoints {
		if r.standsIn(k) {
			r.await(k.attachments())
		}
	}
	r.revived = r.revivedAttachments()
	r.await(r.revived)
	r.await(r.rottedChunks())
}

// standsIn reports whether a checkpoint may name attachments that no stored edit does.
func (r *Replica) standsIn(k *checkpoint) bool {
	return k.Base || slices.Contains(r.active, k) && r.unusableBases() != nil
}

// baseGap stands for a gap in erased history, where no sequence number is left to name.
const baseGap = format.MaxCount

func (r *Replica) lacksBaseChunks() bool {
	incomplete := func(k *checkpoint) bool { return r.standsIn(k) && !r.hasChunks(k.attachments()) }
	return len(r.missing) > 0 && (r.lacksIndex() || !r.hasChunks(r.revived) || slices.ContainsFunc(r.checkpoints, incomplete))
}

// gap returns the lowest sequence number of an author's with a chunk missing, or 0.
func (r *Replica) gap(author format.DeviceID) (seq uint64) {
	for _, n := range r.incomplete {
		if n.Author == author && (seq == 0 || n.Seq < seq) {
			seq = n.Seq
		}
	}
	if seq == 0 && r.lacksBaseChunks() {
		return baseGap
	}
	return seq
}

// awaited reports whether an edit's missing chunks can still be expected from its author.
func (r *Replica) awaited(n *history.Node) bool {
	p := r.peer(n.Author)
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
			needed := r.rotted[h] != sound && r.RestsOnRot()
			if r.missesChunk(h) && k.Spine != nil && r.holes.digest == nil && !needed {
				spare[h] = true
			}
		}
	}
	for _, h := range r.RottedInAttic() {
		spare[h] = true
	}
	if r.awaitsKeyOfBase() {
		for _, h := range r.holes.wanted {
			if r.missesChunk(h) {
				spare[h] = true
			}
		}
	}
	return len(r.missing) - len(spare) - len(r.awaitedEditions)
}

func (r *Replica) storeChunk(h format.Hash, data []byte) {
	if _, awaited := r.chunks[h]; awaited {
		r.missing = slices.DeleteFunc(r.missing, func(o format.Hash) bool { return o == h })
	}
	r.chunks[h] = len(data)
	r.repaired(h, data)
	r.noteWanted(h)
	r.tx.Put(kv.Chunks, h[:], data)
	r.tx.Trace().Chunks = append(r.tx.Trace().Chunks, h)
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
		if r.missesChunk(h) && len(data) <= format.MaxChunk && r.takeRoom(h, len(data)) {
			if r.storeChunk(h, data); r.inSeal(h) {
				r.sealsChanged()
			}
			if !r.tx.Has(txn.Checkpoints) && r.inSnapshot(h) {
				r.tx.Mark(txn.Checkpoints)
			}
			stored = true
		}
	}
	if stored {
		r.incomplete = slices.DeleteFunc(r.incomplete, func(n *history.Node) bool { return r.hasChunks(n.Chunks) })
		m.Progress = true
		r.tx.Mark(txn.Upkeep | txn.Records)
		r.advanced()
	}
}

// PutChunk stores a chunk for an edit that is about to be saved.
func (r *Replica) PutChunk(data []byte) format.Hash {
	h := sha256.Sum256(data)
	r.staged[h] = true
	if !r.hasChunk(h) {
		r.storeChunk(h, data)
	}
	return h
}

// Chunk returns a stored chunk.
func (r *Replica) Chunk(h format.Hash) ([]byte, error) {
	if r.rotted[h] == sound && !r.hasChunk(h) {
		return nil, fmt.Errorf("%w: part of the attachment has not reached this device yet", ErrNotFound)
	}
	data := r.chunkIfSound(h)
	return data, cmp.Or(r.tx.Err(), r.RotIn(h))
}

// Abandon erases chunks that were stored for an edit which was then not saved.
func (r *Replica) Abandon(chunks []format.Hash) {
	for _, h := range chunks {
		delete(r.staged, h)
	}
	r.dropUnnamed(slices.Values(chunks))
}

// Strays lists the stored chunks that nothing names, such as a kill leaves part-way through an attachment.
func (r *Replica) Strays() []format.Hash { return r.unnamed(maps.Keys(r.chunks)) }

// dropChunks erases the chunks that nothing names any more.
func (r *Replica) dropChunks() {
	r.dropUnnamed(maps.Keys(r.chunks))
	if len(r.rotted) > 0 {
		r.dropUnnamed(maps.Keys(r.rotted))
		r.takeStock()
	}
	r.dropSpares()
}

func (r *Replica) dropUnnamed(among iter.Seq[format.Hash]) {
	for _, h := range r.unnamed(among) {
		if r.missesChunk(h) {
			r.missing = slices.DeleteFunc(r.missing, func(o format.Hash) bool { return o == h })
		}
		delete(r.chunks, h)
		delete(r.rotted, h)
		r.tx.Put(kv.Chunks, h[:], nil)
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
	for _, n := range r.graph.Log() {
		if n.Kind != format.Checkpoint {
			name(n.Chunks)
		}
	}
	for _, o := range r.carriedEdits {
		name(o.Chunks)
	}
	var unused []format.Hash
	for h := range among {
		if (r.hasChunk(h) || r.rotted[h] != sound) && !named[h] && !r.staged[h] {
			unused = append(unused, h)
		}
	}
	slices.SortFunc(unused, format.Hash.Compare)
	return slices.Compact(unused)
}

// A peer asks for one of its holes, or for an edition of the server list, as it would for a chunk.
// So the next three methods also take the hash of a stored edit or checkpoint, or the ID of the edition in use.

// HoldsChunk reports whether this device can give a peer something that it wants.
func (r *Replica) HoldsChunk(h format.Hash) bool { return r.chunks[h] > 0 || r.givesWhole(h) }

// ChunkSize returns the length of ChunkData, or 0.
func (r *Replica) ChunkSize(h format.Hash) int {
	if r.givesWhole(h) {
		return len(r.ChunkData(h))
	}
	return r.chunks[h]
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
	return format.Encode(r.signed(r.graph.Get(h)))
}

func (r *Replica) givesWhole(h format.Hash) bool {
	n := r.graph.Get(h)
	return n != nil && !n.Kind.IsAct() || r.checkpoint(h) != nil || r.packedEdition(h) != nil
}
