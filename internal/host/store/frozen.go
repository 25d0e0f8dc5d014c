package store

import (
	"fmt"
	"slices"
	"sync"

	"keystead.example/keystead/internal/vault/kv"
)

// Frozen is a store's tables as they stood at one moment, for a slow reader that must not hold up the store's owner.
// Chunks may be gigabytes, so each stays in the store until it is read, or until a commit is about to erase it.
type Frozen struct {
	store  *Store
	owner  sync.Locker
	tables [kv.NumTables][]kv.Write
	unread map[string][]byte // chunks; nil while the store has one
}

// Freeze must be called under owner, the lock that guards the store. The Frozen's methods take it themselves.
func (s *Store) Freeze(owner sync.Locker) (*Frozen, error) {
	f := &Frozen{store: s, owner: owner, unread: map[string][]byte{}}
	for t := range kv.NumTables {
		add := func(key, value []byte) error {
			f.tables[t] = append(f.tables[t], kv.Write{Key: key, Value: value})
			return nil
		}
		var err error
		if t == kv.Chunks {
			err = s.Sizes(t, func(key []byte, _ int) { f.unread[string(key)], _ = nil, add(slices.Clone(key), nil) })
		} else {
			err = s.Scan(t, add)
		}
		if err != nil {
			return nil, err
		}
	}
	s.folder.frozen = append(s.folder.frozen, f)
	return f, nil
}

// OmitChunk leaves a chunk out of the scan. It must be called under the lock.
func (f *Frozen) OmitChunk(key []byte) {
	f.tables[kv.Chunks] = slices.DeleteFunc(f.tables[kv.Chunks], func(w kv.Write) bool { return slices.Equal(w.Key, key) })
}

// Close ends the keeping of erased chunks.
func (f *Frozen) Close() {
	f.owner.Lock()
	defer f.owner.Unlock()
	folder := f.store.folder
	folder.frozen = slices.DeleteFunc(folder.frozen, func(other *Frozen) bool { return other == f })
}

// Scan visits a table in the order of its keys, once. visit runs without the lock.
func (f *Frozen) Scan(t kv.Table, visit func(key, value []byte) error) (err error) {
	for _, w := range f.tables[t] {
		if t == kv.Chunks {
			w.Value, err = f.takeChunk(w.Key)
		}
		if err == nil {
			err = visit(w.Key, w.Value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *Frozen) takeChunk(key []byte) (chunk []byte, err error) {
	f.owner.Lock()
	defer f.owner.Unlock()
	if chunk = f.unread[string(key)]; chunk == nil {
		chunk, err = f.store.Get(kv.Chunks, key)
	}
	if delete(f.unread, string(key)); err == nil && chunk == nil {
		err = fmt.Errorf("%w: a chunk could not be read before it was erased", kv.ErrDamaged)
	}
	return chunk, err
}

// rescue copies the unread chunks that some writes will erase. takeChunk reports a failure.
func (f *Frozen) rescue(writes []kv.Write) {
	for _, w := range writes {
		if kept, unread := f.unread[string(w.Key)]; unread && kept == nil && w.Table == kv.Chunks && w.Value == nil {
			f.unread[string(w.Key)], _ = f.store.Get(kv.Chunks, w.Key)
		}
	}
}
