package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"
)

// Errors that callers can tell apart.
var (
	// ErrInUse says that another process has the folder.
	ErrInUse = errors.New("the vault is open in another process")
	// ErrReadOnly says that the folder can be read and not written.
	ErrReadOnly = errors.New("the vault's folder is read-only")
	// ErrNoLocks says that the folder's file system cannot keep a second process out.
	ErrNoLocks = errors.New("the vault's folder is on a file system that cannot lock files, such as some network shares")
	// ErrReplaced says that the folder no longer holds what this process left there.
	ErrReplaced = errors.New("a vault's folder cannot be shared, synced or restored while it is open")
	// ErrMaybeSaved says that a commit failed so late that the next Open may find it.
	ErrMaybeSaved = errors.New("the change may or may not have been saved")
)

var errInMemory = fmt.Errorf("%w until its damaged store is rebuilt, which needs leave to write there and room for a second copy", ErrReadOnly)

// replaced says what another program has done to a file.
func replaced(path, deed string) error {
	return fmt.Errorf("another program has %s %s: %w", deed, filepath.Base(path), ErrReplaced)
}

func maybeSaved(cause error) error {
	if cause == nil || errors.Is(cause, ErrMaybeSaved) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrMaybeSaved, cause)
}

// refusesWrites reports whether a file that could not be opened for writing may yet be read.
func refusesWrites(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, errWriteProtected)
}

// explainLock names the cause if a file system has no locks to give.
func explainLock(err error) error {
	if errors.Is(err, syscall.ENOLCK) || errors.Is(err, errors.ErrUnsupported) {
		return fmt.Errorf("%w (%w)", ErrNoLocks, err)
	}
	return err
}
