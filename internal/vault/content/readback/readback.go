// Package readback reads stored chunks back, for the owner or a peer. One that has rotted is noted as missing, so that it is
// fetched or made again, and is never passed on.
package readback

import (
	"cmp"
	"fmt"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/compaction/checkpoint"
	"keystead.example/keystead/internal/vault/content/chunks"
	"keystead.example/keystead/internal/vault/content/stock"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/servers/editions"
	"keystead.example/keystead/internal/vault/txn"
)

// Reader reads one device's chunks.
type Reader struct {
	local       *local.Store
	trust       *trust.Acts
	checkpoints *checkpoint.Set
	editions    *editions.Lists
	stock       *stock.Stock
	advanced    func()
	chunks      *chunks.Set
	tx          *txn.Tx

	state *StoredPatrol
}

// New returns a replica's Reader. advanced says that what the device holds has changed.
func New(
	state *StoredPatrol, local *local.Store, trust *trust.Acts, checkpoints *checkpoint.Set, editions *editions.Lists, stock *stock.Stock,
	advanced func(),
) *Reader {
	return &Reader{
		local: local, trust: trust, checkpoints: checkpoints, editions: editions, stock: stock, advanced: advanced, chunks: local.Chunks,
		tx: local.Tx, state: state,
	}
}

// Chunk returns a stored chunk.
func (rd *Reader) Chunk(h format.Hash) ([]byte, error) {
	if !rd.chunks.Stores(h) {
		return nil, fmt.Errorf("%w: part of the attachment has not reached this device yet", records.ErrNotFound)
	}
	data := rd.ChunkIfSound(h)
	return data, cmp.Or(rd.tx.Err(), rd.chunks.RotIn(h))
}

// ChunkSize returns the length of ChunkData, or 0.
func (rd *Reader) ChunkSize(h format.Hash) int {
	if rd.stock.GivesWhole(h) {
		return len(rd.ChunkData(h))
	}
	return rd.chunks.Size(h)
}

// ChunkData returns what a peer wants, which this device must hold, or nil if that turns out to have rotted.
func (rd *Reader) ChunkData(h format.Hash) []byte {
	switch k := rd.checkpoints.Get(h); {
	case rd.editions.Packed(h) != nil:
		return rd.editions.Packed(h)
	case !rd.stock.GivesWhole(h):
		return rd.ChunkIfSound(h)
	case k != nil:
		return format.Encode(&k.Raw)
	}
	return format.Encode(rd.trust.Signed(rd.local.Graph.Get(h)))
}

// EncloseChunk puts ChunkData in a letter, unless it has rotted.
func (rd *Reader) EncloseChunk(letter *format.Letter, h format.Hash) *format.Letter {
	if data := rd.ChunkData(h); data != nil {
		letter.Chunks = append(letter.Chunks, data)
	}
	return letter
}
