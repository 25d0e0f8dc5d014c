package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/vault/kv"
)

// Frozen is a store's tables as they stood at one moment, for a slow reader that must not hold up the store's owner.
// It implements kv.Disk, but the chunks can be scanned only once, and not be read after that. They may be gigabytes,
// so each stays in the store, as other large values do, unless a commit is about to erase it.
type Frozen struct {
	store   kv.Disk
	freezer *Freezer
	owner   sync.Locker
	tables  [kv.NumTables][]frozenEntry
}

type frozenEntry struct {
	key, value []byte
	size       int
	inStore    bool // in place of value
}

// Freezer has a store's Frozens that are open. The store's lock guards it.
type Freezer struct{ open []*Frozen }

// Each visits a table in the order of its keys. A chunk may come with its size alone, and any other value with its checksum.
type Each func(t kv.Table, visit func(key, stored []byte, size int) error) error

// Freeze must be called under owner, the lock that guards the store. The Frozen's methods take it themselves.
func (z *Freezer) Freeze(store kv.Disk, each Each, owner sync.Locker) (*Frozen, error) {
	f := &Frozen{store: store, freezer: z, owner: owner}
	for t := range kv.NumTables {
		err := each(t, func(key, stored []byte, size int) (err error) {
			e := frozenEntry{key: bytes.Clone(key), size: size}
			if e.inStore = t == kv.Chunks || t == kv.Bodies && e.size >= kv.ApartSize; !e.inStore {
				e.value, err = checksum.Strip(key, stored)
			}
			f.tables[t] = append(f.tables[t], e)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	z.open = append(z.open, f)
	return f, nil
}

func (f *Frozen) find(t kv.Table, key []byte) (int, bool) {
	return slices.BinarySearchFunc(f.tables[t], key, func(e frozenEntry, key []byte) int { return bytes.Compare(e.key, key) })
}

// OmitChunk leaves a chunk out. It must be called under the lock.
func (f *Frozen) OmitChunk(key []byte) {
	if i, found := f.find(kv.Chunks, key); found {
		f.tables[kv.Chunks] = slices.Delete(f.tables[kv.Chunks], i, i+1)
	}
}

// MendChunk gives a chunk other bytes than the store has. It must be called under the lock.
func (f *Frozen) MendChunk(key, data []byte) {
	if i, found := f.find(kv.Chunks, key); found {
		f.tables[kv.Chunks][i].value, f.tables[kv.Chunks][i].inStore = data, false
	}
}

// Close ends the keeping of erased values.
func (f *Frozen) Close() {
	f.owner.Lock()
	defer f.owner.Unlock()
	f.freezer.open = slices.DeleteFunc(f.freezer.open, func(other *Frozen) bool { return other == f })
}

// Get implements kv.Disk.
func (f *Frozen) Get(t kv.Table, key []byte) ([]byte, error) {
	if i, found := f.find(t, key); found {
		return f.read(t, &f.tables[t][i], false)
	}
	return nil, nil
}

// Sizes implements kv.Disk.
func (f *Frozen) Sizes(t kv.Table, visit func(key []byte, size int)) error {
	for i := range f.tables[t] {
		visit(f.tables[t][i].key, f.tables[t][i].size)
	}
	return nil
}

// Scan implements kv.Disk. visit runs without the lock.
func (f *Frozen) Scan(t kv.Table, visit func(key, value []byte) error) error {
	for i := range f.tables[t] {
		e := &f.tables[t][i]
		value, err := f.read(t, e, t == kv.Chunks)
		if err == nil {
			err = visit(bytes.Clone(e.key), value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *Frozen) read(t kv.Table, e *frozenEntry, last bool) (value []byte, err error) {
	f.owner.Lock()
	defer f.owner.Unlock()
	if value = bytes.Clone(e.value); e.inStore {
		value, err = f.store.Get(t, e.key)
	}
	if last {
		e.value, e.inStore = nil, false
	}
	if err == nil && value == nil {
		err = fmt.Errorf("%w: an entry could not be read before it was erased", kv.ErrDamaged)
	}
	return value, err
}

// Rescue comes before each commit, and copies the values that it will erase. A later read reports any failure.
func (z *Freezer) Rescue(writes []kv.Write) {
	for _, f := range z.open {
		f.rescue(writes)
	}
}

func (f *Frozen) rescue(writes []kv.Write) {
	for _, w := range writes {
		if i, found := f.find(w.Table, w.Key); found && w.Value == nil && f.tables[w.Table][i].inStore {
			e := &f.tables[w.Table][i]
			e.value, _ = f.store.Get(w.Table, w.Key)
			e.inStore = false
		}
	}
}
