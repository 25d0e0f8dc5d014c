//go:build unix

package keystead_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keystead.example/keystead"
)

// replaceWithCopy does to a file or a folder what a file-sync tool does. The bytes stay the same.
func (w *world) replaceWithCopy(path string) {
	w.Helper()
	if data, err := os.ReadFile(path); err == nil {
		w.ok(errors.Join(os.WriteFile(path+".tmp", data, 0o600), os.Rename(path+".tmp", path)))
	} else {
		w.ok(errors.Join(os.CopyFS(path+".tmp", os.DirFS(path)), os.Rename(path, path+".old"), os.Rename(path+".tmp", path)))
	}
}

func isClosed(d *device) bool {
	select {
	case <-d.Done():
		return true
	default:
		return false
	}
}

func TestADeviceWhoseFilesWereReplacedAcknowledgesNothing(t *testing.T) {
	for _, name := range []string{"vault.db", "vault.tail", "lock", "."} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			all := w.fleet(2)
			writer, d := all[0], all[1]
			w.replaceWithCopy(filepath.Join(d.options.Dir, name))
			edit := w.set(writer, "bank", "one")
			w.eventually("the device closes itself", func() bool { return isClosed(d) })
			if _, err := d.Status(); !errors.Is(err, keystead.ErrReplaced) || writer.Synced(edit) {
				t.Fatalf("its status is %v, and synced is %t", err, writer.Synced(edit))
			}
			w.reopen(d)
			d.Connect()
			w.converge(all...)
			w.expect(d, "bank", "one")
		})
	}
}

func TestCloseSaysThatEarlierSavesWentWithTheFiles(t *testing.T) {
	virtual(t, testCloseSaysThatEarlierSavesWentWithTheFiles)
}

func testCloseSaysThatEarlierSavesWentWithTheFiles(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "bank", "one")
	w.ok(os.RemoveAll(d.options.Dir))
	if err := d.Close(); !errors.Is(err, keystead.ErrReplaced) {
		t.Fatalf("got %v", err)
	}
}

// An exact copy of the tail shows only once it lacks a commit, which is then rescued from memory.
func TestASaveThatMayAppearIsNotCalledUnsaved(t *testing.T) {
	virtual(t, testASaveThatMayAppearIsNotCalledUnsaved)
}

func testASaveThatMayAppearIsNotCalledUnsaved(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "bank", "zero")
	w.set(d, "bank", "one")
	w.replaceWithCopy(filepath.Join(d.options.Dir, "vault.tail"))
	_, err := d.Put(keystead.Change{Path: "bank", Set: map[string]string{"password": "two"}})
	if !errors.Is(err, keystead.ErrMaybeSaved) || strings.Contains(err.Error(), "nothing was saved") {
		t.Fatalf("got %v", err)
	}
	w.reopen(d)
	w.expect(d, "bank", "two")
}

func TestWhatWritesNothingNoticesReplacedFilesToo(t *testing.T) {
	virtual(t, testWhatWritesNothingNoticesReplacedFilesToo)
}

func testWhatWritesNothingNoticesReplacedFilesToo(t *testing.T) {
	for name, use := range map[string]func(*device) error{
		"status": func(d *device) error { _, err := d.Status(); return err },
		"the same value": func(d *device) error {
			_, err := d.Put(keystead.Change{Path: "bank", Set: map[string]string{"password": "one"}})
			return err
		},
	} {
		w := newWorld(t, 0, 0)
		d := w.create("only")
		w.set(d, "bank", "one")
		w.ok(os.RemoveAll(d.options.Dir))
		if err := use(d); !errors.Is(err, keystead.ErrReplaced) || !isClosed(d) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
