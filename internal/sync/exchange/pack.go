package exchange

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// A slot has few parts, so where many small attachments or pieces of a snapshot would use them up, one part holds several:
//
//	length (4 bytes) | chunk | length (4 bytes) | chunk ...
//
// Its line in the offer names them briefly. Each is checked by its own hash.
const (
	packLength = 4
	// unpacked is how many chunks go singly all the same. They begin with those that were asked for by hash, which
	// is what a reader that knows no packs gets.
	unpacked = 2 * format.MaxWant
	// maxPacked bounds the chunks that a deposit has in packs, since its head names each.
	maxPacked = 4096
	packSize  = format.MaxChunk
)

func briefName(h format.Hash) uint64 { return binary.BigEndian.Uint64(h[:]) }

func (x *Exchange) newPack(chunks []format.Hash) *Parcel {
	p := &Parcel{Item: format.Item{ID: format.Sum("pack", format.Encode(chunks)), Kind: format.PackItem}, chunks: chunks}
	for _, h := range chunks {
		p.Size, p.Last = p.Size+uint32(packLength+x.replica.Readback.ChunkSize(h)), append(p.Last, briefName(h))
	}
	return p
}

// chunkParcels returns the parcels for those of some chunks that are held here. Up to most of them go in packs, of a limited size.
func (x *Exchange) chunkParcels(chunks []format.Hash, most, limit int) (parcels []*Parcel) {
	var pack []format.Hash
	seen, size := map[format.Hash]bool{}, 0
	for _, h := range chunks {
		if seen[h] || !x.replica.Wanted.HoldsChunk(h) {
			continue
		}
		seen[h] = true
		length := packLength + x.replica.Readback.ChunkSize(h)
		if len(seen) <= unpacked || length > limit/2 || most == 0 {
			parcels = append(parcels, x.newChunk(h))
			continue
		}
		if size+length > limit {
			parcels, pack, size = append(parcels, x.newPack(pack)), nil, 0
		}
		if pack, size, most = append(pack, h), size+length, most-1; most == 0 {
			parcels, pack = append(parcels, x.newPack(pack)), nil
		}
	}
	if pack != nil {
		parcels = append(parcels, x.newPack(pack))
	}
	return parcels
}

// encodePack returns nil if one of the chunks has been erased, or has rotted.
func (x *Exchange) encodePack(chunks []format.Hash) (data []byte) {
	for _, h := range chunks {
		if !x.replica.Wanted.HoldsChunk(h) {
			return nil
		}
		chunk := x.replica.Readback.ChunkData(h)
		if chunk == nil {
			return nil
		}
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(chunk))), chunk...)
	}
	return data
}

// unpack returns the chunks of a pack, or nil unless they are those that its line in the offer names.
func unpack(item format.Item, data []byte) (chunks [][]byte) {
	for _, name := range item.Last {
		if len(data) < packLength || uint64(binary.BigEndian.Uint32(data)) > uint64(len(data)-packLength) {
			return nil
		}
		end := packLength + int(binary.BigEndian.Uint32(data))
		if briefName(sha256.Sum256(data[packLength:end])) != name {
			return nil
		}
		chunks, data = append(chunks, slices.Clone(data[packLength:end])), data[end:]
	}
	return chunks
}

// TakeItem stores a chunk, or the chunks of a pack. It reports whether that brought what was offered, and if not,
// whether its source is to blame.
func (x *Exchange) TakeItem(item format.Item, data []byte) (taken, bad bool) {
	if item.Kind != format.PackItem {
		x.replica.TakeChunks(data)
		taken = x.replica.Wanted.HoldsChunk(item.ID)
		return taken, !taken && x.replica.Chunks.Misses(item.ID) && !x.replica.Wanted.WaitsForRoom()
	}
	chunks := unpack(item, data)
	return x.replica.TakeChunks(chunks...), chunks == nil
}
