package webstoretest

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"sync"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/webstore"
)

// Memory is a webstore.Backend that needs no browser. The zero value is empty.
type Memory struct {
	mu      sync.Mutex
	entries map[string][]byte
	locked  sync.Map
}

// Get implements webstore.Backend.
func (m *Memory) Get(key string) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return bytes.Clone(m.entries[key]), nil
}

// Range implements webstore.Backend.
func (m *Memory) Range(prefix, after string, limit int) (found []webstore.Entry, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, key := range slices.Sorted(maps.Keys(m.entries)) {
		if strings.HasPrefix(key, prefix) && key > after && (limit == 0 || len(found) < limit) {
			found = append(found, webstore.Entry{Key: key, Value: bytes.Clone(m.entries[key])})
		}
	}
	return found, nil
}

// Apply implements webstore.Backend.
func (m *Memory) Apply(change webstore.Change) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, want := range change.If {
		if got, has := m.entries[want.Key]; !bytes.Equal(got, want.Value) || has != (want.Value != nil) {
			return webstore.ErrUnmet
		}
	}
	if m.entries == nil {
		m.entries = map[string][]byte{}
	}
	for _, prefix := range change.Drop {
		maps.DeleteFunc(m.entries, func(key string, _ []byte) bool { return strings.HasPrefix(key, prefix) })
	}
	for _, e := range change.Put {
		if m.entries[e.Key] = bytes.Clone(e.Value); e.Value == nil {
			delete(m.entries, e.Key)
		}
	}
	return nil
}

// Lock implements webstore.Backend.
func (m *Memory) Lock(name string) (unlock func() error, err error) {
	if _, taken := m.locked.LoadOrStore(name, nil); taken {
		return nil, storage.ErrInUse
	}
	return func() error { m.locked.Delete(name); return nil }, nil
}

// Space is unknown.
func (m *Memory) Space() storage.Space { return storage.Space{} }
