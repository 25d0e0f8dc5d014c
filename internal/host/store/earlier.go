package store

import (
	"io"
	"os"
	"syscall"
	"time"

	"keystead.example/keystead/internal/host/storage"
)

// Vacate closes the vault, durable in its one file, so that another can take its place.
func (s *Store) Vacate() error { return s.seal() }

// SetAside is Vacate, and keeps the vault as an earlier store too. It remains the folder's vault until another is installed.
func (s *Store) SetAside(now time.Time) error {
	if err := s.seal(); err != nil {
		return err
	}
	return s.folder.duplicate(fileName, storage.KeptName(now, storage.EarlierSuffix))
}

// Earlier names the earlier stores in dir.
func Earlier(dir string) (names []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if storage.IsEarlier(e.Name()) {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// OpenEarlier opens an earlier store for reading. It needs no lock on the folder, since AmendEarlier waits for readers.
func OpenEarlier(dir, name string) (*Store, error) {
	return (&Folder{dir: dir}).openEarlier(name)
}

func (f *Folder) openEarlier(name string) (*Store, error) {
	info, err := os.Stat(f.path(name))
	if err != nil {
		return nil, err
	}
	if stillNamed(f.path(fileName), info) == nil {
		return nil, storage.ErrNotEarlier
	}
	s := &Store{folder: f}
	return s, s.open(name)
}

// Reinstate makes an earlier store the folder's vault again. The present one must have been vacated.
func (f *Folder) Reinstate(name string) error { return f.rename(name, fileName) }

// KeepSealed writes a backup of an earlier store beside it, which expires as if set aside with that.
// It does not begin one that would fill the disk.
func (f *Folder) KeepSealed(kept storage.Store, backUp func(io.Writer) error) error {
	earlier := kept.(*Store)
	if !f.hasRoom(earlier.entriesSize() + storage.LeastReserve) {
		return syscall.ENOSPC
	}
	return f.write(storage.SealedName(earlier.name), func(file *os.File) error { return backUp(file) })
}

// DropEarlier deletes an earlier store, durably.
func (f *Folder) DropEarlier(name string) error {
	if err := f.discard(name); err != nil {
		return err
	}
	return f.flushNames()
}
