package wanted

import (
	"cmp"
	"fmt"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// Readback reads one device's chunks.
type Readback struct {
	*shared
	advanced func()

	state *StoredPatrol
}

// Chunk returns a stored chunk.
func (rd *Readback) Chunk(h format.Hash) ([]byte, error) {
	if !rd.chunks.Stores(h) {
		return nil, fmt.Errorf("%w: part of the attachment has not reached this device yet", records.ErrNotFound)
	}
	data := rd.ChunkIfSound(h)
	return data, cmp.Or(rd.tx.Err(), rd.chunks.RotIn(h))
}

// ChunkSize returns the length of ChunkData, or 0.
func (rd *Readback) ChunkSize(h format.Hash) int {
	if rd.wanted.givesWhole(h) {
		return len(rd.ChunkData(h))
	}
	return rd.chunks.Size(h)
}

// ChunkData returns what a peer wants, which this device must hold, or nil if that turns out to have rotted.
func (rd *Readback) ChunkData(h format.Hash) []byte {
	switch k := rd.checkpoints.Get(h); {
	case rd.editions.Packed(h) != nil:
		return rd.editions.Packed(h)
	case !rd.wanted.givesWhole(h):
		return rd.ChunkIfSound(h)
	case k != nil:
		return format.Encode(&k.Raw)
	}
	return format.Encode(rd.trust.Signed(rd.local.Graph.Get(h)))
}

// EncloseChunk puts ChunkData in a letter, unless it has rotted.
func (rd *Readback) EncloseChunk(letter *format.Letter, h format.Hash) *format.Letter {
	if data := rd.ChunkData(h); data != nil {
		letter.Chunks = append(letter.Chunks, data)
	}
	return letter
}
