package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/progress"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/settings"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/desktop"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/device/naming"
	"keystead.example/keystead/internal/host/storage"
)

func (a *app) retireCmd() *cobra.Command {
	var yes, cancel bool
	var timeout time.Duration
	cmd := a.command("retire", "Hand this device's part to another, leave the vault, and erase this folder", 0, 0, func([]string) error {
		switch {
		case timeout <= 0:
			return exit.Usagef("--timeout must be more than zero")
		case cancel:
			return a.cancelRetiring()
		}
		err := a.retire(yes, timeout)
		switch {
		case errors.Is(err, storage.ErrErased): // Opening the folder has finished what an earlier run began.
		case errors.Is(err, keystead.ErrNoVault): // No success, since a mistyped folder must not pass for an erased one.
			return exit.WithHint(err, "if an earlier run has retired it, delete what is left of that folder; otherwise --dir picks another")
		case err != nil:
			return err
		}
		return a.clearFolder()
	})
	cmd.Long = `Hand this device's part to another, leave the vault, and erase this folder.

Another device signs the removal, once it is unlocked, has all that this one
holds, and has read the mailboxes. Nothing is erased before that. The command
can be stopped at any point, and run again.
Afterwards run "keystead devices confirm NAME" on each other device.`
	yesFlag(cmd, &yes)
	cmd.Flags().BoolVar(&cancel, "cancel", false, "take back a request that has not been answered")
	cmd.Flags().DurationVar(&timeout, "timeout", 30*time.Second, "wait this long for another device")
	a.settings.Register(cmd, networkSettings...)
	return cmd
}

func (a *app) retire(yes bool, timeout time.Duration) error {
	if err := a.goOnline(daemon.Syncing); err != nil {
		return err
	}
	status, err := ask(a, ops.Status)
	if err != nil {
		return err
	}
	if err := a.console.Confirm(yes, "Retire %q? Once another device has all that it holds, it leaves the vault for good, and %s is erased.", status.Device, a.folder); err != nil {
		return err
	}
	if _, err := ask(a, ops.Conflicts); err != nil { // The passphrase is asked for before the time begins.
		return err
	}
	p := progress.Start("waiting for another device to take over")
	heir, err := call(a, ops.Retire, time.Now().Add(timeout))
	if p.Stop(); err != nil {
		return fmt.Errorf("retire: %w", err)
	}
	a.announced = true // There is no vault left to ask.
	self := status.Devices[slices.IndexFunc(status.Devices, func(d keystead.Device) bool { return d.Self })]
	console.Say("%q has all that this device held, and has removed it. Run `keystead devices confirm %s` on each other device, or `audit` there counts this one as lost.",
		heir.Name, naming.Device{ID: self.ID, Name: self.Name}.Argument())
	if status.BackupFolder != "" { // The setting is this device's alone, and no other can tell that it had it.
		console.Warn("this device made the backups in %s, and makes no more; unless another does, run `keystead config set backup-folder DIR` there", status.BackupFolder)
	}
	return nil
}

// clearFolder follows the erasing of the store, and deletes what the command keeps beside that.
func (a *app) clearFolder() error {
	a.askedOfRemovals = true
	if err := a.finish(); err != nil {
		return err
	}
	if service, err := desktop.ServiceFor(a.folder); err == nil && service.Installed() {
		if err := service.Uninstall(a.ctx); err != nil {
			console.Warn("%v; run `keystead daemon uninstall`", err)
		}
	}
	err := settings.Remove(a.folder)
	for _, name := range []string{"browsers.json", "git.notes", "control.sock", daemonLog, "lock"} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(a.folder, name)))
	}
	if os.Remove(a.folder) != nil {
		console.Say("%s has other files, which are left.", a.folder)
	}
	console.Say("retired: the vault is deleted here. Backups and copies of the folder are not, and deleted files can be read from a disk, so wipe it before you part with it.")
	return err
}

func (a *app) cancelRetiring() error {
	if _, err := ask(a, ops.CancelRetiring); err != nil {
		return fmt.Errorf("cancel: %w", err)
	}
	console.Say("this device stays, unless its removal is signed already; run `keystead sync` before you save anything")
	return nil
}

func asksToRetire(d keystead.Device) bool { return d.Retirement == keystead.RetirementAsked && !d.Self }

// confirmRetirements goes through the devices that have asked to retire, or those with a name, and reports whether there were any.
// It signs the removal of one that is still paired.
func (a *app) confirmRetirements(name string, yes bool) (met bool, err error) {
	status, err := ask(a, ops.Status)
	if err != nil {
		return false, err
	}
	ids, err := a.devicesNamed(name)
	if err != nil {
		return false, err
	}
	var leavers []keystead.Device
	for _, d := range status.Devices {
		waits := asksToRetire(d) || d.Retirement == keystead.RetirementUnconfirmed && !d.Self
		if waits && (name == "" || ids.has(d.ID)) {
			leavers = append(leavers, d)
		}
	}
	if yes && len(leavers) > 1 {
		return false, exit.WithHint(fmt.Errorf("%q names several devices that have asked to retire, so --yes confirms none", name), "`keystead devices` gives their IDs")
	}
	for _, d := range leavers {
		if err := a.confirmRetirement(d, yes); err != nil {
			return true, err
		}
	}
	return leavers != nil, nil
}

func (a *app) confirmRetirement(d keystead.Device, yes bool) error {
	op := ops.ConfirmRetirement
	if asksToRetire(d) {
		op = ops.TakeOver
		if err := a.goOnlineAgain(); err != nil {
			return err
		}
	}
	if err := a.vouchForRetiring(keystead.DeviceName{ID: d.ID, Name: d.Name}, yes); err != nil {
		return err
	}
	if _, err := call(a, op, d.ID); err != nil {
		return fmt.Errorf("confirm %q: %w", d.Name, err)
	}
	console.Say("confirmed on this device: %q is retired, and counts as no exposure", d.Name)
	if asksToRetire(d) {
		a.sendRemoval(roundFlags{timeout: 30 * time.Second})
		console.Say("If `keystead devices retire` is no longer waiting there, run it again.")
	}
	return nil
}

// goOnlineAgain is goOnline for a command that has the vault open already, with no network.
func (a *app) goOnlineAgain() error {
	if err := a.client.Release(); err != nil {
		return err
	}
	a.client = nil
	return a.goOnline(daemon.Syncing)
}

func (a *app) vouchForRetiring(d keystead.DeviceName, yes bool) error {
	err := a.console.Confirm(yes, "%q (%s) asked to be retired. Did you run that yourself, and was it never in other hands?", d.Name, prose.ShortID(d.ID))
	if errors.Is(err, console.ErrDeclined) {
		return exit.WithHint(err, "if it was not you, run `keystead devices remove %s`", prose.ShortID(d.ID))
	}
	return err
}
