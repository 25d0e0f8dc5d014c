package exit

import (
	"syscall"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/kit"
)

// advice is the exit code and the way out for each error that has a general one.
var advice = []Failure{
	{kit.ErrFilePassword, Passphrase, "give the file's own password, and --key-file if it has one"},
	{keystead.ErrPassphrase, Passphrase, "each device has its own; if this one's is lost, run `keystead recover --keep-others` with the paper key"},
	{keystead.ErrLocked, Passphrase, "run this in a terminal, set KEYSTEAD_PASSPHRASE_FILE, or `keystead unlock` a running daemon"},
	{keystead.ErrLocalOnly, LocalOnly, "nothing is lost; let another device sync, then sync again (`keystead doctor` says what is in the way)"},
	{keystead.ErrUnreached, NotCurrent, "your edits are safe on this device, but those made elsewhere may be missing; `keystead doctor` says what is in the way"},
	{keystead.ErrBehind, NotCurrent, "your edits are safe on this device; sync again, with a longer --timeout on a slow link, or while the other devices are online"},
	{keystead.ErrDoubt, NotCurrent, "`keystead status` says how to end that doubt"},
	{keystead.ErrPartial, NotCurrent, "`keystead status` says how to end that doubt; then run this again"},
	{keystead.ErrUnconfirmed, NotCurrent, "run `keystead sync` here, on each device named, and here again, or `keystead devices remove NAME` if one is gone; if the wait goes on, `keystead status` there says why, such as an old release or a copied folder"},
	{keystead.ErrRetiring, NotCurrent, "run `keystead sync` and `keystead devices confirm NAME` on another device, and `keystead devices retire` here again; to stay, `keystead devices retire --cancel`"},
	{keystead.ErrSolePurges, Error, "bring back what you still want with `keystead undo --paper`, give up the rest with `keystead purge --now`, and run this again"},
	{keystead.ErrIncomplete, NotCurrent, "run `keystead sync` while a device that has it is online"},
	{keystead.ErrNotFound, NotFound, ""},
	{keystead.ErrListOrder, Error, "if you trust this list, or did not choose the present one, pass --yes"},
	{keystead.ErrNoVault, Error, "run `keystead init` to make one or `keystead join` to pair this device; --dir picks another folder"},
	{keystead.ErrInUse, Error, "close the app that has it open, or try again when the other command has finished"},
	{keystead.ErrReplaced, Error, "keep the folder out of file-sync tools and shares, and give each machine its own with `keystead join`; `keystead log` shows what this one holds"},
	{keystead.ErrMaybeSaved, Error, "the disk may be full or failing; once it works, `keystead log` shows whether the change is there, and the command can be run again"},
	{keystead.ErrReadOnly, Error, "records can be read, exported and backed up here; to change or sync them, make the folder writable or move it to a disk that is, and run keystead as the user who owns its files"},
	{keystead.ErrKeystore, Error, "use that app; if its key is lost, `keystead join` or `keystead recover` in this folder keeps all that it holds"},
	{keystead.ErrNoLocks, Error, "move the folder to a local disk, and name it with --dir"},
	{keystead.ErrDamaged, Error, "keep this folder, and open it again, which rebuilds what it can; if its keys are lost, `keystead recover --keep-others --no-sync` here keeps its edits; if another error stays, save what is left with `keystead export FILE`, and pair again into a new one with `keystead join --dir NEW`, or use `keystead recover --backup FILE --dir NEW`"},
	{keystead.ErrNotRefilled, Error, "if it cannot sync, add --no-sync; the edits in this folder are kept"},
	{keystead.ErrNotPaired, Error, "its records are still readable; follow the alarm in `keystead status`, or run `keystead invite` on a paired device and `keystead join` here"},
	{keystead.ErrJoining, Error, "run `keystead sync` while another device is online"},
	{syscall.ENOSPC, Error, "free some space and run it again; what was saved earlier is intact"},
	{daemon.ErrNoDaemon, Error, "start one with `keystead daemon`"},
	{daemon.ErrNoSocket, Error, "read-only disks, memory sticks and many network shares cannot hold a socket; move the folder to a local disk, or use commands with no daemon"},
	{daemon.ErrPairing, Error, "confirm the check code on the inviting device, or interrupt the join; then try again"},
	{keystead.ErrDropsRemoval, Error, "if that device is not in your hands, run `keystead devices remove ID --paper` on the inviting device first; if it is, run `keystead join --drop-removals`"},
	{keystead.ErrSigner, Error, "a thief may have replaced the file, so try another backup; a device also gets a new ID from `renew`, `recover` and pairing again"},
	{daemon.ErrVersion, Error, "run `keystead daemon restart`"},
	{daemon.ErrNotOwner, Error, "run keystead as the user who owns the folder"},
	{daemon.ErrSilent, Error, "resume or restart that process"},
	{daemon.ErrInterrupted, Error, "a change is saved whole or not at all; `keystead log` shows which, and the command can be run again"},
}

// Advise returns the exit code and the hint that an error has unless it carries its own.
func Advise(err error) Failure {
	for _, known := range advice {
		if wholefile.Is(err, known.Err) {
			return known
		}
	}
	return Failure{Code: Error}
}
