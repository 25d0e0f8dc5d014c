package daemon

import (
	"errors"
	"slices"
	"syscall"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/wholefile"
)

// Errors that callers can tell apart with errors.Is.
var (
	ErrRunning     = errors.New("a daemon is already running for this folder")
	ErrNoDaemon    = errors.New("no daemon is running for this folder")
	ErrPairing     = errors.New("`keystead join` is pairing this device")
	ErrVersion     = errors.New("the running daemon is from another version of keystead")
	ErrNotOwner    = errors.New("the control socket belongs to another user")
	ErrNoSocket    = errors.New("the daemon cannot make its control socket in the vault's folder")
	ErrSilent      = errors.New("the process that has the vault open does not answer")
	ErrInterrupted = errors.New("the process that had the vault open stopped before it answered")
)

var (
	errProtocol = errors.New("unexpected frame on the control socket")
	errTooLarge = errors.New("more than 2 GiB in one request or reply")
	// errAgain says that a call did nothing that may not be done twice, and should go to the next host.
	errAgain = errors.New("the host is closing")
	// errUnproven says that a call has not run, because this session has yet to give the passphrase.
	errUnproven = errors.New("the passphrase is needed")
)

// knownErrors keep their identity across the socket, by position: only append.
var knownErrors = []error{
	errAgain, errUnproven, ErrNoDaemon, ErrInterrupted,
	keystead.ErrNoVault, keystead.ErrExists, keystead.ErrInUse, keystead.ErrDamaged,
	keystead.ErrPassphrase, keystead.ErrLocked, keystead.ErrNotFound, keystead.ErrNotPaired,
	keystead.ErrLocalOnly, keystead.ErrClosed,
	syscall.ENOSPC, keystead.ErrJoining,
	keystead.ErrUnreached, keystead.ErrBehind,
	keystead.ErrMaybeSaved, keystead.ErrReplaced, keystead.ErrReadOnly,
	keystead.ErrListOrder,
	keystead.ErrInvalid, keystead.ErrIncomplete, keystead.ErrKeystore,
	keystead.ErrNameTaken, keystead.ErrDeclined, keystead.ErrExpired,
	keystead.ErrChanged, keystead.ErrDropsRemoval,
}

// remoteError is an error as the host reported it.
type remoteError struct {
	Message string
	Known   []int // positions in knownErrors
}

func newRemoteError(err error) *remoteError {
	e := &remoteError{Message: err.Error()}
	for i, known := range knownErrors {
		if wholefile.Is(err, known) {
			e.Known = append(e.Known, i)
		}
	}
	return e
}

func (e *remoteError) Error() string { return e.Message }

func (e *remoteError) Is(target error) bool {
	i := slices.Index(knownErrors, target)
	return i >= 0 && slices.Contains(e.Known, i)
}
