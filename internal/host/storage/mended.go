package storage

import (
	"fmt"
	"sync"

	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/vault/kv"
)

// Mended notes the chunks in which a read has met a wrong byte. Reads may overlap.
type Mended struct{ keys sync.Map }

// Strip is checksum.StripIn, and notes what that has mended.
func (m *Mended) Strip(t kv.Table, key, stored []byte) ([]byte, error) {
	value, err := checksum.Strip(key, stored)
	if err == nil {
		return value, nil
	}
	if value, err = checksum.StripIn(t, key, stored); err == nil {
		m.keys.Store(string(key), true)
	}
	return value, err
}

// Rewrite is Store.RewriteMended. It comes before a second byte rots.
func (m *Mended) Rewrite(s Store) (found error) {
	for name := range m.keys.Range {
		key := fmt.Append(nil, name)
		chunk, err := s.Get(kv.Chunks, key)
		if chunk != nil {
			err = s.Commit([]kv.Write{{Table: kv.Chunks, Key: key, Value: chunk}})
		}
		if err != nil {
			return fmt.Errorf("%w: a chunk has a wrong byte, and cannot be written anew: %w", kv.ErrDamaged, err)
		}
		m.keys.Delete(name)
		found = fmt.Errorf("%w: a chunk had a wrong byte, which is now mended; nothing is lost, but check the disk", kv.ErrDamaged)
	}
	return found
}
