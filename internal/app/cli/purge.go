package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/ops"
)

func (a *app) purgeCmd() *cobra.Command {
	var yes, now, history bool
	cmd := a.pathCommand("purge [PATH...]", "Erase records and their history, on every device", 0, many, func(paths []string) error {
		if len(paths) == 0 && (!now || history) {
			return exit.Usagef("give the paths to purge, or --now")
		}
		if len(paths) > 0 {
			if err := a.purge(paths, history, yes); err != nil {
				return err
			}
		}
		if !now {
			a.tellOfErasing()
			console.Say("for 30 days, `keystead undo --paper` can undo this with the paper key; `keystead purge --now` ends that on one device")
			return nil
		}
		err := a.makePurgesFinal(yes)
		if err != nil && len(paths) > 0 { // "Nothing was saved" would be true only of this second step.
			cause := strings.TrimPrefix(errors.Unwrap(err).Error(), "nothing was saved: ")
			return exit.Reword(err, "the purge is saved, but could not be made final: %s", cause)
		}
		return err
	})
	cmd.Long = `Erase records and their history, on every device.

They leave every listing at once. A device erases them from its disk once every
paired device has the purge, and you have confirmed each removal there. So that
a thief's purge can be undone, it then keeps a copy for 30 days that only the
paper key opens.`
	cmd.Flags().BoolVar(&now, "now", false, "also destroy this device's sealed copy of all that has been purged")
	cmd.Flags().BoolVar(&history, "history", false, "erase only their earlier values and attachments, and keep the present ones")
	yesFlag(cmd, &yes)
	return cmd
}

// purge erases the records that have these paths now, and not whatever has them once the owner has answered.
func (a *app) purge(paths []string, history, yes bool) error {
	records := prose.Count(len(paths), "record")
	if yes && !history {
		return save(a, ops.Purge, paths, "purge", "purged "+records)
	}
	var versions []string
	for _, path := range paths {
		r, err := call(a, ops.Inspect, path)
		if err != nil {
			return fmt.Errorf("purge: %w", err)
		}
		versions = append(versions, r.Version)
	}
	if history {
		if err := a.console.Confirm(yes, "Erase the earlier values and attachments of %s, on every device?", records); err != nil {
			return err
		}
		return hintChanged(save(a, ops.PurgeHistory, versions, "purge", "purged the history of "+records))
	}
	if err := a.confirmPurge(false, records); err != nil {
		return err
	}
	return hintChanged(save(a, ops.PurgeVersions, versions, "purge", "purged "+records))
}

// makePurgesFinal is `purge --now`.
func (a *app) makePurgesFinal(yes bool) error {
	if err := a.forgetPurged(yes); err != nil {
		return fmt.Errorf("purge: %w", err)
	}
	console.Say("purges so far are final here; other devices keep a sealed copy for 30 days, unless you run `keystead purge --now` there too")
	if stores, _ := ask(a, ops.StoresPurged); stores { // The vault has just answered.
		console.Say("their bytes have yet to leave this device's store")
		a.tellOfErasing()
	}
	a.nameWrittenFiles()
	return nil
}

func (a *app) forgetPurged(yes bool) error {
	if yes {
		_, err := ask(a, ops.ForgetPurged)
		return err
	}
	edits, err := ask(a, ops.EditCount)
	if err != nil {
		return err
	}
	if err := a.console.Confirm(false, "Make every purge so far final on this device? Not even the paper key can undo one here then."); err != nil {
		return err
	}
	if _, err = call(a, ops.ForgetPurgedAt, edits); errors.Is(err, keystead.ErrChanged) {
		return exit.WithHint(err, "nothing was made final; see what `keystead undo --paper` lists, and run the command again")
	}
	return err
}

func (a *app) confirmPurge(yes bool, what string) error {
	return a.console.Confirm(yes, "Erase %s, history too, on every device? Only the paper key can undo this, for 30 days.", what)
}

// unpurge is `undo --paper`.
func (a *app) unpurge(paths []string, filter logFilter, yes bool) (err error) {
	u := keystead.Unpurging{Paths: paths}
	if filter.device != "" && filter.since == "" {
		return exit.Usagef("with --paper, --device needs --since")
	}
	if u.Since, err = parseSince(filter.since); err != nil {
		return err
	}
	if u.Devices, err = a.devicesOf(filter); err != nil {
		return err
	}
	if u.PaperKey, err = a.readPaperKey(); err != nil {
		return err
	}
	return a.unpurgeWith(u, yes)
}

// unpurgeWith shows what would come back, and asks.
func (a *app) unpurgeWith(u keystead.Unpurging, yes bool) error {
	u.DryRun = true
	found, err := call(a, ops.Unpurge, u)
	if err != nil {
		return fmt.Errorf("undo: %w", hintPaperKey(err))
	}
	if found.TakenBack > 0 {
		a.saved("took back the edits that this device had erased too early (%d)", found.TakenBack)
		if len(found.Paths) == 0 {
			return nil
		}
	}
	if len(found.Paths) == 0 {
		return exit.WithHint(exit.Reword(keystead.ErrNotFound, "this device has no purged record to bring back"), "another of your devices may have it")
	}
	prose.WriteTable(os.Stderr, found.Paths, func(path string) []string { return []string{path} })
	for _, name := range found.Damaged {
		console.Warn("%s is damaged or missing, so records may be missing here or lack values; another of your devices may have them whole", name)
	}
	a.warnOfDoubt(found.InDoubt)
	for _, path := range found.Unsure {
		console.Warn("this device may lack the last edits of a record, so it comes back as %q; `keystead undo --paper` on another of your devices may have a newer password", path)
	}
	if err := a.console.Confirm(yes, "Bring back %s?", prose.Count(len(found.Paths), "record")); err != nil {
		return err
	}
	for _, path := range found.Incomplete {
		console.Warn("an attachment of %q never reached this device, and stays lost", path)
	}
	u.Paths, u.DryRun = found.Paths, false
	done, err := call(a, ops.Unpurge, u)
	return a.reportEdit(done.Edit, err, "undo", "brought back "+prose.Count(len(done.Paths), "record"))
}
