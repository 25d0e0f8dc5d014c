package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"keystead.example/keystead/lab/workload"
)

// disk is a node's folder, with the copies that will be restored over it.
type disk string

func (d disk) copyFor(f workload.Fault) string { return fmt.Sprintf("%s.at%d", d, f.Snapshot) }

// removeDisks removes a share's data. With 20,000 stores, doing so one by one is slow.
func removeDisks(dir string) error {
	disks, _ := os.ReadDir(dir) // RemoveAll meets the same error
	return errors.Join(parallel(disks, func(d fs.DirEntry) error { return os.RemoveAll(filepath.Join(dir, d.Name())) }), os.RemoveAll(dir))
}

// eachFile visits the files under dir, by their names within it.
func eachFile(dir string, flag int, visit func(name string, f *os.File) error) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		f, err := os.OpenFile(filepath.Join(dir, name), flag, 0)
		if err != nil {
			return err
		}
		return errors.Join(visit(name, f), f.Close())
	})
}

func digest(dir string, seed maphash.Seed) (uint64, error) {
	var h maphash.Hash
	h.SetSeed(seed)
	err := eachFile(dir, os.O_RDONLY, func(name string, f *os.File) error {
		n, err := io.Copy(&h, f)
		fmt.Fprintln(&h, name, n)
		return err
	})
	return h.Sum64(), err
}

// replace makes to a copy of from.
func replace(to, from string) error {
	if err := empty(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// flush is for a copy that may be its node's only disk when the machine loses power.
func flush(dir string) error {
	return eachFile(dir, os.O_WRONLY, func(_ string, f *os.File) error { return f.Sync() })
}

// snapshot copies the disk as a crash would have left it, and says when.
func (d disk) snapshot(f workload.Fault, c clock, freeze func(bool)) (time.Duration, error) {
	partial := d.copyFor(f) + ".partial"
	at, err := d.copyStill(partial, c, freeze)
	if err == nil {
		err = flush(partial)
	}
	if err != nil {
		return 0, err
	}
	return at, os.Rename(partial, d.copyFor(f))
}

// copyStill copies until a second reading agrees, which shows a state that really
// existed. A node that writes too often for that is frozen meanwhile.
func (d disk) copyStill(to string, c clock, freeze func(bool)) (time.Duration, error) {
	const tries = 20
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return 0, err
	}
	seed := maphash.MakeSeed()
	for try := range tries {
		if try == 1 {
			freeze(true)
			defer freeze(false)
		}
		copyErr := replace(to, string(d))
		at := c.now()
		live, liveErr := digest(string(d), seed)
		copied, err := digest(to, seed)
		if err = cmp.Or(copyErr, liveErr, err); err == nil && live == copied {
			return at, nil
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // files come and go
			return 0, err
		}
	}
	return 0, fmt.Errorf("%s never held still to be copied", d)
}

func (d disk) hasCopy(f workload.Fault) bool {
	_, err := os.Stat(d.copyFor(f))
	return err == nil
}

// strike does to a stopped node's disk what the fault says.
func (d disk) strike(f workload.Fault) error {
	switch {
	case f.Do == workload.Wipe:
		return os.RemoveAll(string(d))
	case f.Do == workload.RestoreOldDisk && d.hasCopy(f):
		return cmp.Or(replace(string(d), d.copyFor(f)), flush(string(d)))
	}
	return nil
}
