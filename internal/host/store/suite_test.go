package store

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/storagetest"
)

func TestFilesPassTheSuite(t *testing.T) { storagetest.Run(t, newMedium) }

// watchedFiles tells its medium of each flush, in place of making it. bbolt's own are out of reach: power_test.go covers those.
type watchedFiles struct {
	Files
	medium *storagetest.Medium
}

func (w watchedFiles) Lock(dir string, create bool) (storage.Folder, error) {
	held, err := w.Files.Lock(dir, create)
	if err != nil {
		return nil, err
	}
	flush := func() error {
		if w.medium.AtWrite == nil {
			return nil
		}
		return w.medium.AtWrite()
	}
	f := held.(heldFolder)
	f.SkipFlushes()
	f.flush, f.flushDir = func(*os.File) error { return flush() }, func(string) error { return flush() }
	return f, nil
}

func newMedium(t *testing.T) *storagetest.Medium {
	root := t.TempDir()
	m := &storagetest.Medium{Dir: filepath.Join(root, "device")}
	m.Storage = watchedFiles{medium: m}
	m.Copy = func() *storagetest.Medium {
		left := newMedium(t)
		ok(t, os.CopyFS(filepath.Dir(left.Dir), os.DirFS(root)))
		return left
	}
	m.Clear = func() { ok(t, os.RemoveAll(m.Dir)) }
	m.Alter = func(change func([]byte) bool) {
		ok(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			data, err := os.ReadFile(path)
			if err != nil || !change(data) {
				return err
			}
			return os.WriteFile(path, data, 0o600)
		}))
	}
	return m
}
