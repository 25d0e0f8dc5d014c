package mailbox

import (
	"errors"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// asideFor is how long the operator has to look at a damaged store, if its space is not needed.
const asideFor = 24 * time.Hour

// storeFile matches the names that Pebble gives its files. Any other is the operator's, and is neither moved nor removed.
var storeFile = regexp.MustCompile(`^(LOCK|` + watermarkFile + `|(MANIFEST|OPTIONS)-\d+|\d+\.(log|sst|blob)|temporary\.\d+\.dbtmp|marker\.(manifest|format-version)\.\d+\..+)$`)

func isForeign(name string) bool { return !storeFile.MatchString(name) }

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
	names, listErr := a.fs.List(store)
	// Renaming is one step, but it would move a link and not the store, and it fails for a mount point.
	if _, notLink := os.Readlink(store); notLink != nil && !slices.ContainsFunc(names, isForeign) {
		if err := a.fs.Rename(store, a.dir); err == nil || errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	if listErr != nil {
		return listErr
	}
	return a.takeFiles(store, slices.DeleteFunc(names, isForeign))
}

// takeFiles moves a store file by file. What a crash leaves of the store is found damaged again, or is an older state of it.
func (a *aside) takeFiles(store string, names []string) error {
	if err := a.fs.MkdirAll(a.within, 0o700); err != nil {
		return err
	}
	for _, name := range names {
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
	return errors.Join(a.removeStore(a.dir), a.removeStore(a.within))
}

// removeStore removes a store's files, and their folder if it has no others.
func (a *aside) removeStore(dir string) (err error) {
	names, _ := a.fs.List(dir)
	if !slices.ContainsFunc(names, isForeign) {
		return a.fs.RemoveAll(dir)
	}
	for _, name := range slices.DeleteFunc(names, isForeign) {
		err = errors.Join(err, a.fs.Remove(a.fs.PathJoin(dir, name)))
	}
	return err
}

// place names the folder that take has used.
func (a *aside) place() string {
	if names, _ := a.fs.List(a.within); len(names) > 0 {
		return a.within
	}
	return a.dir
}
