package findings

import (
	"errors"

	"keystead.example/keystead/internal/vault/records"
)

// Errors that callers can tell apart.
var (
	ErrLocked    = errors.New("the vault is locked")
	ErrNotPaired = errors.New("this device is no longer paired")
	ErrJoining   = errors.New("this device has not received the whole vault yet")
	ErrNotFound  = records.ErrNotFound
)
