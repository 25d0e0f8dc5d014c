package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/gofrs/flock"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/vault/kv"
)

const (
	fileName    = "vault.db"
	stagedName  = "vault.db.new"
	partialName = "backup.new"
	lockName    = "lock"
)

// Folder is a device's folder, held by this process.
type Folder struct {
	dir  string
	lock *flock.Flock
	// locked is the lock's file. It is nil in a read-only folder where none can be made, or in another user's, and then
	// bbolt's own lock keeps writers out.
	locked fs.FileInfo
	// Space measures the folder's disk.
	Space func(dir string) storage.Space
	// NoSync has every commit go straight to bbolt, unflushed, unless keepsTail is set too.
	NoSync, keepsTail bool
	// These are syncData and wholefile.SyncDir, unless a test watches.
	flush    func(*os.File) error
	flushDir func(string) error
	// reader, if a test sets it, stands between a salvage and the files.
	reader  func(*os.File) io.ReaderAt
	above   []string // the folders to flush before a first vault is installed
	frozen  storage.Freezer
	rewrite *rewrite    // nil unless the vault's file is being copied
	named   atomic.Bool // this process has made the vault's name durable
	mended  storage.Mended
}

// SkipFlushes is labhook.Hooks.NoSync. Commits take the same way as ever, and only the flushes are left out.
func (f *Folder) SkipFlushes() {
	f.NoSync, f.keepsTail = true, true
	f.flush, f.flushDir = func(*os.File) error { return nil }, func(string) error { return nil }
}

// Lock takes a folder. Unless create is set, it must hold a vault.
func Lock(dir string, create bool) (*Folder, error) {
	if dir == "" {
		return nil, errors.New("no folder was named")
	}
	dir, err := filepath.Abs(dir) // The program may change its working folder later.
	if err != nil {
		return nil, err
	}
	f := &Folder{dir: dir, lock: flock.New(filepath.Join(dir, lockName)), Space: diskSpace, flush: syncData, flushDir: wholefile.SyncDir}
	if create {
		f.above = parentsToFlush(dir)
		if err := wholefile.MakeDir(dir); err != nil {
			return nil, err
		}
	} else if !f.HasVault() && !f.wasCutShort() {
		return nil, kv.ErrNoVault
	}
	if err := CheckWritable(dir); err != nil && create {
		return nil, err
	} else if err != nil {
		return f, nil
	}
	switch ok, err := f.lock.TryLock(); {
	case refusesWrites(err) && !create:
		return f, nil
	case err != nil:
		return nil, explainLock(err)
	case !ok:
		return nil, storage.ErrInUse
	}
	if f.locked, err = f.lock.Stat(); err != nil {
		return nil, errors.Join(err, f.Unlock())
	}
	if f.wasCutShort() {
		if err = f.finishErasing(); err == nil && !create {
			err = storage.ErrErased
		}
	}
	if err != nil {
		return nil, errors.Join(err, f.Unlock())
	}
	return f, nil
}

// parentsToFlush lists the folders above dir, as far as the first that exists.
func parentsToFlush(dir string) (parents []string) {
	for dir != filepath.Dir(dir) {
		dir = filepath.Dir(dir)
		parents = append(parents, dir)
		if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return parents
}

// Unlock releases the folder.
func (f *Folder) Unlock() error { return f.lock.Close() }

func (f *Folder) path(name string) string { return filepath.Join(f.dir, name) }

// HasVault reports whether the folder holds a vault, or might.
func (f *Folder) HasVault() bool {
	_, err := os.Lstat(f.path(fileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// discard deletes a file, if there is one.
func (f *Folder) discard(name string) error {
	if err := os.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Open opens the folder's vault, and finishes or clears away what a crash interrupted.
func (f *Folder) Open() (*Store, error) {
	s := &Store{folder: f}
	if err := s.open(fileName); err != nil {
		return s, err
	}
	s.secure()
	if s.ReadOnly() {
		return s, nil
	}
	if !s.tail.doubt {
		s.tail.sign(s.db.file)
	}
	// If any of this fails, the vault can still be used and the next Open tries again.
	_, _, _ = f.discard(stagedName), f.discard(partialName), f.SettleMove()
	if s.unscrubbed {
		if err := s.Scrub(); s.db == nil {
			return s, err
		}
	}
	return s, nil
}

// Stage starts an empty store, which is not durable and not the vault until Install.
// So a vault file that is empty or has no identity is always damage, never a fresh start.
func (f *Folder) Stage() (*Store, error) {
	f.interruptRewrite()
	if err := f.discard(stagedName); err != nil {
		return nil, err
	}
	s := &Store{folder: f}
	return s, s.create(stagedName)
}

// rename moves a file within the folder, durably.
func (f *Folder) rename(from, to string) error {
	for ; len(f.above) > 0; f.above = f.above[1:] {
		if err := f.flushDir(f.above[0]); err != nil {
			return err
		}
	}
	f.named.Store(false)
	if err := wholefile.Rename(f.path(from), f.path(to)); err != nil {
		return err
	}
	return f.flushNames()
}

func (f *Folder) flushNames() error {
	err := f.flushDir(f.dir)
	f.named.Store(err == nil)
	return err
}

// flushVault reports whether it has made durable bbolt's file, and the tail if that has records.
func (f *Folder) flushVault(t *tail) bool {
	return f.flushFile(fileName) == nil && (t.end == 0 || f.flushFile(tailName) == nil)
}

func (f *Folder) flushFile(name string) error {
	file, err := os.OpenFile(f.path(name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(f.flush(file), file.Close())
}

// Expire deletes the files that were set aside, once their time is up. timed is given the stamps of all, and picks those.
// It leaves the earlier stores among them, and returns their names.
func (f *Folder) Expire(timed func(stamps []string) (expired []string)) (earlier []string) {
	entries, err := os.ReadDir(f.dir)
	if err != nil {
		return nil
	}
	earlier, others := storage.Expired(lists.Map(entries, fs.DirEntry.Name), timed)
	for _, name := range others {
		_ = os.Remove(f.path(name)) // The next start tries again.
	}
	return earlier
}

// duplicate gives a file that will not be written again a second name.
func (f *Folder) duplicate(from, to string) error {
	if os.Link(f.path(from), f.path(to)) == nil {
		return f.flushNames()
	}
	return f.copy(from, to) // Not every file system has links.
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
	file, err := os.OpenFile(f.path(partialName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(fill(file), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return f.rename(partialName, name)
}
