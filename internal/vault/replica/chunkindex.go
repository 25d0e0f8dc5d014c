package replica

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/txn"
)

// Devices that add attachments while apart can together have more than a checkpoint's header can name. The checkpoint
// then lists them in an index: some chunks of plain hashes, at the start of its snapshot's.
//
// The index is announced among the snapshot's keys, by an ID that no key has.

const (
	// indexLabel and then the number of chunks make up that ID.
	indexLabel = "chunk index 1:"
	// maxIndexChunks has room for more than each of the most devices may add.
	maxIndexChunks = 64
	perIndexChunk  = format.ChunkSize / len(format.Hash{})
)

// indexSize returns the number of chunks that an ID announces, or 0 if it may be a key's.
func indexSize(id format.KeyID) int {
	count, ok := bytes.CutPrefix(id[:], []byte(indexLabel))
	if !ok || binary.BigEndian.Uint16(count) > maxIndexChunks {
		return 0
	}
	return int(binary.BigEndian.Uint16(count))
}

func (k *checkpoint) indexChunks() []format.Hash {
	for _, id := range k.Op.Keys {
		if size := indexSize(id); size > 0 {
			return k.Chunks[:min(size, k.Op.Snapshot-k.Op.Summary)]
		}
	}
	return nil
}

// contentKeys returns the keys that open the snapshot.
func (k *checkpoint) contentKeys() []format.KeyID {
	return slices.DeleteFunc(slices.Clone(k.Op.Keys), func(id format.KeyID) bool { return indexSize(id) > 0 })
}

// readIndex must precede any use of a checkpoint, and follow the arrival of its chunks.
func (r *Replica) readIndex(k *checkpoint) {
	index := k.indexChunks()
	if k.indexed != nil || !r.chunks.CanRead(index) {
		return
	}
	for _, h := range index {
		for data := r.local.ReadChunk(h); len(data) >= len(h); data = data[len(h):] {
			k.indexed = append(k.indexed, format.Hash(data))
		}
	}
	slices.SortFunc(k.indexed, format.Hash.Compare)
}

// lacksIndex reports whether rot hides which attachments a checkpoint names.
func (r *Replica) lacksIndex() bool {
	unread := func(k *checkpoint) bool { return k.indexed == nil && r.chunks.AnyRotted(k.indexChunks()) }
	return slices.ContainsFunc(r.checkpoints, unread)
}

func fitsCheckpoint(h *format.Header) bool {
	return len(h.Chunks) <= format.MaxChunksPerCheckpoint && len(format.Encode(h)) <= format.MaxRevision-PartOverhead
}

// makeFit moves a draft's attachments to an index if it is too large, adds that to made, and reports whether it fits.
func makeFit(h *format.Header, made map[format.Hash][]byte, maxListed int) bool {
	essential := h.Op.Snapshot + h.Op.Spine
	if len(h.Chunks[essential:]) > maxListed {
		return false
	}
	if fitsCheckpoint(h) {
		return true
	}
	var index []format.Hash
	for some := range slices.Chunk(h.Chunks[essential:], perIndexChunk) {
		var data []byte
		for _, attachment := range some {
			data = append(data, attachment[:]...)
		}
		id := sha256.Sum256(data)
		index, made[id] = append(index, id), data
	}
	h.Chunks, h.Op.Snapshot = slices.Concat(index, h.Chunks[:essential]), h.Op.Snapshot+len(index)
	h.Op.Keys = append(h.Op.Keys, format.KeyID(binary.BigEndian.AppendUint16([]byte(indexLabel), uint16(len(index)))))
	return fitsCheckpoint(h)
}

// tooLarge is stored, so that a locked device can say why it erases nothing.
type tooLarge struct {
	// Purge is the state's at the last try. A later purge may have made room.
	Purge uint64 `cbor:"1,keyasint"`
	// Since is the time of day of the first try.
	Since int64 `cbor:"2,keyasint"`
}

func (r *Replica) noteTooLarge() {
	if was := r.state.TooLarge; was.Purge != r.state.Purge {
		r.state.TooLarge = tooLarge{r.state.Purge, cmp.Or(was.Since, r.local.Wall)}
		r.tx.Mark(txn.State | txn.Status)
	}
}

// TooLargeSince returns since when a purge has waited for a checkpoint that does not fit, or 0.
func (r *Replica) TooLargeSince() int64 {
	if r.state.TooLarge.Purge != r.state.Purge || !r.trust.Self().Paired() {
		return 0
	}
	return r.state.TooLarge.Since
}
