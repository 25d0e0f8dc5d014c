package local

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// Once history is erased, all of it rests on a few chunks: those of a base's snapshot and spine, or of a seal.
// There may be no peer to fetch them from, and a start may need them. So each is stored twice, and either copy mends the other.

// sparePrefix and a hash make a key in the Chunks table, the only one whose damage does not keep the store from opening.
const sparePrefix = "spare "

// A spare that shared a page with its chunk would be lost with it. So a small one is padded to kv.ApartSize. It then ends in
// the chunk's length and its own key, by which a salvage knows it.
const spareTrailer = 4 + len(sparePrefix) + len(format.Hash{})

func padded(h format.Hash, chunk []byte) []byte {
	if len(chunk) >= kv.ApartSize {
		return chunk
	}
	padding := make([]byte, max(kv.ApartSize-len(chunk)-spareTrailer, 0))
	return slices.Concat(chunk, binary.BigEndian.AppendUint32(padding, uint32(len(chunk))), spareKey(h))
}

// ChunkInEntry returns the chunk that an entry of the Chunks table has, or nil if that is not what its key names.
func ChunkInEntry(key, value []byte) []byte {
	if end := len(value) - spareTrailer; end >= 0 && bytes.Equal(value[end+4:], key) {
		value = value[:min(binary.BigEndian.Uint32(value[end:]), uint32(end))]
	}
	if name := sha256.Sum256(value); !bytes.HasSuffix(key, name[:]) {
		return nil
	}
	return slices.Clip(value)
}

// ChunkFromSpare returns a chunk's second copy in a store, or nil.
func ChunkFromSpare(d kv.Disk, h format.Hash) []byte {
	value, _ := d.Get(kv.Chunks, spareKey(h)) // It counts as lost.
	return ChunkInEntry(spareKey(h), value)
}

// spares tracks the second copies.
type spares struct {
	stored map[format.Hash]bool
	// unsaved has the chunks of which a copy is missing or damaged. It waits for a commit, since a read must not write.
	unsaved map[format.Hash][]byte
	damaged bool // one of those is worth a commit of its own
}

func spareKey(h format.Hash) []byte { return append([]byte(sparePrefix), h[:]...) }

// SpareKeys lists the second copies' keys in the Chunks table.
func (s *ChunkSet) SpareKeys() (keys [][]byte) {
	for h := range s.spares.stored {
		keys = append(keys, spareKey(h))
	}
	return keys
}

func (c *spares) note(h format.Hash) {
	if c.stored == nil {
		c.stored = map[format.Hash]bool{}
	}
	c.stored[h] = true
}

func (c *spares) owe(h format.Hash, data []byte) {
	if c.unsaved == nil {
		c.unsaved = map[format.Hash][]byte{}
	}
	c.unsaved[h], c.damaged = bytes.Clone(data), c.damaged || c.stored[h] // The reader may decrypt its own in place.
}

// withSpare takes the outcome of reading a chunk, and makes up for damage to either copy of it.
func (s *ChunkSet) withSpare(h format.Hash, data []byte, err error) ([]byte, error) {
	if !s.spares.stored[h] {
		return data, err
	}
	stored, _ := s.tx.Copy(kv.Chunks, spareKey(h)) // It counts as rotted.
	spare := ChunkInEntry(spareKey(h), stored)
	switch sound := spare != nil; {
	case sound && err != nil:
		s.spares.owe(h, spare)
		return spare, nil
	case err == nil && (!sound || len(stored) < kv.ApartSize): // Release 0.6.0 did not pad it.
		s.spares.owe(h, data)
	}
	return data, err
}

// LacksSpare reports whether a chunk is stored only once.
func (s *ChunkSet) LacksSpare(h format.Hash) bool {
	return s.sizes[h] > 0 && !s.spares.stored[h] && s.spares.unsaved[h] == nil
}

// Spare makes sure of a second copy of a chunk.
func (s *ChunkSet) Spare(h format.Hash) {
	if !s.LacksSpare(h) {
		return
	}
	if data, err := s.Read(h); err == nil {
		s.spares.owe(h, data)
	}
}

// OrSpare takes the outcome of a read that did not check the chunk's hash, and makes up for a failure if it can.
func (s *ChunkSet) OrSpare(h format.Hash, data []byte, err error) ([]byte, error) {
	if err == nil {
		return data, nil
	}
	return s.withSpare(h, nil, err)
}

// Mended returns the sound bytes of the chunks of which a copy has yet to be stored.
func (s *ChunkSet) Mended() map[format.Hash][]byte { return s.spares.unsaved }

// MustSaveSpares reports whether a copy is damaged, which is worth a commit of its own.
func (s *ChunkSet) MustSaveSpares() bool { return s.spares.damaged }

// SaveSpares adds to a commit that writes anyway. The need to read a block at each start comes with such a commit.
func (s *ChunkSet) SaveSpares() {
	for _, h := range slices.SortedFunc(maps.Keys(s.spares.unsaved), format.Hash.Compare) {
		if data := s.spares.unsaved[h]; s.sizes[h] > 0 {
			if s.spares.stored[h] {
				s.tx.Put(kv.Chunks, h[:], data)
			}
			s.tx.Put(kv.Chunks, spareKey(h), padded(h, data))
			s.spares.note(h)
		}
	}
	s.spares.unsaved, s.spares.damaged = nil, false
}

// DropSpares erases the copies of chunks that are gone.
func (s *ChunkSet) DropSpares() {
	for _, h := range slices.SortedFunc(maps.Keys(s.spares.stored), format.Hash.Compare) {
		if !s.Has(h) {
			s.tx.Put(kv.Chunks, spareKey(h), nil)
			delete(s.spares.stored, h)
		}
	}
}
