// Package wholefile writes files that appear whole or not at all.
package wholefile

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Write has fill write a temporary file that only its owner can read, flushes it,
// and has place give it its name: [Rename] replaces a file, and [os.Link] never does.
// The name is durable only after [SyncDir].
func Write(name string, place func(temporary, name string) error, fill func(*os.File) error) error {
	f, err := createPrivate(filepath.Join(filepath.Dir(name), ".keystead-"+rand.Text()))
	if err != nil {
		if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
			pathErr.Op, pathErr.Path = "create", name
		}
		return err
	}
	defer os.Remove(f.Name()) //nolint:errcheck // it is gone already after a rename
	defer f.Close()
	if err := fill(f); err != nil {
		return err
	}
	if err := errors.Join(f.Sync(), f.Close()); err != nil {
		return err
	}
	return place(f.Name(), name)
}
