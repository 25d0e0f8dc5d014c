package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/kit"
)

// The exit codes. Scripts rely on them.
const (
	exitError       = 1
	exitUsage       = 2
	exitPassphrase  = 3
	exitLocalOnly   = 4
	exitAlarm       = 5
	exitNotFound    = 6
	exitNotCurrent  = 7
	exitInterrupted = 130
)

// failure gives an error an exit code or a hint of its own.
type failure struct {
	error
	code int
	hint string
}

func (f failure) Unwrap() error { return f.error }

func usagef(format string, args ...any) error {
	return failure{error: fmt.Errorf(format, args...), code: exitUsage}
}

func withHint(err error, format string, args ...any) error {
	inner, _ := errors.AsType[failure](err)
	return failure{error: err, code: inner.code, hint: fmt.Sprintf(format, args...)}
}

// reworded is one of the library's errors in words that suit the command.
type reworded struct {
	kind error
	text string
}

func (e reworded) Error() string { return e.text }
func (e reworded) Unwrap() error { return e.kind }

func reword(kind error, format string, args ...any) error {
	return reworded{kind, fmt.Sprintf(format, args...)}
}

// exitStatus ends a command that has already said all there is to say.
type exitStatus int

func (e exitStatus) Error() string { return fmt.Sprintf("exit status %d", int(e)) }

var (
	errDeclined = errors.New("not confirmed, so nothing was done")
	errUnshown  = errors.New("some stored edits are not shown")
)

// advice is the exit code and the way out for each error that has a general one.
var advice = []failure{
	{kit.ErrFilePassword, exitPassphrase, "give the file's own password, and --key-file if it has one"},
	{keystead.ErrPassphrase, exitPassphrase, "each device has its own; if this one's is lost, run `keystead recover --keep-others` with the paper key"},
	{keystead.ErrLocked, exitPassphrase, "run this in a terminal, set KEYSTEAD_PASSPHRASE_FILE, or `keystead unlock` a running daemon"},
	{keystead.ErrLocalOnly, exitLocalOnly, "nothing is lost; let another device sync, then sync again (`keystead doctor` says what is in the way)"},
	{keystead.ErrUnreached, exitNotCurrent, "edits made elsewhere may be missing here; `keystead doctor` says what is in the way"},
	{keystead.ErrBehind, exitNotCurrent, "sync again, with a longer --timeout on a slow link, or while the other devices are online"},
	{errUnshown, exitNotCurrent, ""},
	{keystead.ErrNotFound, exitNotFound, ""},
	{keystead.ErrListOrder, exitError, "if you trust this list, or did not choose the present one, pass --yes"},
	{keystead.ErrNoVault, exitError, "run `keystead init` to make one or `keystead join` to pair this device; --dir picks another folder"},
	{keystead.ErrInUse, exitError, "close the app that has it open, or try again when the other command has finished"},
	{keystead.ErrReplaced, exitError, "keep the folder out of file-sync tools and shares, and give each machine its own with `keystead join`; `keystead log` shows what this one holds"},
	{keystead.ErrMaybeSaved, exitError, "the disk may be full or failing; once it works, `keystead log` shows whether the change is there, and the command can be run again"},
	{keystead.ErrReadOnly, exitError, "records can be read, exported and backed up here; to change or sync them, make the folder writable or move it to a disk that is, and run keystead as the user who owns its files"},
	{keystead.ErrKeystore, exitError, "use that app; if its key is lost, `keystead join` or `keystead recover` in this folder keeps all that it holds"},
	{keystead.ErrNoLocks, exitError, "move the folder to a local disk, and name it with --dir"},
	{keystead.ErrDamaged, exitError, "keep this folder; pair again into a new one with `keystead join --dir NEW`, or use `keystead recover --backup FILE --dir NEW`"},
	{keystead.ErrNotPaired, exitError, "its records are still readable; follow the alarm in `keystead status`, or run `keystead invite` on a paired device and `keystead join` here"},
	{keystead.ErrJoining, exitError, "run `keystead sync` while another device is online"},
	{syscall.ENOSPC, exitError, "free some space and run it again; what was saved earlier is intact"},
	{daemon.ErrNoDaemon, exitError, "start one with `keystead daemon`"},
	{daemon.ErrNoSocket, exitError, "read-only disks, memory sticks and many network shares cannot hold a socket; move the folder to a local disk, or use commands with no daemon"},
	{daemon.ErrPairing, exitError, "confirm the check code on the inviting device, or interrupt the join; then try again"},
	{keystead.ErrDropsRemoval, exitError, "if that device is not in your hands, run `keystead devices remove ID --paper` on the inviting device first; if it is, run `keystead join --drop-removals`"},
	{keystead.ErrSigner, exitError, "a thief may have replaced the file, so try another backup; a device also gets a new ID from `renew`, `recover` and pairing again"},
	{daemon.ErrVersion, exitError, "restart the daemon"},
	{daemon.ErrNotOwner, exitError, "run keystead as the user who owns the folder"},
	{daemon.ErrSilent, exitError, "resume or restart that process"},
	{daemon.ErrInterrupted, exitError, "a change is saved whole or not at all; `keystead log` shows which, and the command can be run again"},
}

// report prints err, then what to try, and returns the exit code.
func (a *app) report(cmd *cobra.Command, err error) int {
	if err == nil {
		return 0
	}
	if status, ok := errors.AsType[exitStatus](err); ok {
		return int(status)
	}
	interrupted := a.ctx.Err() != nil && errors.Is(err, context.Canceled)
	if interrupted && !errors.Is(err, daemon.ErrInterrupted) {
		a.say("interrupted")
		return exitInterrupted
	}
	f := failure{code: exitError}
	for _, known := range advice {
		if wholefile.Is(err, known.error) {
			f = known
			break
		}
	}
	if own, ok := errors.AsType[failure](err); ok {
		if own.code == exitUsage {
			f = failure{code: exitUsage, hint: "see `" + cmd.CommandPath() + " --help`"}
		}
		f.code = cmp.Or(own.code, f.code)
		if own.hint != "" {
			f.hint = own.hint
		}
	}
	if interrupted {
		a.say("interrupted before the vault answered, so a change may have been saved")
		f.code = exitInterrupted
	} else {
		a.say("error: %s", strings.Join(strings.Fields(err.Error()), " "))
	}
	if f.hint != "" {
		a.say("hint: %s", f.hint)
	}
	return f.code
}
