package mailbox

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const fullDiskRetry = 250 * time.Millisecond

// patientFS waits out a full disk. The mailbox stops writing well before it
// fills the disk itself, but another program can take the rest at any moment,
// and Pebble ends the process if it cannot write its log or manifest.
type patientFS struct {
	vfs.FS
	patient  atomic.Bool  // unset while the store opens, which should fail, not hang
	waiting  atomic.Int32 // writes now waiting for space
	readOnly atomic.Bool  // the store is opened so, for lack of room: see cramped
	// The bytes of all commits so far that have begun, and that have ended.
	begun, committed atomic.Int64

	pacer   pacer
	commits progress
	store   atomic.Pointer[diskStore] // the latest to be opened
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// retry runs op until there is space, or a descriptor, for it. A write to a table only pauses and
// then fails: Pebble survives that, and frees the partial file.
func (fs *patientFS) retry(name string, op func() error) error {
	err := op()
	if !shortage(err) || !fs.patient.Load() {
		return err
	}
	fs.waiting.Add(1)
	defer fs.waiting.Add(-1)
	for shortage(err) {
		time.Sleep(fullDiskRetry)
		if isTable(name) {
			break
		}
		err = op()
	}
	return err
}

func (fs *patientFS) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	f := &patientFile{fs: fs, name: name}
	if err := fs.retry(name, func() (err error) { f.File, err = open(); return err }); err != nil {
		return nil, err
	}
	if isTable(name) {
		return newTableFile(f), nil
	}
	return f, nil
}

func (fs *patientFS) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.Create(name, c) })
}

func (fs *patientFS) ReuseForWrite(old, name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(name, func() (vfs.File, error) { return fs.FS.ReuseForWrite(old, name, c) })
}

func (fs *patientFS) Remove(name string) error {
	if isTable(name) {
		fs.pacer.removing()
	}
	return fs.FS.Remove(name)
}

func (fs *patientFS) OpenDir(name string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return storeFolder{dir, fs.store.Load()}, nil
}

// storeFolder keeps a failed flush of a folder from Pebble, which would panic where nothing can catch it.
type storeFolder struct {
	vfs.File
	store *diskStore
}

func (f storeFolder) Sync() error {
	if err := f.File.Sync(); err != nil {
		f.store.halt(err)
	}
	return nil
}

// Lock tells a lock that is taken, which has no one error on all systems, from one that cannot be made.
func (fs *patientFS) Lock(name string) (io.Closer, error) {
	lock, err := fs.FS.Lock(name)
	if _, cannotCreate := errors.AsType[*os.PathError](err); err != nil && !cannotCreate {
		err = fmt.Errorf("%w (%w)", errInUse, err)
	}
	return lock, err
}

func (fs *patientFS) Unwrap() vfs.FS { return fs.FS }

// patientFile does not retry Sync: after a failed fsync the kernel may have
// dropped the data, and a second one would report success.
type patientFile struct {
	vfs.File
	fs   *patientFS
	name string
}

func (f *patientFile) Write(b []byte) (total int, err error) {
	if isTable(f.name) {
		f.fs.pacer.writing(len(b))
	}
	err = f.fs.retry(f.name, func() error {
		n, err := f.File.Write(b[total:])
		total += n
		return err
	})
	return total, err
}

// Preallocate leaves the reserve alone. Pebble claims 18 MB for each log, which on a small disk is all of it.
func (f *patientFile) Preallocate(offset, length int64) error {
	disk, err := f.fs.GetDiskUsage(f.fs.PathDir(f.name))
	if err == nil && int64(disk.AvailBytes)-length < reserveOf(int64(disk.TotalBytes)) {
		return nil
	}
	return f.File.Preallocate(offset, length)
}
