package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/ops"
)

func (a *app) heldCmd() *cobra.Command {
	var reveal bool
	cmd := a.command("held", "List values that wait for your word, above all those of removed devices", 0, 0, func([]string) error {
		values, err := ask(a, ops.Held)
		if err != nil {
			return err
		}
		if len(values) > 0 && !a.json {
			console.Say("These have no effect unless you run `keystead held accept ID`; `keystead held discard ID` drops them.")
			console.Say("With --device NAME in place of IDs, either takes all of one device's.")
		}
		return list(a, showValues(values, reveal), "no held edits", Value.rowWithPath)
	})
	revealFlag(cmd, &reveal)
	cmd.AddCommand(a.acceptHeldCmd(), a.settleHeldCmd("discard", "Drop held edits", func(values []keystead.Value) error {
		return save(a, ops.Discard, valueIDs(values), "discard", "discarded "+prose.Count(len(values), "held value"))
	}))
	return cmd
}

func (a *app) acceptHeldCmd() *cobra.Command {
	cmd := a.settleHeldCmd("accept", "Apply held edits, signed by this device", a.accept)
	cmd.Flags().BoolP("yes", "y", false, "has no effect: nothing is asked")
	return cmd
}

// accept leaves the purges among some values, and says how to make each again.
func (a *app) accept(values []keystead.Value) error {
	purges, others := splitPurges(values)
	for _, p := range purges {
		console.Say("the purge of %q stays held: run `keystead held discard %s`, and then `keystead purge%s` if you want that",
			p.Path, p.ID, prose.When(p.Value == "history", " --history"))
	}
	if purges != nil && others == nil {
		return exit.Reword(keystead.ErrInvalid, "accept: a held purge cannot be accepted")
	}
	return save(a, ops.Accept, valueIDs(others), "accept", "accepted "+prose.Count(len(others), "held value"))
}

func splitPurges(values []keystead.Value) (purges, others []keystead.Value) {
	for _, v := range values {
		if v.Field == keystead.FieldPurge {
			purges = append(purges, v)
		} else {
			others = append(others, v)
		}
	}
	return purges, others
}

func valueIDs(values []keystead.Value) (ids []string) {
	for _, v := range values {
		ids = append(ids, v.ID)
	}
	return ids
}

// settleHeldCmd describes a command that acts on held values: some by ID, one device's, or all.
func (a *app) settleHeldCmd(verb, short string, settle func([]keystead.Value) error) *cobra.Command {
	var all bool
	var device string
	cmd := a.command(verb+" [ID...]", short, 0, many, func(ids []string) error {
		if given := []bool{all, device != "", len(ids) > 0}; len(slices.DeleteFunc(given, func(b bool) bool { return !b })) != 1 {
			return exit.Usagef("give either IDs, --device or --all")
		}
		values, err := ask(a, ops.Held)
		switch {
		case err != nil:
			return err
		case device != "":
			values, err = a.writtenBy(values, device)
		case !all:
			values, err = withIDs(values, ids)
		}
		if err != nil {
			return exit.WithHint(fmt.Errorf("held %w", err), "`keystead held` lists the IDs")
		}
		return settle(values)
	})
	cmd.Flags().BoolVar(&all, "all", false, "every held edit")
	cmd.Flags().StringVar(&device, "device", "", "every held edit of the device with this `name` or ID")
	return cmd
}

// writtenBy returns one device's values. A removed device's name is free, so two may have had it.
func (a *app) writtenBy(values []keystead.Value, device string) (found []keystead.Value, err error) {
	if found = withDeviceID(values, device); len(found) == 0 {
		if found, err = a.valuesNamed(values, device); err != nil {
			return nil, fmt.Errorf("edits of %q: %w", device, err)
		}
	}
	var ids []string
	for _, v := range found {
		if !slices.Contains(ids, v.DeviceID) {
			ids = append(ids, v.DeviceID)
		}
	}
	switch len(ids) {
	case 0:
		return nil, fmt.Errorf("edits of %q: %w", device, keystead.ErrNotFound)
	case 1:
		return found, nil
	}
	return nil, fmt.Errorf("edits come from several devices named %q; use an ID: %s", device, prose.Phrases(ids...))
}

// withDeviceID returns the values whose device has an ID that begins so.
func withDeviceID(values []keystead.Value, prefix string) []keystead.Value {
	return slices.DeleteFunc(slices.Clone(values), func(v keystead.Value) bool {
		return len(prefix) < minIDPrefix || !strings.HasPrefix(v.DeviceID, prefix)
	})
}

// sayBrought says what a folder that was paired again had, and the vault lacked.
func (a *app) sayBrought(who string, h *keystead.HandOver) {
	if h == nil {
		return
	}
	console.Say("%s brought %s", who, h)
	if slices.ContainsFunc(h.Authors, func(b keystead.Brought) bool { return b.Held > 0 }) {
		console.Say("Held edits may be a thief's, since their device was removed. `keystead held` lists them, " +
			"and `keystead held accept --device NAME` applies one device's.")
	}
}

// offerHeld asks, at a terminal, whether to accept each device's edits that a newcomer has brought.
func (a *app) offerHeld(h *keystead.HandOver) error {
	for _, b := range h.Authors {
		if b.Held == 0 || !system.IsTerminal(os.Stdin) {
			continue
		}
		values, err := a.heldOf(b.DeviceID)
		if err == nil && values != nil { // They may not all have arrived, or have been replaced.
			err = a.offerValues(values, b.Device, true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// heldOf returns the held values of the device with an ID, if it has any.
func (a *app) heldOf(id string) ([]keystead.Value, error) {
	values, err := ask(a, ops.Held)
	if values = withDeviceID(values, id); len(values) == 0 {
		return nil, err
	}
	return values, err
}

// offerValues lists one device's held values, and if asks, accepts them on the owner's word.
func (a *app) offerValues(values []keystead.Value, device string, asks bool) error {
	prose.WriteTable(os.Stderr, showValues(values, false), Value.rowWithPath)
	if !asks || a.console.Confirm(false, "Accept these from %q? Say no if it has been in other hands.", device) != nil {
		return nil
	}
	return a.accept(values)
}
