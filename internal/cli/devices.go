package cli

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/daemon"
)

func (a *app) devicesCmd() *cobra.Command {
	cmd := a.command("devices", "List, remove or approve devices, and confirm removals", 0, 0, func([]string) error {
		status, err := ask(a, daemon.Status)
		if err != nil {
			return err
		}
		return list(a, status.Devices, "", func(d keystead.Device) []string {
			return []string{d.Name, shortID(d.ID), when(d.AddedBy != "", "added by "+d.AddedBy), describeDevice(d), d.Version}
		})
	})
	cmd.AddCommand(a.removeDeviceCmd(), a.confirmRemovalCmd(),
		a.command("approve NAME", "Vouch for a device that is suspended, as when its sponsor was removed", 1, 1, func(args []string) error {
			if _, err := call(a, daemon.ApproveDevice, args[0]); err != nil {
				return fmt.Errorf("approve %q: %w", args[0], err)
			}
			a.saved("approved %q", args[0])
			return nil
		}))
	return cmd
}

func (a *app) removeDeviceCmd() *cobra.Command {
	var yes, paper bool
	var round roundFlags
	var keep []string
	cmd := a.command("remove NAME", "Remove a device for good, by name or ID, and then sync", 1, 1, func(args []string) error {
		if len(keep) > 0 && !paper {
			return usagef("--keep needs --paper")
		}
		if err := a.prepareRound(round); err != nil {
			return err
		}
		plan, err := call(a, daemon.PlanRemoval, daemon.Planning{Device: args[0], Overrule: paper, Keep: keep})
		if err != nil {
			return fmt.Errorf("remove %q: %w", args[0], err)
		}
		if paper {
			a.sayRoll(*plan.Roll)
		}
		if err := a.confirm(yes, "Remove %q for good? It would have to be paired again, and edits that are local-only there stay behind.", plan.Name); err != nil {
			return err
		}
		before, err := ask(a, daemon.Status)
		if err != nil {
			return err
		}
		// The name may be another device's by now.
		if err := a.removeDevice(plan); err != nil {
			return fmt.Errorf("remove %q: %w", args[0], err)
		}
		a.sendRemoval(plan, round)
		if !paper {
			a.say("Other devices erase no old or purged value until you run `keystead devices confirm` on each.")
		}
		a.say("The removed device keeps what it already held. If it was stolen, change those passwords.")
		a.say("Edits that it had not synced stay behind. If you still have it, look at its `keystead status` before you wipe it: pairing its folder again brings them.")
		a.warnOfStaying(plan, paper)
		a.warnUnprotected()
		purges, _ := ask(a, daemon.Purges) // The removal is saved even if this fails.
		a.tellOfPurges(a.passing(logFilter{device: args[0]}, purges, time.Time{}))
		return a.offerCutOff(plan, before.Devices, !yes)
	})
	a.registerRound(cmd, &round, "only save the removal, for a later sync or a bundle")
	yesFlag(cmd, &yes)
	cmd.Flags().BoolVar(&paper, "paper", false, "have the paper key sign the list of members, which no device off that list can undo")
	keepFlag(cmd, &keep)
	return cmd
}

// warnOfStaying names the devices that a removed one had paired. It asks anew, since one may have come meanwhile.
// After the paper key, a plain removal would confirm the removals that such a device has signed.
func (a *app) warnOfStaying(plan keystead.Removal, paper bool) {
	if now, err := call(a, daemon.PlanRemoval, daemon.Planning{Device: plan.ID}); err == nil {
		plan = now
	}
	for _, d := range plan.Stays {
		a.warn("%q was paired through %q, and stays paired; if it is not yours, run `keystead devices remove %s%s` before you change passwords",
			d.Name, plan.Name, shortID(d.ID), when(paper, " --paper"))
	}
}

func (a *app) removeDevice(plan keystead.Removal) error {
	if plan.Roll != nil {
		return a.overrule(plan)
	}
	_, err := call(a, daemon.RemoveDevice, plan.ID)
	return err
}

// warnUnprotected names the devices that cannot read a removal. The removal is saved even if this fails.
func (a *app) warnUnprotected() {
	status, _ := ask(a, daemon.Status)
	var names []string
	for _, d := range status.Devices {
		if d.NotUpgraded {
			names = append(names, strconv.Quote(d.Name))
		}
	}
	if names != nil {
		a.say("Unprotected until upgraded: %s. The removed device can still read and change what they hold.", strings.Join(names, ", "))
	}
}

// passphraseFailure words a change that failed, and may have taken effect all the same.
func passphraseFailure(cause error) error {
	err := fmt.Errorf("change the passphrase: %w", cause)
	if errors.Is(err, keystead.ErrMaybeSaved) || errors.Is(err, daemon.ErrInterrupted) {
		return withHint(err, "keep both passphrases: either may be the one that works, also after a restart, until a change succeeds")
	}
	return err
}

func (a *app) passphraseCmd() *cobra.Command {
	change := a.command("change", "Change this device's passphrase; the new one comes from a prompt or stdin", 0, 0, func([]string) error {
		if err := a.attach(); err != nil {
			return err
		}
		old, err := a.currentPassphrase()
		if err != nil {
			return err
		}
		next, err := a.chooseSecret("New passphrase")
		if err != nil {
			return err
		}
		if _, err := call(a, daemon.ChangePassphrase, daemon.Rekeying{Old: old, New: next}); err != nil {
			return passphraseFailure(err)
		}
		a.say("changed, on this device only; earlier copies of its folder still open with the old passphrase")
		return nil
	})
	return a.parent("passphrase", "Change this device's passphrase", change)
}

func (a *app) serversCmd() *cobra.Command {
	show := func([]string) error {
		servers, err := ask(a, daemon.Servers)
		switch {
		case err != nil:
			return err
		case len(servers) == 0 && a.json:
			return a.printJSON(struct{}{})
		case len(servers) == 0:
			a.say("no server list: this vault syncs on the local network only")
		}
		for row := range bytes.Lines(servers) {
			a.line("%s", bytes.ReplaceAll(bytes.TrimRight(row, "\r\n"), []byte("\t"), []byte("  ")))
		}
		return nil
	}
	cmd := a.command("servers", "Show or replace the vault's server list", 0, 0, show)
	cmd.AddCommand(a.command("show", "Print the server list, in the form that `join --servers` reads", 0, 0, show), a.setServersCmd())
	return cmd
}

func (a *app) setServersCmd() *cobra.Command {
	var yes bool
	cmd := a.command("set FILE", "Adopt a server list on all devices", 1, 1, func(args []string) error {
		servers, err := a.readServers(args[0])
		if err != nil {
			return err
		}
		_, err = call(a, daemon.SetServers, servers)
		if errors.Is(err, keystead.ErrListOrder) && a.confirm(yes, "%s: %v. Adopt it all the same?", args[0], err) == nil {
			_, err = call(a, daemon.ReplaceServers, servers)
		}
		if err != nil {
			return fmt.Errorf("adopt %s: %w", args[0], err)
		}
		a.saved("adopted the server list")
		return nil
	})
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "adopt it even if it is older than the vault's, or has another publisher")
	return cmd
}
