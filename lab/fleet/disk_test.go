package fleet

import (
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"keystead.example/keystead/lab/workload"
)

type image map[string]string

func (files image) write(d disk) (err error) {
	for name, data := range files {
		path := filepath.Join(string(d), name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(data), 0o600))
	}
	return err
}

func readImage(t *testing.T, dir string) image {
	t.Helper()
	files := image{}
	if err := eachFile(dir, os.O_RDONLY, func(name string, f *os.File) error {
		data, err := io.ReadAll(f)
		files[name] = string(data)
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return files
}

func TestRestoreBringsBackTheWholeDisk(t *testing.T) {
	d, fault := disk(filepath.Join(t.TempDir(), "node")), workload.Fault{Do: workload.RestoreOldDisk}
	old := image{"vault/db": "old", "state/head": "old"}
	if err := old.write(d); err != nil {
		t.Fatal(err)
	}
	_, err := d.snapshot(fault, newClock(time.Now()), func(bool) { t.Error("an idle node was frozen") })
	if err := errors.Join(err, image{"vault/db": "new", "extra": ""}.write(d), d.strike(fault)); err != nil {
		t.Fatal(err)
	}
	if got := readImage(t, string(d)); !maps.Equal(got, old) {
		t.Fatalf("restored %q", got)
	}
}

// The node numbers both ends of a large file, far more often than the file can be read.
func TestANodeThatNeverRestsIsCopied(t *testing.T) {
	const size = 32 << 20
	d, fault := disk(t.TempDir()), workload.Fault{Do: workload.RestoreOldDisk}
	f, err := os.Create(filepath.Join(string(d), "db"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	var running sync.Mutex
	step := func(n int) error {
		running.Lock()
		defer running.Unlock()
		mark := []byte{byte(n), byte(n >> 8), byte(n >> 16), byte(n >> 24)}
		_, first := f.WriteAt(mark, 0)
		_, last := f.WriteAt(mark, size)
		return errors.Join(first, last)
	}
	if err := step(0); err != nil {
		t.Fatal(err)
	}
	go func() {
		for n := 1; step(n) == nil; n++ { // until the file is closed
		}
	}()
	if _, err := d.snapshot(fault, newClock(time.Now()), func(frozen bool) {
		if frozen {
			running.Lock()
		} else {
			running.Unlock()
		}
	}); err != nil {
		t.Fatal(err)
	}
	if err := step(0); err != nil { // blocks if the node was left frozen
		t.Fatal(err)
	}
	if db := readImage(t, d.copyFor(fault))["db"]; len(db) != size+4 || db[0]-db[size] > 1 {
		t.Fatalf("the copy shows a state that never was: %x and %x", db[:4], db[size:])
	}
}
