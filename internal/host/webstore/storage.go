package webstore

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// Storage implements storage.Storage. A folder's name is any path, and means nothing outside it.
type Storage struct{ db, marks Backend }

// New keeps the devices in db, and the second copies of their heads in marks.
func New(db, marks Backend) *Storage { return &Storage{db, marks} }

// Lock implements storage.Storage.
func (s *Storage) Lock(dir string, create bool) (storage.Folder, error) {
	if dir == "" {
		return nil, errors.New("no folder was named")
	}
	f := s.folder(dir)
	switch names, err := f.names(); {
	case err != nil:
		return nil, err
	case !create && names[vaultName] == "":
		return nil, kv.ErrNoVault
	}
	if f.isInsideVault(storage.OldDir) {
		if create {
			return nil, storage.ErrReadOnly
		}
		return f, nil
	}
	var err error
	if f.unlock, err = s.db.Lock(f.dir); err != nil {
		return nil, err
	}
	f.writable = true
	return f, nil
}

// folder returns one that can only be read.
func (s *Storage) folder(dir string) *folder {
	return &folder{db: s.db, dir: path.Clean(dir), space: s.db.Space, unlock: func() error { return nil }}
}

// Scratch names the same folder each time, so that the next use clears away what a crash has left there.
func (s *Storage) Scratch() (dir string, remove func() error, err error) {
	return "keystead-verify", func() error { return nil }, nil
}

// Snapshot implements storage.Storage.
func (s *Storage) Snapshot(_ context.Context, dir string) (storage.Snapshot, error) {
	v, err := s.folder(dir).open(vaultName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, kv.ErrNoVault
	}
	return snapshot{v}, err
}

type snapshot struct{ *store }

func (s snapshot) SalvageInMemory(tableOf storage.TableOf) (storage.Remains, error) {
	return s.folder.SalvageInMemory(tableOf)
}

// Earlier implements storage.Storage.
func (s *Storage) Earlier(dir string) ([]string, error) {
	kept, err := s.Kept(dir)
	return slices.DeleteFunc(kept, func(name string) bool { return !storage.IsEarlier(name) }), err
}

// OpenEarlier implements storage.Storage.
func (s *Storage) OpenEarlier(dir, name string) (storage.Store, error) {
	return s.folder(dir).openEarlier(name)
}

// Kept names all that a folder has set aside.
func (s *Storage) Kept(dir string) ([]string, error) { return s.folder(dir).list(storage.KeptPrefix) }

// ReadBackup writes out one of those that ends in ".backup". The owner has no folder to take it from.
func (s *Storage) ReadBackup(dir, name string, w io.Writer) error {
	return s.folder(dir).readFile(name, func(key string, stored []byte) error {
		piece, err := checksum.Strip([]byte(key), stored)
		if err == nil {
			_, err = w.Write(piece)
		}
		return err
	})
}

// Marks implements storage.Storage.
func (s *Storage) Marks(stateDir string) storage.Marks {
	return marks{s.marks, "mark/" + hex.EncodeToString([]byte(stateDir)) + "/"}
}

type marks struct {
	db     Backend
	prefix string
}

func (m marks) Read(name format.DeviceID) kv.Mark {
	stored, _ := m.db.Get(m.prefix + name.String()) // The device works on without.
	return storage.DecodeMark(stored)
}

func (m marks) Write(name format.DeviceID, mark kv.Mark) error {
	stored, err := storage.EncodeMark(mark)
	if err != nil {
		return err
	}
	return m.db.Apply(Change{Put: []Entry{{m.prefix + name.String(), stored}}, Lazy: true})
}
