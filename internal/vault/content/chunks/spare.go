package chunks

import (
	"crypto/sha256"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// A start must read some blocks of the spines, as where two bases overlap or a chain has forked. Without those there is no
// history, and so no way to ask a peer for them. So each such block is stored twice, and either copy mends the other.
// Most vaults have none. Other blocks are fetched again like any chunk.

// sparePrefix and a hash make a key in the Chunks table, the only one whose damage does not keep the store from opening.
const sparePrefix = "spare "

// spares tracks the second copies.
type spares struct {
	stored map[format.Hash]bool
	// unsaved has the blocks of which a copy is missing or damaged. It waits for a commit, since a read must not write.
	unsaved map[format.Hash][]byte
	damaged bool // one of those is worth a commit of its own
}

func spareKey(h format.Hash) []byte { return append([]byte(sparePrefix), h[:]...) }

// SpareKeys lists the second copies' keys in the Chunks table.
func (s *Set) SpareKeys() (keys [][]byte) {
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
	c.unsaved[h], c.damaged = data, c.damaged || c.stored[h]
}

// withSpare takes the outcome of reading a chunk, and makes up for damage to either copy of it.
func (s *Set) withSpare(h format.Hash, data []byte, err error) ([]byte, error) {
	if !s.spares.stored[h] {
		return data, err
	}
	spare, spareErr := s.tx.Copy(kv.Chunks, spareKey(h))
	switch sound := spareErr == nil && sha256.Sum256(spare) == h; {
	case sound && err != nil:
		s.spares.owe(h, spare)
		return spare, nil
	case !sound && err == nil:
		s.spares.owe(h, data)
	}
	return data, err
}

// Spare makes sure of a second copy of a block that each start reads.
func (s *Set) Spare(h format.Hash) {
	if s.spares.stored[h] || s.spares.unsaved[h] != nil {
		return
	}
	if data, err := s.Read(h); err == nil {
		s.spares.owe(h, data)
	}
}

// MustSaveSpares reports whether a copy is damaged, which is worth a commit of its own.
func (s *Set) MustSaveSpares() bool { return s.spares.damaged }

// SaveSpares adds to a commit that writes anyway. The need to read a block at each start comes with such a commit.
func (s *Set) SaveSpares() {
	for _, h := range slices.SortedFunc(maps.Keys(s.spares.unsaved), format.Hash.Compare) {
		if data := s.spares.unsaved[h]; s.sizes[h] > 0 {
			if s.spares.stored[h] {
				s.tx.Put(kv.Chunks, h[:], data)
			}
			s.tx.Put(kv.Chunks, spareKey(h), data)
			s.spares.note(h)
		}
	}
	s.spares.unsaved, s.spares.damaged = nil, false
}

// DropSpares erases the copies of blocks that are gone.
func (s *Set) DropSpares() {
	for _, h := range slices.SortedFunc(maps.Keys(s.spares.stored), format.Hash.Compare) {
		if !s.Has(h) {
			s.tx.Put(kv.Chunks, spareKey(h), nil)
			delete(s.spares.stored, h)
		}
	}
}
