package replica

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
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

// loadChunk notes an entry of the Chunks table.
func (r *Replica) loadChunk(key []byte, size int) {
	if len(key) == len(format.Hash{}) {
		r.chunks[format.Hash(key)] = size
	} else if name, ok := bytes.CutPrefix(key, []byte(sparePrefix)); ok && len(name) == len(format.Hash{}) {
		r.spares.note(format.Hash(name))
	}
}

// SpareKeys lists the second copies' keys in the Chunks table.
func (r *Replica) SpareKeys() (keys [][]byte) {
	for h := range r.spares.stored {
		keys = append(keys, spareKey(h))
	}
	return keys
}

func (s *spares) note(h format.Hash) {
	if s.stored == nil {
		s.stored = map[format.Hash]bool{}
	}
	s.stored[h] = true
}

func (s *spares) owe(h format.Hash, data []byte) {
	if s.unsaved == nil {
		s.unsaved = map[format.Hash][]byte{}
	}
	s.unsaved[h], s.damaged = data, s.damaged || s.stored[h]
}

// withSpare takes the outcome of reading a chunk, and makes up for damage to either copy of it.
func (r *Replica) withSpare(h format.Hash, data []byte, err error) ([]byte, error) {
	if !r.spares.stored[h] {
		return data, err
	}
	spare, spareErr := r.tx.Copy(kv.Chunks, spareKey(h))
	switch sound := spareErr == nil && sha256.Sum256(spare) == h; {
	case sound && err != nil:
		r.spares.owe(h, spare)
		return spare, nil
	case !sound && err == nil:
		r.spares.owe(h, data)
	}
	return data, err
}

// readBlock is readChunk for the history.
func (r *Replica) readBlock(h format.Hash) []byte {
	data, err := r.soundChunk(h)
	r.tx.Fail(err)
	return data
}

// spareNeeded follows work that each start repeats. Unless the graph is new, TakeNeeded must precede that work.
func (r *Replica) spareNeeded() {
	for h := range r.graph.TakeNeeded() {
		if r.spares.stored[h] || r.spares.unsaved[h] != nil {
			continue
		}
		if data, err := r.soundChunk(h); err == nil {
			r.spares.owe(h, data)
		}
	}
}

// addNode adds a revision to the history. One that branches off erased history is attached inside a block.
func (r *Replica) addNode(n *history.Node) error {
	r.graph.TakeNeeded()
	defer r.spareNeeded()
	return r.graph.Add(n)
}

// saveSpares adds to a commit that writes anyway. The need to read a block at each start comes with such a commit.
func (r *Replica) saveSpares() {
	for _, h := range slices.SortedFunc(maps.Keys(r.spares.unsaved), format.Hash.Compare) {
		if data := r.spares.unsaved[h]; r.chunks[h] > 0 {
			if r.spares.stored[h] {
				r.tx.Put(kv.Chunks, h[:], data)
			}
			r.tx.Put(kv.Chunks, spareKey(h), data)
			r.spares.note(h)
		}
	}
	r.spares.unsaved, r.spares.damaged = nil, false
}

// dropSpares erases the copies of blocks that are gone.
func (r *Replica) dropSpares() {
	for _, h := range slices.SortedFunc(maps.Keys(r.spares.stored), format.Hash.Compare) {
		if !r.hasChunk(h) {
			r.tx.Put(kv.Chunks, spareKey(h), nil)
			delete(r.spares.stored, h)
		}
	}
}
