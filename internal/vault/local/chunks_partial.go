package local

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// Bytes of a page or chunk that have arrived are kept across timeouts, paths and restarts. They are
// unchecked until the item is whole, and nothing reads them before that.

const (
	// maxPartials bounds the items that are part-way. The one begun first makes room.
	maxPartials = 4
	// A stored run of bytes has the key partialPrefix ‖ the item's ID ‖ its offset (4 bytes).
	partialPrefix = "partial "
)

type partial struct {
	id    format.Hash
	data  []byte
	saved int      // how much of data is stored
	keys  [][]byte // under which it is
}

// PartialChunks holds the items that have arrived in part.
type PartialChunks struct {
	tx   *txn.Tx
	list []*partial
}

// LoadPartials reads the items that were part-way when the device stopped. Call it once.
func (s *ChunkSet) LoadPartials() *PartialChunks {
	all := &PartialChunks{tx: s.tx}
	s.tx.Fail(s.tx.Stored().Scan(kv.Meta, func(key, value []byte) error {
		name, ok := bytes.CutPrefix(key, []byte(partialPrefix))
		if !ok || len(name) != len(format.Hash{})+4 {
			return nil
		}
		p := all.begin(format.Hash(name))
		p.keys = append(p.keys, bytes.Clone(key))
		if int(binary.BigEndian.Uint32(name[len(p.id):])) == len(p.data) {
			p.data = append(p.data, value...)
			p.saved = len(p.data)
		}
		return nil
	}))
	return all
}

func (all *PartialChunks) find(id format.Hash) int {
	return slices.IndexFunc(all.list, func(p *partial) bool { return p.id == id })
}

func (all *PartialChunks) begin(id format.Hash) *partial {
	if i := all.find(id); i >= 0 {
		return all.list[i]
	}
	if len(all.list) == maxPartials {
		all.Remove(all.list[0].id)
	}
	p := &partial{id: id}
	all.list = append(all.list, p)
	return p
}

// Size returns how many bytes of an item have arrived.
func (all *PartialChunks) Size(id format.Hash) int {
	if i := all.find(id); i >= 0 {
		return len(all.list[i].data)
	}
	return 0
}

// Add takes bytes from an offset of an item, and reports whether they continue what has arrived.
func (all *PartialChunks) Add(id format.Hash, offset int, data []byte) bool {
	size := all.Size(id)
	if offset > size || offset+len(data) <= size {
		return false
	}
	p := all.begin(id)
	p.data = append(p.data, data[size-offset:]...)
	return true
}

// Remove forgets an item, and returns what had arrived of it.
func (all *PartialChunks) Remove(id format.Hash) []byte {
	i := all.find(id)
	if i < 0 {
		return nil
	}
	p := all.list[i]
	all.list = slices.Delete(all.list, i, i+1)
	for _, key := range p.keys {
		all.tx.Put(kv.Meta, key, nil)
	}
	return p.data
}

// Clear forgets every item.
func (all *PartialChunks) Clear() {
	for len(all.list) > 0 {
		all.Remove(all.list[0].id)
	}
}

// Save puts what has arrived into the next Commit.
func (all *PartialChunks) Save() {
	for _, p := range all.list {
		if p.saved == len(p.data) {
			continue
		}
		key := binary.BigEndian.AppendUint32(append([]byte(partialPrefix), p.id[:]...), uint32(p.saved))
		all.tx.Put(kv.Meta, key, bytes.Clone(p.data[p.saved:]))
		p.keys, p.saved = append(p.keys, key), len(p.data)
	}
}
