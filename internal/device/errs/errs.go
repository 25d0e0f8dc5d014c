// Package errs has the library's errors that the packages below it return, and the ways to combine them.
package errs

import (
	"errors"
	"fmt"
	"strings"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/replica"
)

// The library gives each of these under the same name, and says what it means.
var (
	ErrExists       = errors.New("already exists")
	ErrPassphrase   = errors.New("wrong passphrase")
	ErrLocalOnly    = errors.New("some edits are still local-only, on this device alone")
	ErrUnreached    = errors.New("no mailbox and no other device answered")
	ErrBehind       = errors.New("this device is behind")
	ErrClosed       = errors.New("the vault is closed")
	ErrIncomplete   = errors.New("an attachment has not arrived yet")
	ErrNoAnswer     = errors.New("no answer from the inviting device")
	ErrDeclined     = errors.New("the pairing was declined")
	ErrExpired      = errors.New("the code has expired")
	ErrDropsRemoval = errors.New("pairing the folder again would drop a removal")
)

// ErrVaultExists refuses to make a vault where there is one.
var ErrVaultExists = fmt.Errorf("a vault %w in this folder", ErrExists)

// ErrSlotsUnread puts off a move. The new vault has other mailbox slots, and the old one never syncs again.
var ErrSlotsUnread = Also(errors.New("this device has yet to read the mailboxes for edits that it, or a removed device, may have left there"), ErrUnreached)

// Also returns an error that reads as err does, and matches kind too.
func Also(err, kind error) error { return kindError{err, kind} }

type kindError struct {
	error
	kind error
}

func (e kindError) Unwrap() []error { return []error{e.error, e.kind} }

// Public makes an error of package records match the library's of the same name.
func Public(err error) error {
	switch {
	case errors.Is(err, records.ErrNotFound):
		return Also(err, replica.ErrNotFound)
	case errors.Is(err, records.ErrExists):
		return Also(err, ErrExists)
	case errors.Is(err, records.ErrChanged):
		return Also(err, storage.ErrChanged)
	}
	return err
}

// Sentence is several errors on one line.
type Sentence []error

func (s Sentence) Error() string   { return strings.Join(lists.Map(s, error.Error), "; ") }
func (s Sentence) Unwrap() []error { return s }

// UnsavedError is the failure of a write that has left no trace.
type UnsavedError struct{ Cause error }

func (e UnsavedError) Error() string { return "nothing was saved: " + e.Cause.Error() }
func (e UnsavedError) Unwrap() error { return e.Cause }
