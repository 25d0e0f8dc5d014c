package fleet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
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

// image is a folder's files by name.
type image map[string][]byte

func readImage(dir string) (image, error) {
	files, root := image{}, os.DirFS(dir)
	err := fs.WalkDir(root, ".", func(name string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			files[name], err = fs.ReadFile(root, name)
		}
		return err
	})
	return files, err
}

func (files image) write(dir string) error {
	for name, data := range files {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		// Synced, since a machine may lose power while the copy is its node's only disk.
		f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		_, err = f.Write(data)
		if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	return os.MkdirAll(dir, 0o700)
}

// snapshot copies the disk as a crash would have left it, and says when. The
// node may be running: two readings that agree show a state that really existed.
func (d disk) snapshot(f workload.Fault, c clock) (time.Duration, error) {
	const tries = 100
	var last image
	for range tries {
		at := c.now()
		files, err := readImage(string(d))
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // files come and go
			return 0, err
		}
		if reflect.DeepEqual(files, last) {
			return at, files.write(d.copyFor(f))
		}
		last = files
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
		files, err := readImage(d.copyFor(f))
		if err != nil {
			return err
		}
		return errors.Join(os.RemoveAll(string(d)), files.write(string(d)))
	}
	return nil
}
