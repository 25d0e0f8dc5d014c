package keystead

import (
	"context"
	"errors"
	"iter"
	"syscall"

	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/removal"
	"keystead.example/keystead/internal/vault/replica"
)

// Errors that callers can tell apart with errors.Is.
var (
	ErrNoVault    = kv.ErrNoVault
	ErrExists     = errs.ErrExists
	ErrInUse      = storage.ErrInUse
	ErrDamaged    = kv.ErrDamaged
	ErrPassphrase = errs.ErrPassphrase
	ErrLocked     = replica.ErrLocked
	ErrNotFound   = replica.ErrNotFound
	ErrNotPaired  = replica.ErrNotPaired
	// ErrJoining says that a Join was cut short. Connect or Sync completes it.
	ErrJoining   = replica.ErrJoining
	ErrLocalOnly = errs.ErrLocalOnly
	ErrUnreached = errs.ErrUnreached
	ErrBehind    = errs.ErrBehind
	ErrClosed    = errs.ErrClosed

	// ErrDoubt says that an answer rests on a Doubt of ScopeValue. See DoubtError.
	ErrDoubt = errors.New("this device may be out of date")
	// ErrNotRefilled refuses new keys to a restored device that has not caught up. See RenewAnyway and Recovery.CheckRestored.
	ErrNotRefilled = replica.ErrNotRefilled
	// ErrInvalid refuses an argument, such as a path, a name or a pairing code.
	ErrInvalid = records.ErrInvalid
	// ErrIncomplete says that an attachment has not wholly arrived yet. Such an error is an ErrNotFound too.
	ErrIncomplete = errs.ErrIncomplete
	// ErrPartial says that an export or a backup might lack records or have old values, because of a Doubt.
	// ExportPartial gives what there is, and Backup has written it.
	ErrPartial = errors.New("the export would not be the whole vault")
	// ErrMoved refuses a save to a vault that the owner has left, since whoever has its paper key could read it.
	// Join follows to the new vault, and Vault.Stay takes the move back.
	ErrMoved = errors.New("the owner has moved to a new vault")
	// ErrUnconfirmed refuses PurgeHistory or ReplacePaperKey while an acceptance, a discard, a purge or a restore from the trash
	// has not been confirmed by every paired device. It names those. Sync with them, or remove one that is gone.
	// A purge of a whole record waits only for another device's purge or discard in that record.
	ErrUnconfirmed = records.ErrUnconfirmed
	// ErrRetiring says that this device has asked to be retired, and is not removed yet. It refuses saves, and ends a Retire that has waited in vain.
	ErrRetiring = replica.ErrRetiring
	// ErrSolePurges refuses Retire while Unpurge could bring back here what it perhaps cannot elsewhere. ForgetPurged ends that.
	ErrSolePurges = replica.ErrSolePurges
	// ErrKeystore says that the link key is wrapped, and that Options.Keystore is missing or has failed.
	// If its key is gone for good, Join or Recover in the same folder keeps all that the folder holds.
	ErrKeystore = keys.ErrKeystore
	// ErrChanged says that a Reader needs data that the app has erased since. Open another.
	// From Resolve and PurgeVersions, it says that a record is no longer as the owner saw it. Ask again.
	ErrChanged = storage.ErrChanged

	// These end a pairing. All but ErrNoAnswer reach both sides.
	ErrNoAnswer  = errs.ErrNoAnswer
	ErrNameTaken = removal.ErrNameTaken
	ErrDeclined  = errs.ErrDeclined
	ErrExpired   = errs.ErrExpired
	// ErrDropsRemoval refuses to pair a folder again while a device that it had removed is paired.
	ErrDropsRemoval = errs.ErrDropsRemoval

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
	ErrMaybeSaved = storage.ErrMaybeSaved
	// ErrReplaced says that another program, such as a file-sync tool, has replaced or removed the
	// files of an open vault. The vault closes itself.
	ErrReplaced = storage.ErrReplaced
	// ErrReadOnly refuses a change in a folder that can only be read. Reading, Export and Backup work there.
	ErrReadOnly = storage.ErrReadOnly
	// ErrNoLocks says that the folder is on a file system that cannot keep a second process out.
	ErrNoLocks = storage.ErrNoLocks
)

// errorCodes is the one table of errors: it also says which cross a daemon's socket.
// It has the error that matters most first, since one error may match several.
var errorCodes = []struct {
	err  error
	code string
}{
	{ErrMaybeSaved, "maybe-saved"}, {ErrReplaced, "replaced"}, {ErrDamaged, "damaged"}, {ErrKeystore, "keystore"},
	{ErrReadOnly, "read-only"}, {syscall.ENOSPC, "no-space"}, {ErrNoLocks, "no-locks"}, {ErrClosed, "closed"},
	{ErrNoVault, "no-vault"}, {ErrInUse, "in-use"}, {ErrChanged, "changed"},
	{ErrPassphrase, "passphrase"}, {ErrLocked, "locked"}, {ErrNotPaired, "not-paired"}, {ErrJoining, "joining"}, {ErrNotRefilled, "not-refilled"}, {ErrMoved, "moved"},
	{ErrUnconfirmed, "unconfirmed"}, {ErrRetiring, "retiring"}, {ErrSolePurges, "sole-purges"},
	{ErrNameTaken, "name-taken"}, {ErrDeclined, "declined"}, {ErrExpired, "expired"}, {ErrNoAnswer, "no-answer"},
	{ErrDropsRemoval, "drops-removal"}, {ErrListOrder, "list-order"}, {ErrPartial, "partial"}, {ErrSigner, "signer"},
	{ErrIncomplete, "incomplete"}, {ErrDoubt, "in-doubt"}, {ErrNotFound, "not-found"}, {ErrExists, "exists"}, {ErrInvalid, "invalid"},
	{ErrUnreached, "unreached"}, {ErrBehind, "behind"}, {ErrLocalOnly, "local-only"},
	{context.DeadlineExceeded, "timeout"}, {context.Canceled, "canceled"},
}

// ErrorCodes yields each code that ErrorCode can give but "other", with its error.
func ErrorCodes() iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for _, known := range errorCodes {
			if !yield(known.code, known.err) {
				return
			}
		}
	}
}

// ErrorCode names the error of this package that err matches, for programs that cannot use errors.Is:
// "not-found" for ErrNotFound, and so on. It is "no-space" for a full disk, "timeout" or "canceled"
// for a context that has ended, "other" for any other error, and empty for nil.
func ErrorCode(err error) string {
	if err == nil {
		return ""
	}
	for _, known := range errorCodes {
		if wholefile.Is(err, known.err) {
			return known.code
		}
	}
	return "other"
}
