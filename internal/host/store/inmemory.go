package store

import (
	"maps"
	"os"
	"slices"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/vault/kv"
)

// inMemory holds the tables of a salvaged store that cannot be written to its folder. Intact chunks stay in the damaged file.
type inMemory struct {
	tables [kv.NumTables]map[string]extent
	// path is opened for each read, since on Windows an open file could not be replaced by the app's own salvage.
	path string
	seen []os.FileInfo
	// sealed ends the mending. The store is then read-only.
	sealed bool
}

func newInMemory(f *Folder, seen []os.FileInfo, present map[cell]remnant) *Store {
	m := &inMemory{path: f.path(fileName), seen: seen}
	for t := range m.tables {
		m.tables[t] = map[string]extent{}
	}
	for c, r := range present {
		m.tables[c.table][c.key] = r.stored
	}
	return &Store{folder: f, memory: m}
}

func (m *inMemory) commit(writes []kv.Write) {
	for _, w := range writes {
		if delete(m.tables[w.Table], string(w.Key)); w.Value != nil {
			stored := checksum.Add(w.Key, w.Value)
			m.tables[w.Table][string(w.Key)] = extent{start: stored, size: int64(len(stored))}
		}
	}
}

func (m *inMemory) keys(t kv.Table) []string { return slices.Sorted(maps.Keys(m.tables[t])) }

// storedInMemory returns a value with its checksum, or nil.
func (s *Store) storedInMemory(t kv.Table, key string) ([]byte, error) {
	place, ok := s.memory.tables[t][key]
	if !ok || place.start != nil {
		return place.start, nil
	}
	file, err := os.Open(s.memory.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	stored := make([]byte, place.size)
	if _, err = file.ReadAt(stored, place.at); checksum.Check([]byte(key), stored) != nil && s.Outdated() {
		return nil, storage.ErrChanged
	}
	return stored, err
}

func (s *Store) eachInMemory(t kv.Table, visit func(key, stored []byte) error) error {
	for _, key := range s.memory.keys(t) {
		stored, err := s.storedInMemory(t, key)
		if err == nil {
			err = visit([]byte(key), stored)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// InMemory reports whether the store was salvaged for reading only.
func (s *Store) InMemory() bool { return s.memory != nil }

// Outdated reports whether another process has written to the files that a store in memory was made from.
func (s *Store) Outdated() bool {
	return s.memory != nil && !slices.EqualFunc(s.memory.seen, s.folder.describeFiles(), func(a, b os.FileInfo) bool { return os.SameFile(a, b) && sameState(a, b) })
}

func (f *Folder) describeFiles() (all []os.FileInfo) {
	for _, name := range []string{fileName, tailName} {
		if info, err := os.Stat(f.path(name)); err == nil {
			all = append(all, info)
		}
	}
	return all
}

// HasRoomToSalvage reports whether Salvage is likely to be able to write its store.
func (f *Folder) HasRoomToSalvage() bool {
	info, err := os.Stat(f.path(fileName))
	return err == nil && f.locked != nil && f.hasRoom(info.Size())
}

// Seal is Replace for remains in memory.
func (r *Remains) Seal() { r.memory.sealed = true }

// SalvageInMemory is that of the folder which a snapshot could not be taken of.
func (s *Snapshot) SalvageInMemory(tableOf storage.TableOf) (storage.Remains, error) {
	return asRemains(s.folder.SalvageInMemory(tableOf))
}
