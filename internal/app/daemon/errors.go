package daemon

import (
	"errors"
	"fmt"
	"maps"
	"slices"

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
	errRevoked  = fmt.Errorf("the command was cut short: %w", keystead.ErrLocked)
)

// knownErrors keep their identity across the socket, by code: the library's, and these.
var knownErrors = func() map[string]error {
	all := map[string]error{"again": errAgain, "unproven": errUnproven, "no-daemon": ErrNoDaemon, "interrupted": ErrInterrupted}
	maps.Insert(all, keystead.ErrorCodes())
	// The end of the host's context must not pass for the end of the caller's.
	delete(all, "timeout")
	delete(all, "canceled")
	return all
}()

// remoteError is an error as the host reported it.
type remoteError struct {
	Message string
	Codes   []string // of the knownErrors that it matched
}

func newRemoteError(err error) *remoteError {
	e := &remoteError{Message: err.Error()}
	for code, known := range knownErrors {
		if wholefile.Is(err, known) {
			e.Codes = append(e.Codes, code)
		}
	}
	return e
}

func (e *remoteError) Error() string { return e.Message }

func (e *remoteError) Is(target error) bool {
	return slices.ContainsFunc(e.Codes, func(code string) bool { return errors.Is(knownErrors[code], target) })
}
