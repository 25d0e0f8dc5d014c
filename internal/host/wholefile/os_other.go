//go:build !windows

package wholefile

import (
	"errors"
	"os"
	"syscall"
)

func createPrivate(name string) (*os.File, error) {
	f, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		hold(f)
	}
	return f, err
}

// MakeDir makes a folder whose files only its owner can read, and any folders above it.
// One that exists is left as it is.
func MakeDir(dir string) error { return os.MkdirAll(dir, 0o700) }

// Rename moves a file, in place of any other of the new name.
func Rename(from, to string) error { return os.Rename(from, to) }

// SyncDir makes a folder's names durable. It passes over a folder that we may not read, and a file system that cannot flush folders.
func SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err == nil {
		err = errors.Join(f.Sync(), f.Close())
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

var fullErrors = []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT}
