package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"keystead.example/keystead/internal/host/storage"
)

// replaced says what another program has done to a file.
func replaced(path, deed string) error {
	return fmt.Errorf("another program has %s %s: %w", deed, filepath.Base(path), storage.ErrReplaced)
}

// refusesWrites reports whether a file that could not be opened for writing may yet be read.
func refusesWrites(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, errWriteProtected)
}

// explainLock names the cause if a file system has no locks to give.
func explainLock(err error) error {
	if errors.Is(err, syscall.ENOLCK) || errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("%w (%w)", storage.ErrNoLocks, err)
	}
	return err
}
