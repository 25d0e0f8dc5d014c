package store

import (
	"context"
	"os"

	"keystead.example/keystead/internal/host/storage"
)

// Files is the storage.Storage whose folders are the file system's.
type Files struct{}

// Lock implements storage.Storage.
func (Files) Lock(dir string, create bool) (storage.Folder, error) {
	f, err := Lock(dir, create)
	if err != nil {
		return nil, err
	}
	return heldFolder{f}, nil
}

// Scratch makes a folder among the system's temporary ones.
func (Files) Scratch() (dir string, remove func() error, err error) {
	dir, err = os.MkdirTemp("", "keystead-verify-")
	return dir, func() error { return os.RemoveAll(dir) }, err
}

// Marks implements storage.Storage.
func (Files) Marks(stateDir string) storage.Marks { return Marks(stateDir) }

// Snapshot implements storage.Storage.
func (Files) Snapshot(ctx context.Context, dir string) (storage.Snapshot, error) {
	s, err := TakeSnapshot(ctx, dir)
	if s == nil {
		return nil, err
	}
	return s, err
}

// Earlier implements storage.Storage.
func (Files) Earlier(dir string) ([]string, error) { return Earlier(dir) }

// OpenEarlier implements storage.Storage.
func (Files) OpenEarlier(dir, name string) (storage.Store, error) {
	return asStore(OpenEarlier(dir, name))
}

// heldFolder is a Folder whose methods return the interfaces.
type heldFolder struct{ *Folder }

func (f heldFolder) Open() (storage.Store, error)  { return asStore(f.Folder.Open()) }
func (f heldFolder) Stage() (storage.Store, error) { return asStore(f.Folder.Stage()) }

func (f heldFolder) Salvage(tableOf storage.TableOf) (storage.Remains, error) {
	return asRemains(f.Folder.Salvage(tableOf))
}

func (f heldFolder) SalvageInMemory(tableOf storage.TableOf) (storage.Remains, error) {
	return asRemains(f.Folder.SalvageInMemory(tableOf))
}

func (f heldFolder) MeasureBy(space func() storage.Space) {
	f.Space = func(string) storage.Space { return space() }
}

// asStore and asRemains keep a nil pointer from becoming an interface that is not nil.
func asStore(s *Store, err error) (storage.Store, error) {
	if s == nil {
		return nil, err
	}
	return s, err
}

func asRemains(r *Remains, err error) (storage.Remains, error) {
	if r == nil {
		return nil, err
	}
	return r, err
}
