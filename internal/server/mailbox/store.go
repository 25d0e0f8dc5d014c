package mailbox

import (
	"maps"
	"slices"
)

// Store is the ordered key-value storage under Boxes.
type Store interface {
	// Get returns the value of key, or nil. The caller must not change it.
	Get(key []byte) ([]byte, error)
	// Apply makes all the writes or none, and returns once they are durable.
	// It keeps none of their bytes.
	Apply(writes []Write) error
	// Keys returns up to limit keys, ascending, from from up to but excluding to.
	// With an error, it returns those that it had read.
	Keys(from, to []byte, limit int) ([][]byte, error)
}

// Write sets a key, or deletes it if Value is nil.
type Write struct {
	Key, Value []byte
	Tail       []byte // the rest of the value, which spares the caller joining them
	Frees      int    // for a deletion or an erased head, the bytes given up if they are known
}

// MemStore is a Store in memory, for one goroutine. The zero value is empty.
type MemStore struct{ values map[string][]byte }

// Clone returns an independent snapshot. Values are shared, not copied.
func (m *MemStore) Clone() *MemStore { return &MemStore{maps.Clone(m.values)} }

// Get implements Store.
func (m *MemStore) Get(key []byte) ([]byte, error) { return m.values[string(key)], nil }

// Apply implements Store.
func (m *MemStore) Apply(writes []Write) error {
	if m.values == nil {
		m.values = map[string][]byte{}
	}
	for _, w := range writes {
		if w.Value == nil {
			delete(m.values, string(w.Key))
		} else {
			m.values[string(w.Key)] = slices.Concat(w.Value, w.Tail)
		}
	}
	return nil
}

// Keys implements Store.
func (m *MemStore) Keys(from, to []byte, limit int) ([][]byte, error) {
	var keys [][]byte
	for _, k := range slices.Sorted(maps.Keys(m.values)) {
		if len(keys) < limit && k >= string(from) && k < string(to) {
			keys = append(keys, []byte(k))
		}
	}
	return keys, nil
}
