package mailbox

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// asideFor is how long the operator has to look at a damaged store, if its space is not needed.
const asideFor = 24 * time.Hour

// aside is the folder that holds the latest damaged store.
type aside struct {
	fs    vfs.FS
	dir   string
	since time.Time    // when this process made or found it
	size  atomic.Int64 // zero if there is no such folder
}

// take moves a store here, in place of any earlier one.
func (a *aside) take(store string) error {
	if err := a.remove(); err != nil {
		return err
	}
	if err := a.fs.Rename(store, a.dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	a.measure()
	return nil
}

func (a *aside) measure() {
	names, err := a.fs.List(a.dir)
	if err != nil {
		return
	}
	size := int64(1) // for the folder itself
	for _, name := range names {
		if info, err := a.fs.Stat(a.fs.PathJoin(a.dir, name)); err == nil {
			size += info.Size()
		}
	}
	a.since = time.Now()
	a.size.Store(size)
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
	return a.fs.RemoveAll(a.dir)
}
