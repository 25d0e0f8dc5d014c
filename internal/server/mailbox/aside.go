package mailbox

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// asideFor is how long the operator has to look at a damaged store, if its space is not needed.
const asideFor = 24 * time.Hour

// aside is the folder that holds the latest damaged store.
type aside struct {
	fs vfs.FS
	// dir is beside the store's folder, and within is inside it, for a store that has a disk of its own.
	dir, within string
	since       time.Time    // when this process made or found it
	size        atomic.Int64 // zero if there is no such folder
}

// take moves a store here, in place of any earlier one.
func (a *aside) take(store string) error {
	if err := a.remove(); err != nil {
		return err
	}
	defer a.measure()
	// Renaming is one step, but it would move a link and not the store, and it fails for a mount point.
	if _, notLink := os.Readlink(store); notLink != nil {
		if err := a.fs.Rename(store, a.dir); err == nil || errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	return a.takeFiles(store)
}

// takeFiles empties the store's folder. What a crash leaves of the store is found damaged again, or is an older state of it.
func (a *aside) takeFiles(store string) error {
	names, err := a.fs.List(store)
	if err != nil {
		return err
	}
	if err := a.fs.MkdirAll(a.within, 0o700); err != nil {
		return err
	}
	for _, name := range names {
		if info, err := a.fs.Stat(a.fs.PathJoin(store, name)); err == nil && info.IsDir() {
			continue // such as lost+found
		}
		if err := a.fs.Rename(a.fs.PathJoin(store, name), a.fs.PathJoin(a.within, name)); err != nil {
			return err
		}
	}
	return nil
}

func (a *aside) measure() {
	for _, dir := range []string{a.dir, a.within} {
		if size := sizeOf(a.fs, dir, ""); size > 0 {
			a.since = time.Now()
			a.size.Store(size)
		}
	}
}

// sizeOf adds up the files in dir whose names end in suffix. It is zero only if there are none.
func sizeOf(disk vfs.FS, dir, suffix string) (size int64) {
	names, _ := disk.List(dir)
	for _, name := range names {
		if !strings.HasSuffix(name, suffix) {
			continue
		}
		if info, err := disk.Stat(disk.PathJoin(dir, name)); err == nil {
			size += max(info.Size(), 1)
		}
	}
	return size
}

// tidy removes the folder once it is old, or as soon as its space is needed.
func (a *aside) tidy(needed bool) error {
	if a.size.Load() == 0 || !needed && time.Since(a.since) < asideFor {
		return nil
	}
	return a.remove()
}

func (a *aside) remove() error {
	a.size.Store(0)
	return errors.Join(a.fs.RemoveAll(a.dir), a.fs.RemoveAll(a.within))
}
