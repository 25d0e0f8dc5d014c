package keystead

import (
	"errors"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/store"
)

// Errors that callers can tell apart with errors.Is.
var (
	ErrNoVault    = kv.ErrNoVault
	ErrExists     = errors.New("already exists")
	ErrInUse      = store.ErrInUse
	ErrDamaged    = kv.ErrDamaged
	ErrPassphrase = errors.New("wrong passphrase")
	ErrLocked     = core.ErrLocked
	ErrNotFound   = core.ErrNotFound
	ErrNotPaired  = core.ErrNotPaired
	// ErrJoining says that a Join was cut short. Connect or Sync completes it.
	ErrJoining   = core.ErrJoining
	ErrLocalOnly = errors.New("some edits are still local-only, on this device alone")
	ErrUnreached = errors.New("no mailbox and no other device answered")
	ErrBehind    = errors.New("this device is behind")
	ErrClosed    = errors.New("the vault is closed")
)
