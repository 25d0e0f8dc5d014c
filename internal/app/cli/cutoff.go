package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/describe"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/progress"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
)

// Of a removed device's edits, only those apply that its remover had. `devices remove` signs before it syncs, since
// a round would let in whatever a thief has left waiting, and then offers what it had missed. `renew` removes this
// device's own keys, whose edits are the owner's, so it syncs first. So does a `recover` that removes nobody else.

// roundFlags are the flags of a command that does a round beside its main work.
type roundFlags struct {
	skip    bool
	timeout time.Duration
}

func (a *app) registerRound(cmd *cobra.Command, f *roundFlags, skipping string) {
	f.register(cmd, skipping)
	a.settings.Register(cmd, networkSettings...)
}

func (f *roundFlags) register(cmd *cobra.Command, skipping string) {
	cmd.Flags().BoolVar(&f.skip, "no-sync", false, skipping)
	cmd.Flags().DurationVar(&f.timeout, "timeout", 30*time.Second, "give up on syncing after this long")
}

func (f *roundFlags) check() error {
	if f.timeout <= 0 {
		return exit.Usagef("--timeout must be more than zero")
	}
	return nil
}

// prepareRound reaches the vault in such a way that a round can follow. It opens no connection.
func (a *app) prepareRound(f roundFlags) error {
	if err := f.check(); err != nil || f.skip {
		return err
	}
	return a.goOnline(daemon.Syncing)
}

// sendRemoval syncs after a removal has been saved. The removal stands even if this fails.
func (a *app) sendRemoval(f roundFlags) {
	p := progress.Start("syncing")
	_, err := call(a, ops.Sync, time.Now().Add(f.timeout))
	if p.Stop(); err != nil && (!fellShort(err) || errors.Is(err, keystead.ErrUnreached)) {
		console.Warn("the removal is saved, but may not have left this device (%v); run `keystead sync` when you can", err)
	}
}

// sayPending says who has yet to hear of some removals.
func (a *app) sayPending(plans []keystead.Removal) {
	status, _ := ask(a, ops.Status)
	for _, d := range status.Devices {
		if removes(plans, d.ID) && len(d.Pending) > 0 {
			console.Say("The removal is pending until %s %s it. Any edit of %q that only reaches this device later is held: `keystead held` lists those.",
				describe.QuotedNames(d.Pending), prose.When(len(d.Pending) == 1, "has")+prose.When(len(d.Pending) > 1, "have"), d.Name)
		}
	}
}

// offerCutOff lists the devices that a removal has left suspended, and the edits that it has left held. If asks,
// it offers to take each back in. before lists the devices as they were just before the removal.
func (a *app) offerCutOff(plans []keystead.Removal, before []keystead.Device, asks bool) error {
	asks = asks && system.IsTerminal(os.Stdin)
	status, err := ask(a, ops.Status)
	if err != nil || status.Standing != keystead.Paired {
		return err
	}
	var ahead []string
	for _, d := range status.Devices {
		if d.State == keystead.Paired && d.Ahead > 0 {
			ahead = append(ahead, d.Name)
		}
	}
	cutOff := slices.DeleteFunc(status.Devices, func(d keystead.Device) bool {
		wasOut := slices.ContainsFunc(before, func(was keystead.Device) bool { return was.ID == d.ID && was.State != keystead.Paired })
		return d.State == keystead.Paired || wasOut && !removes(plans, d.ID)
	})
	// An approval makes that device's edits apply, so it comes first.
	for _, d := range cutOff {
		if d.State != keystead.Suspended {
			continue
		}
		console.Say("%q is suspended: %q had paired it unknown to this device. If it is yours, run `keystead devices approve %s`.", d.Name, d.AddedBy, prose.ShortID(d.ID))
		if !asks || a.console.Confirm(false, "Approve %q now? Say no unless you paired it yourself.", d.Name) != nil {
			continue
		}
		if _, err := call(a, ops.ApproveDevice, d.ID); err != nil {
			console.Warn("approve %q: %v", d.Name, err)
		} else {
			a.saved("approved %q", d.Name)
		}
	}
	for _, d := range cutOff {
		values, err := a.heldOf(d.ID)
		if err != nil {
			return err
		}
		if values == nil {
			continue
		}
		console.Say("%s by %q, which this device had not received before the removal. If they are yours, run `keystead held accept --device %s`.",
			prose.Count(len(values), "held value"), d.Name, prose.ShortID(d.ID))
		if err := a.offerValues(values, d.Name, asks); err != nil {
			return err
		}
	}
	for _, name := range ahead {
		console.Warn("%q has changes that have not reached this device, so more may be held or suspended. Let it sync, sync here, and look at `keystead held` and `keystead devices`", name)
	}
	return nil
}

// syncForRenewal fetches what this device's keys have signed and this disk lacks, and names that. If it cannot, it asks whether to go on.
func (a *app) syncForRenewal(f roundFlags, yes bool) error {
	shortfall := "it has not synced"
	if !f.skip {
		if _, err := ask(a, ops.Held); err != nil { // so that no prompt for the passphrase uses up the time
			return err
		}
		p := progress.Start("syncing")
		plan, err := call(a, ops.PlanRenewal, time.Now().Add(f.timeout))
		if p.Stop(); err != nil {
			return fmt.Errorf("renew: %w", err)
		}
		a.sayRenewalBrought(plan)
		shortfall = plan.Shortfall
	}
	if shortfall == "" {
		return nil
	}
	status, err := ask(a, ops.Status)
	if err != nil {
		return err
	}
	// The vault would refuse, whatever the answer.
	if !yes && !f.skip && status.Restored && slices.ContainsFunc(status.Devices, func(d keystead.Device) bool { return !d.Self && d.State == keystead.Paired }) {
		return fmt.Errorf("renew: %w", keystead.ErrNotRefilled)
	}
	a.warnOfOwnPast(shortfall)
	return a.console.Confirm(yes, "Renew all the same?")
}

func (a *app) warnOfOwnPast(shortfall string) {
	console.Warn("this device may lack some of its own past: %s", shortfall)
	console.Say("If its folder was restored or copied, edits made since then under its old keys will be held until `keystead held accept`, " +
		"and devices paired since will be suspended until `keystead devices approve`. The edits that it has here stay in force.")
}

func (a *app) sayRecoveryBrought(round keystead.RecoverySync) {
	a.sayRenewalBrought(keystead.RenewalPlan{Paired: round.Paired})
	if round.Forgotten {
		console.Say("The sync brought changes under this device's keys that this folder lacked. They stay in force: look at `keystead log`, and `keystead undo` any that is not yours.")
	}
	if round.Shortfall != "" {
		a.warnOfOwnPast(round.Shortfall)
	}
}

func (a *app) sayRenewalBrought(plan keystead.RenewalPlan) {
	for _, d := range plan.Paired {
		console.Say("The sync brought the pairing of %q by %q. If it is not yours, run `keystead devices remove %s`.", d.Name, d.AddedBy, prose.ShortID(d.ID))
	}
	if len(plan.Edits) == 0 {
		return
	}
	console.Say("The sync brought %s that this folder lacked. They stay in force; if one is not yours, run `keystead undo EDIT`, or `keystead undo --paper` for a purge.",
		prose.Count(len(plan.Edits), "change"))
	prose.WriteTable(os.Stderr, newest(plan.Edits, reviewedEdits), describe.LogRow)
	if more := len(plan.Edits) - reviewedEdits; more > 0 {
		console.Say("and %d more, which `keystead log` lists", more)
	}
}
