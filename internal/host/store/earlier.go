package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// An earlier store is the one that a folder had before it was paired again. It may be the only copy of the
// vault that can be read, so no timer deletes it.
const (
	earlierSuffix = ".db"
	sealedSuffix  = ".backup"
)

func isEarlier(name string) bool {
	return strings.HasPrefix(name, keptPrefix) && strings.HasSuffix(name, earlierSuffix)
}

// Vacate closes the vault, durable in its one file, so that another can take its place.
func (s *Store) Vacate() error { return s.seal() }

// SetAside is Vacate, and keeps the vault as an earlier store too. It remains the folder's vault until another is installed.
func (s *Store) SetAside(now time.Time) error {
	if err := s.seal(); err != nil {
		return err
	}
	return s.folder.duplicate(fileName, keptName(now, earlierSuffix))
}

// Earlier names the earlier stores in dir.
func Earlier(dir string) (names []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		if isEarlier(e.Name()) {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// ErrNotEarlier says that a file is only a second name of the vault's own, which a pairing left when it was cut short.
var ErrNotEarlier = errors.New("the store that was set aside is still the folder's vault")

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
		return nil, ErrNotEarlier
	}
	s := &Store{folder: f}
	return s, s.open(name)
}

// Reinstate makes an earlier store the folder's vault again. The present one must have been vacated.
func (f *Folder) Reinstate(name string) error { return f.rename(name, fileName) }

// KeepSealed writes a backup of an earlier store beside it, which expires as if set aside with that.
// It does not begin one that would fill the disk.
func (f *Folder) KeepSealed(earlier *Store, backUp func(io.Writer) error) error {
	if !f.hasRoom(earlier.entriesSize() + leastReserve) {
		return syscall.ENOSPC
	}
	name := earlier.name
	return f.write(strings.TrimSuffix(name, filepath.Ext(name))+sealedSuffix, func(file *os.File) error { return backUp(file) })
}

// DropEarlier deletes an earlier store, durably.
func (f *Folder) DropEarlier(name string) error {
	if err := f.discard(name); err != nil {
		return err
	}
	return f.flushNames()
}
