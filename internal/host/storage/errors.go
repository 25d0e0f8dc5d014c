package storage

import (
	"errors"
	"fmt"
	"syscall"

	"keystead.example/keystead/internal/vault/kv"
)

// Errors that callers can tell apart. A store that has no room fails with syscall.ENOSPC.
var (
	// ErrInUse says that another process has the folder.
	ErrInUse = errors.New("the vault is open in another process")
	// ErrReadOnly says that the folder can be read and not written.
	ErrReadOnly = kv.ErrReadOnly
	// ErrNoLocks says that the folder's file system cannot keep a second process out.
	ErrNoLocks = errors.New("the vault's folder is on a file system that cannot lock files, such as some network shares")
	// ErrReplaced says that the folder no longer holds what this process left there.
	ErrReplaced = errors.New("a vault's folder cannot be shared, synced or restored while it is open")
	// ErrMaybeSaved says that a commit failed so late that the next Open may find it.
	ErrMaybeSaved = errors.New("the change may or may not have been saved")
	// ErrChanged says that another process changed the vault while it was being read.
	ErrChanged = errors.New("another process changed the vault while it was being read")
	// ErrInterrupted ends work in turns that must be begun again.
	ErrInterrupted = errors.New("the rewriting of the store was interrupted")
	// ErrNotEarlier says that a store is only a second name of the vault's own, which a pairing left when it was cut short.
	ErrNotEarlier = errors.New("the store that was set aside is still the folder's vault")

	// ErrErased says that the device has retired, and that its folder has just been erased.
	ErrErased = fmt.Errorf("%w: it has retired, and is erased", kv.ErrNoVault)
	// ErrInMemory refuses a write to remains that have been sealed.
	ErrInMemory = fmt.Errorf("%w until its damaged store is rebuilt, which needs leave to write there and room for a second copy", ErrReadOnly)
	// ErrTally is the damage that no entry's checksum shows.
	ErrTally = fmt.Errorf("%w: an entry is missing or out of date", kv.ErrDamaged)
)

// MaybeSaved marks an error, if there is one, as having come too late to be sure of.
func MaybeSaved(cause error) error {
	if cause == nil || errors.Is(cause, ErrMaybeSaved) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrMaybeSaved, cause)
}

// IsDiskFault reports whether the disk has failed to read something. A salvage may get round that.
func IsDiskFault(err error) bool { return errors.Is(err, syscall.EIO) }
