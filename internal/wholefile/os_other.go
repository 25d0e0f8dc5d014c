//go:build !windows

package wholefile

import (
	"errors"
	"os"
)

func createPrivate(name string) (*os.File, error) {
	return os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
}

// MakeDir makes a folder whose files only its owner can read, and any folders above it.
// One that exists is left as it is.
func MakeDir(dir string) error { return os.MkdirAll(dir, 0o700) }

// Rename moves a file, in place of any other of the new name.
func Rename(from, to string) error { return os.Rename(from, to) }

// SyncDir makes a folder's names durable.
func SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
