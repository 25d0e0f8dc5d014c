package keystead

import "errors"

// Errors that callers can tell apart with errors.Is.
var (
	ErrNoVault    = errors.New("no vault in this folder")
	ErrExists     = errors.New("already exists")
	ErrInUse      = errors.New("the vault is open in another process")
	ErrDamaged    = errors.New("the vault's store is damaged")
	ErrPassphrase = errors.New("wrong passphrase")
	ErrLocked     = errors.New("the vault is locked")
	ErrNotFound   = errors.New("not found")
	ErrNotPaired  = errors.New("this device is no longer paired")
	ErrLocalOnly  = errors.New("some edits are still only on this device")
	ErrClosed     = errors.New("the vault is closed")
)
