package compaction

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// Devices that add attachments while apart can together have more than a checkpoint's header can name. The checkpoint
// then lists them in an index: some chunks of plain hashes, at the start of its snapshot's.
//
// The index is announced among the snapshot's keys, by an ID that no key has.

func fitsCheckpoint(h *format.Header) bool {
	return len(h.Chunks) <= format.MaxChunksPerCheckpoint && len(format.Encode(h)) <= format.MaxRevision-letters.PartOverhead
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
	for some := range slices.Chunk(h.Chunks[essential:], checkpoint.PerIndexChunk) {
		var data []byte
		for _, attachment := range some {
			data = append(data, attachment[:]...)
		}
		id := sha256.Sum256(data)
		index, made[id] = append(index, id), data
	}
	h.Chunks, h.Op.Snapshot = slices.Concat(index, h.Chunks[:essential]), h.Op.Snapshot+len(index)
	h.Op.Keys = append(h.Op.Keys, format.KeyID(binary.BigEndian.AppendUint16([]byte(checkpoint.IndexLabel), uint16(len(index)))))
	return fitsCheckpoint(h)
}

// ErrFull is why a vault takes no more saves.
var ErrFull = fmt.Errorf("%w save: a vault holds at most about 2 GiB of values, with the old ones; purge the history of a record that has often changed", records.ErrInvalid)

// IsNearlyTooLarge reports whether the last snapshot took half of the chunks that a checkpoint can name. The rest is left for
// what devices add until the next one, and while apart. Without a checkpoint nothing is erased.
func (sw *Writer) IsNearlyTooLarge() bool {
	most := min(format.MaxChunksPerCheckpoint, sw.local.MaxListed) / 2
	return slices.ContainsFunc(sw.checkpoints.Active(), func(k *checkpoint.Checkpoint) bool { return len(k.Pieces()) > most })
}

// tooLarge is stored, so that a locked device can say why it erases nothing.
type tooLarge struct {
	// Purge is the state's at the last try. A later purge may have made room.
	Purge uint64 `cbor:"1,keyasint"`
	// Since is the time of day of the first try.
	Since int64 `cbor:"2,keyasint"`
}

func (sw *Writer) noteTooLarge() {
	if was := sw.state.TooLarge; was.Purge != sw.local.Purge {
		sw.state.TooLarge = tooLarge{sw.local.Purge, cmp.Or(was.Since, sw.local.Wall)}
		sw.tx.Mark(txn.State | txn.Status)
	}
}

// TooLargeSince returns since when a purge has waited for a checkpoint that does not fit, or 0.
func (sw *Writer) TooLargeSince() int64 {
	if sw.state.TooLarge.Purge != sw.local.Purge || !sw.trust.Self().Paired() {
		return 0
	}
	return sw.state.TooLarge.Since
}
