// Package store keeps a device's tables in one bbolt file, with a checksum on
// every value, and guards the folder against a second process.
package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"keystead.example/keystead/internal/core"
)

// ErrInUse says that another process has the folder.
var ErrInUse = errors.New("the vault is open in another process")

const (
	fileName   = "vault.db"
	stagedName = "vault.db.new"
	lockName   = "lock"
	keptPrefix = "kept-"
	// KeptFor is how long a copy that was set aside for safety stays in the folder.
	KeptFor = 30 * 24 * time.Hour
)

// Folder is a device's folder, held by this process.
type Folder struct {
	dir  string
	lock *flock.Flock
	// NoSync is labhook.Hooks.NoSync.
	NoSync bool
	// flush is syncData, unless a test watches.
	flush func(*os.File) error
}

// Lock takes a folder. Unless create is set, it must hold a vault.
func Lock(dir string, create bool) (*Folder, error) {
	if dir == "" {
		return nil, errors.New("no folder was named")
	}
	f := &Folder{dir: dir, lock: flock.New(filepath.Join(dir, lockName)), flush: syncData}
	if create {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, err
		}
	} else if !f.HasVault() {
		return nil, core.ErrNoVault
	}
	if ok, err := f.lock.TryLock(); err != nil {
		return nil, err
	} else if !ok {
		return nil, ErrInUse
	}
	return f, nil
}

// Unlock releases the folder.
func (f *Folder) Unlock() error { return f.lock.Close() }

func (f *Folder) path(name string) string { return filepath.Join(f.dir, name) }

// HasVault reports whether the folder holds a vault, or might.
func (f *Folder) HasVault() bool {
	_, err := os.Lstat(f.path(fileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// Open opens the folder's vault.
func (f *Folder) Open() (*Store, error) {
	s := &Store{folder: f}
	return s, s.open(fileName)
}

// Stage starts an empty store, which is not durable and not the vault until Install.
// So a vault file that is empty or has no identity is always damage, never a fresh start.
func (f *Folder) Stage() (*Store, error) {
	if err := os.Remove(f.path(stagedName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	s := &Store{folder: f}
	return s, s.create(stagedName)
}

// rename moves a file within the folder, durably.
func (f *Folder) rename(from, to string) error {
	if err := os.Rename(f.path(from), f.path(to)); err != nil {
		return err
	}
	return errors.Join(syncDir(f.dir), syncDir(filepath.Dir(f.dir)))
}

// flushVault makes durable what the vault's file shows. A commit that was killed, or failed,
// between its write and its flush can be read and yet not outlast a power cut.
func (f *Folder) flushVault() error {
	file, err := os.OpenFile(f.path(fileName), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(f.flush(file), file.Close())
}

func syncDir(dir string) error {
	if runtime.GOOS == "windows" {
		return nil // It cannot flush a folder.
	}
	d, err := os.Open(dir)
	if errors.Is(err, fs.ErrPermission) {
		return nil // A parent that we may not read was not made by us.
	}
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

const keptTime = "20060102T150405.000Z"

func keptName(now time.Time, suffix string) string {
	return keptPrefix + now.UTC().Format(keptTime) + suffix
}

// Expire deletes the copies set aside more than KeptFor ago, and returns the names of the rest.
func (f *Folder) Expire(now time.Time) (kept []string) {
	entries, _ := os.ReadDir(f.dir)
	for _, e := range entries {
		stamp, ok := strings.CutPrefix(strings.TrimSuffix(e.Name(), filepath.Ext(e.Name())), keptPrefix)
		at, err := time.Parse(keptTime, stamp)
		if !ok || err != nil {
			continue
		}
		if now.Sub(at) < KeptFor || os.Remove(f.path(e.Name())) != nil {
			kept = append(kept, e.Name())
		}
	}
	return kept
}

// Keep sets aside a backup, written by write, unless there is one from the last day:
// a thief who forces two in a row must not push out the good copy.
func (f *Folder) Keep(now time.Time, write func(*os.File) error) error {
	const suffix = ".backup"
	for _, name := range f.Expire(now) {
		if filepath.Ext(name) == suffix && name > keptName(now.Add(-24*time.Hour), suffix) {
			return nil
		}
	}
	if err := f.write(keptName(now, suffix), write); err != nil {
		return fmt.Errorf("keeping a backup: %w", err)
	}
	return nil
}

func (f *Folder) copy(from, to string) error {
	source, err := os.Open(f.path(from))
	if err != nil {
		return err
	}
	defer source.Close()
	return f.write(to, func(file *os.File) error {
		_, err := io.Copy(file, source)
		return err
	})
}

// write makes a file whole and durable, or not at all.
func (f *Folder) write(name string, fill func(*os.File) error) error {
	const partial = "backup.new"
	file, err := os.OpenFile(f.path(partial), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(fill(file), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return f.rename(partial, name)
}
