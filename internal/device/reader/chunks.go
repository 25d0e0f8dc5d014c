package reader

import (
	"bytes"
	"sync"
	"sync/atomic"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/vault/kv"
)

// keptChunks is a snapshot that can go on giving some chunks after the app has erased them. They are still sealed.
type keptChunks struct {
	storage.Snapshot
	keeping atomic.Bool
	kept    sync.Map
}

// keepDuring keeps each chunk that read asks for.
func (k *keptChunks) keepDuring(read func() bool) bool {
	k.keeping.Store(true)
	defer k.keeping.Store(false)
	return read()
}

func (k *keptChunks) Get(t kv.Table, key []byte) ([]byte, error) {
	if t != kv.Chunks {
		return k.Snapshot.Get(t, key)
	}
	if value, ok := k.kept.Load(string(key)); ok {
		return bytes.Clone(value.([]byte)), nil
	}
	value, err := k.Snapshot.Get(t, key)
	if value != nil && err == nil && k.keeping.Load() {
		k.kept.Store(string(key), bytes.Clone(value))
	}
	return value, err
}
