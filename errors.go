package keystead

import (
	"errors"

	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/members/keys"
	"keystead.example/keystead/internal/vault/members/removal"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/replica"
)

// Errors that callers can tell apart with errors.Is.
var (
	ErrNoVault    = kv.ErrNoVault
	ErrExists     = errors.New("already exists")
	ErrInUse      = store.ErrInUse
	ErrDamaged    = kv.ErrDamaged
	ErrPassphrase = errors.New("wrong passphrase")
	ErrLocked     = replica.ErrLocked
	ErrNotFound   = replica.ErrNotFound
	ErrNotPaired  = replica.ErrNotPaired
	// ErrJoining says that a Join was cut short. Connect or Sync completes it.
	ErrJoining   = replica.ErrJoining
	ErrLocalOnly = errors.New("some edits are still local-only, on this device alone")
	ErrUnreached = errors.New("no mailbox and no other device answered")
	ErrBehind    = errors.New("this device is behind")
	ErrClosed    = errors.New("the vault is closed")

	// ErrInvalid refuses an argument, such as a path, a name or a pairing code.
	ErrInvalid = records.ErrInvalid
	// ErrIncomplete says that an attachment has not wholly arrived yet. Such an error is an ErrNotFound too.
	ErrIncomplete = errors.New("an attachment has not arrived yet")
	// ErrPartial says that an export might lack records or have old values: this device has edits that are
	// held or that it cannot read, or is joining, or was restored. ExportPartial gives what there is.
	ErrPartial = errors.New("the export would not be the whole vault")
	// ErrMoved refuses a save to a vault that the owner has left, since whoever has its paper key could read it.
	// Join follows to the new vault, and Vault.Stay takes the move back.
	ErrMoved = errors.New("the owner has moved to a new vault")
	// ErrKeystore says that the link key is wrapped, and that Options.Keystore is missing or has failed.
	// If its key is gone for good, Join or Recover in the same folder keeps all that the folder holds.
	ErrKeystore = keys.ErrKeystore
	// ErrChanged says that a Reader needs data that the app has erased since. Open another.
	// From Resolve and PurgeVersions, it says that a record is no longer as the owner saw it. Ask again.
	ErrChanged = store.ErrChanged

	// These end a pairing. All but ErrNoAnswer reach both sides.
	ErrNoAnswer  = errors.New("no answer from the inviting device")
	ErrNameTaken = removal.ErrNameTaken
	ErrDeclined  = errors.New("the pairing was declined")
	ErrExpired   = errors.New("the code has expired")
	// ErrDropsRemoval refuses to pair a folder again while a device that it had removed is paired.
	ErrDropsRemoval = errors.New("pairing the folder again would drop a removal")

	// ErrClock is never returned.
	//
	// Deprecated: a recovery reads no clock.
	ErrClock = errors.New("this device's clock is behind")
	// ErrSigner refuses a backup that the device in Recovery.Signer did not sign.
	ErrSigner = errors.New("another device signed this backup")

	// ErrListOrder refuses a server list that is older than the vault's, or is not from its publisher.
	// ReplaceServers adopts such a list.
	ErrListOrder = replica.ErrListOrder

	// ErrMaybeSaved says that the disk failed so late in a save that the change may yet appear.
	// After any other error it does not. If the change was of the passphrase, keep both.
	ErrMaybeSaved = store.ErrMaybeSaved
	// ErrReplaced says that another program, such as a file-sync tool, has replaced or removed the
	// files of an open vault. The vault closes itself.
	ErrReplaced = store.ErrReplaced
	// ErrReadOnly refuses a change in a folder that can only be read. Reading, Export and Backup work there.
	ErrReadOnly = store.ErrReadOnly
	// ErrNoLocks says that the folder is on a file system that cannot keep a second process out.
	ErrNoLocks = store.ErrNoLocks
)

// unsavedError is the failure of a write that has left no trace.
type unsavedError struct{ cause error }

func (e unsavedError) Error() string { return "nothing was saved: " + e.cause.Error() }
func (e unsavedError) Unwrap() error { return e.cause }
