package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/ops"
)

// This file is the owner's part in erasing: what it waits for, and confirming removals.

func (a *app) confirmRemovalCmd() *cobra.Command {
	var yes bool
	cmd := a.command("confirm [NAME]", "Say that a removal which another device signed was yours, so that this one may erase", 0, 1, func(args []string) error {
		a.askedOfRemovals = true
		if len(args) == 0 && yes {
			return exit.Usagef("--yes needs the name of the removed device")
		}
		name := strings.Join(args, "")
		if retired, err := a.confirmRetirements(name, yes); err != nil || retired && name != "" {
			return err
		}
		met, err := a.confirmRemovals(name, yes)
		if err != nil || met > 0 {
			return err
		}
		return a.nothingToConfirm(name)
	})
	cmd.Long = `Say that a removal which another device signed was yours, so that this one may erase.

A removal is in force at once. But a thief can sign one too, so a device erases
no old or purged value until you have confirmed on it each removal that neither
it nor the paper key signed. The same goes for a device that has new keys.
With no name, it asks about each.

For a device that asked to be retired, this also says that you asked, so that
"keystead audit" no longer counts it as lost.`
	yesFlag(cmd, &yes)
	return cmd
}

// confirmRemovals goes through the unconfirmed removals of one device, or with no name all, and returns how many it met.
// It lists them anew each time, since one that is confirmed settles all others of the same device.
func (a *app) confirmRemovals(name string, yes bool) (met int, err error) {
	refused := map[string]error{}
	ids, err := a.devicesNamed(name)
	if err != nil {
		return 0, err
	}
	for ; ; met++ {
		status, err := ask(a, ops.Status)
		if err != nil {
			return met, err
		}
		left := slices.DeleteFunc(status.Unconfirmed, func(u keystead.UnconfirmedRemoval) bool {
			return name != "" && !slices.ContainsFunc(slices.Concat(u.Removes, u.Suspends), ids.hasDevice)
		})
		i := slices.IndexFunc(left, func(u keystead.UnconfirmedRemoval) bool { return refused[u.ID] == nil })
		switch {
		case len(left) == 0:
			return met, nil
		case yes && ambiguous(left, ids):
			return met, exit.WithHint(fmt.Errorf("%q names several devices that are out, so --yes confirms none", name), "`keystead status` gives the command for each")
		case i < 0:
			return met, refused[left[0].ID]
		}
		u := left[i]
		if refused[u.ID] = a.vouchFor(u, ids, yes); refused[u.ID] != nil {
			if a.ctx.Err() != nil {
				return met, a.ctx.Err()
			}
			continue
		}
		op, id := ops.ConfirmRemoval, u.ID
		if u.Retired {
			op, id = ops.ConfirmRetirement, u.Removes[0].ID
		}
		if _, err := call(a, op, id); err != nil {
			return met, fmt.Errorf("confirm: %w", err)
		}
		console.Say("confirmed on this device: %s", u.What)
	}
}

// ambiguous reports whether a name is that of several devices in some removals, unless those are all renewals. The
// owner may mean a renewal, and a thief may have removed the new keys since.
func ambiguous(removals []keystead.UnconfirmedRemoval, meant named) bool {
	ids, onlyKeys := map[string]bool{}, true
	for _, u := range removals {
		for _, d := range slices.Concat(u.Removes, u.Suspends) {
			if meant.has(d.ID) {
				ids[d.ID], onlyKeys = true, onlyKeys && u.NewKeys
			}
		}
	}
	return len(ids) > 1 && !onlyKeys
}

// vouchFor fails unless the owner stands behind a removal. A script cannot do that for one which looks like a thief's.
func (a *app) vouchFor(u keystead.UnconfirmedRemoval, meant named, yes bool) error {
	ifStolen := fmt.Sprintf("if it was not your doing, run `keystead devices remove %s --paper`", prose.ShortID(u.Signer.ID))
	if u.Retired {
		return a.vouchForRetiring(u.Removes[0], yes)
	}
	other := func(d keystead.DeviceName) bool { return !meant.has(d.ID) }
	if yes && (u.SignerOut || slices.ContainsFunc(u.Removes, other)) {
		return exit.WithHint(fmt.Errorf("%s --yes does not confirm that", u.What), "run the command without --yes; %s", ifStolen)
	}
	err := a.console.Confirm(yes, "%s Was that your doing?", u.What)
	if errors.Is(err, console.ErrDeclined) {
		return exit.WithHint(console.ErrDeclined, "%s", ifStolen)
	}
	return err
}

// nothingToConfirm fails if the name is of no device that is out, since its removal may have yet to arrive.
func (a *app) nothingToConfirm(name string) error {
	ids, err := a.devicesNamed(name)
	if err != nil {
		return err
	}
	status, err := ask(a, ops.Status)
	isOut := func(d keystead.Device) bool { return d.State != keystead.Paired && ids.has(d.ID) }
	switch {
	case err != nil:
		return err
	case name != "" && !slices.ContainsFunc(status.Devices, isOut):
		return exit.WithHint(exit.Reword(keystead.ErrNotFound, "this device knows of no removal of %q", name), "run `keystead sync` first, or see `keystead devices`")
	}
	console.Say("nothing to confirm")
	return nil
}

// mayAskOfRemovals reports whether the owner has typed the passphrase at a terminal, and has a removal to confirm.
// No script and no pipe is asked.
func (a *app) mayAskOfRemovals() bool {
	typed := a.passphrase != nil && os.Getenv(console.EnvPassphraseFile) == ""
	atTerminal := system.IsTerminal(os.Stdin) && system.IsTerminal(os.Stdout) && system.IsTerminal(os.Stderr)
	if !typed || !atTerminal || a.askedOfRemovals || a.client == nil || !a.client.Attached() {
		return false
	}
	status, _ := ask(a, ops.Status)
	return len(status.Unconfirmed) > 0
}

// askOfRemovals follows a command that has succeeded, whatever the answer.
func (a *app) askOfRemovals() {
	_, err := a.confirmRemovals("", false)
	if f, ok := errors.AsType[exit.Failure](err); ok && errors.Is(err, console.ErrDeclined) {
		console.Say("not confirmed, so this device erases nothing; %s", f.Hint)
	} else if err != nil && a.ctx.Err() == nil {
		console.Warn("%v", err)
	}
}

// printErasing is the part of the status that says what holds up erasing.
func (a *app) printErasing(s keystead.Status) {
	for _, u := range s.Unconfirmed {
		a.line("to confirm: %s If that was your doing, run `%s`", u.What, u.Next)
	}
	if w := s.Erasing; w != nil {
		a.line("erasing:    %s", w.What)
		a.line("            %s%s", prose.When(w.Overdue, "this has lasted for "+prose.Span(time.Since(w.Since))+", so do it now: "), w.Next)
	}
}

// tellOfErasing follows a purge, which is saved even if this fails.
func (a *app) tellOfErasing() {
	if status, _ := ask(a, ops.Status); status.Erasing != nil {
		console.Say("%s; %s", status.Erasing.What, status.Erasing.Next)
	}
}
