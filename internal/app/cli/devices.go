package cli

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/describe"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
)

func (a *app) devicesCmd() *cobra.Command {
	cmd := a.command("devices", "List, rename, retire, remove or approve devices, and confirm removals", 0, 0, func([]string) error {
		status, err := ask(a, ops.Status)
		if err != nil {
			return err
		}
		return list(a, status.Devices, "", func(d keystead.Device) []string {
			return []string{d.Name, prose.ShortID(d.ID), prose.When(d.AddedBy != "", "added by "+d.AddedBy), describe.Device(d), d.Version}
		})
	})
	cmd.AddCommand(a.removeDeviceCmd(), a.confirmRemovalCmd(), a.retireCmd(),
		a.command("rename OLD NEW", "Give a device another name", 2, 2, func(args []string) error {
			if _, err := call(a, ops.RenameDevice, ops.Renaming{From: args[0], To: args[1]}); err != nil {
				return fmt.Errorf("rename %q: %w", args[0], err)
			}
			a.saved("renamed %q to %q", args[0], args[1])
			return nil
		}),
		a.command("approve NAME", "Say that a device is yours which is suspended, or was paired through one that you removed", 1, 1, func(args []string) error {
			if _, err := call(a, ops.ApproveDevice, args[0]); err != nil {
				return fmt.Errorf("approve %q: %w", args[0], err)
			}
			a.saved("approved %q", args[0])
			return nil
		}))
	return cmd
}

// passphraseFailure words a change that failed, and may have taken effect all the same.
func passphraseFailure(cause error) error {
	err := fmt.Errorf("change the passphrase: %w", cause)
	if errors.Is(err, keystead.ErrMaybeSaved) || errors.Is(err, daemon.ErrInterrupted) {
		return exit.WithHint(err, "keep both passphrases: either may be the one that works, also after a restart, until a change succeeds")
	}
	return err
}

func (a *app) passphraseCmd() *cobra.Command {
	change := a.command("change", "Change this device's passphrase; the new one comes from a prompt or stdin", 0, 0, func([]string) error {
		if err := a.attach(); err != nil {
			return err
		}
		if _, err := a.currentPassphrase(); err != nil {
			return err
		}
		next, err := a.console.ChooseSecret("New passphrase")
		if err != nil {
			return err
		}
		old, err := a.currentPassphrase() // A lock may have come during that question.
		if err != nil {
			return err
		}
		if _, err := call(a, ops.ChangePassphrase, ops.Rekeying{Old: old, New: next}); err != nil {
			return passphraseFailure(err)
		}
		console.Say("changed, on this device only; earlier copies of its folder still open with the old passphrase")
		return nil
	})
	return a.parent("passphrase", "Change this device's passphrase", change)
}

func (a *app) serversCmd() *cobra.Command {
	show := func([]string) error {
		servers, err := ask(a, ops.Servers)
		switch {
		case err != nil:
			return err
		case len(servers) == 0 && a.json:
			return a.printJSON(struct{}{})
		case len(servers) == 0:
			console.Say("no server list: this vault syncs on the local network only, and by any that `keystead servers own` shows")
		}
		for row := range bytes.Lines(servers) {
			a.line("%s", bytes.ReplaceAll(bytes.TrimRight(row, "\r\n"), []byte("\t"), []byte("  ")))
		}
		return nil
	}
	cmd := a.command("servers", "Show or replace the vault's server list", 0, 0, show)
	cmd.AddCommand(a.command("show", "Print the server list, in the form that `join --servers` reads", 0, 0, show), a.setServersCmd(), a.revertServersCmd(), a.ownServersCmd())
	return cmd
}
