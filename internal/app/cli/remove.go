package cli

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/describe"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/lists"
)

// A round lets in whatever a thief has left waiting through any device that is still paired. So `devices remove` signs
// the removals of all the devices that it is given first, and does no round while one that they had paired is in doubt.

func (a *app) removeDeviceCmd() *cobra.Command {
	var yes, paper bool
	var round roundFlags
	var keep []string
	cmd := a.command("remove NAME...", "Remove devices for good, by name or ID, and then sync", 1, many, func(args []string) error {
		if len(args) > 1 && paper {
			return exit.Usagef("--paper takes one name; it also removes every device that --keep leaves out")
		}
		if err := a.prepareRound(round); err != nil {
			return err
		}
		plans, err := a.planRemovals(args, ops.Planning{Overrule: paper, Keep: keep})
		if err != nil {
			return err
		}
		var spared []string
		if !paper {
			if plans, spared, err = a.addHosted(plans, keep); err != nil {
				return err
			}
		}
		if err := a.askToRemove(plans, yes); err != nil {
			return err
		}
		owned := map[string]bool{}
		if !yes && !paper && system.IsTerminal(os.Stdin) {
			if plans, err = a.askAboutPaired(plans, owned); err != nil {
				return err
			}
			if plans, spared, err = a.addHosted(plans, spared); err != nil {
				return err
			}
		}
		before, err := ask(a, ops.Status)
		if err != nil {
			return err
		}
		if err := a.removeDevices(plans, spared, len(keep) > 0 || system.IsTerminal(os.Stdin)); err != nil {
			return fmt.Errorf("remove %s: %w", namesIn(plans), err)
		}
		for _, plan := range plans {
			if round.skip {
				a.saved("removed %q", plan.Name)
			} else {
				console.Say("removed %q", plan.Name)
			}
		}
		if err := a.keepOwned(owned); err != nil {
			return err
		}
		a.followRemovals(plans, round, owned)
		if !paper {
			console.Say("Other devices erase no old or purged value until you run `keystead devices confirm` on each.")
		}
		console.Say("The removed device keeps what it already held. If it was stolen, change those passwords: `keystead audit --kind exposed` lists what is left to do.")
		console.Say("Edits that it had not synced stay behind. If you still have it, look at its `keystead status` before you wipe it: pairing its folder again brings them.")
		a.warnUnprotected()
		if removesComputer(plans, before.Devices) {
			warnOfEndedBackups(a.folder)
		}
		if err := a.offerCutOff(plans, before.Devices, !yes); err != nil {
			return err
		}
		if err := a.offerUndo(allRemoved(plans), !yes && system.IsTerminal(os.Stdin)); err != nil {
			console.Warn("the removal is saved, but %v; `keystead log --device NAME` lists what a device changed", err)
		}
		return nil
	})
	a.registerRound(cmd, &round, "only save the removal, for a later sync or a bundle")
	yesFlag(cmd, &yes)
	cmd.Flags().BoolVar(&paper, "paper", false, "have the paper key sign the list of members, which no device off that list can undo")
	keepFlag(cmd, &keep)
	cmd.Flag("keep").Usage += "; without --paper, spare this browser, which the removed device hosts"
	return cmd
}

// planRemovals checks every device before any is removed. The plans go by ID, since a name may be another device's by then.
func (a *app) planRemovals(names []string, how ops.Planning) (plans []keystead.Removal, err error) {
	for _, how.Device = range names {
		plan, err := call(a, ops.PlanRemoval, how)
		if err != nil {
			return nil, fmt.Errorf("remove %q: %w", how.Device, err)
		}
		if plan.Refusal != "" {
			return nil, fmt.Errorf("remove %q: %s", how.Device, plan.Refusal)
		}
		if !removes(plans, plan.ID) {
			plans = append(plans, plan)
		}
	}
	return plans, nil
}

// addHosted adds the browsers whose code comes from a device that is to be removed. It returns the IDs of those that keep names.
func (a *app) addHosted(plans []keystead.Removal, keep []string) (_ []keystead.Removal, spared []string, err error) {
	kept, err := a.planRemovals(keep, ops.Planning{})
	if err != nil {
		return nil, nil, exit.Usagef("--keep: %w", err)
	}
	var ids []string
	for _, plan := range plans {
		ids = append(ids, plan.ID)
		for _, d := range plan.Hosted {
			if removes(kept, d.ID) {
				spared = append(spared, d.ID)
			} else if ids = append(ids, d.ID); !removes(plans, d.ID) {
				why := "%q gets its code from %q"
				if slices.Contains(plan.HostUnknown, d) {
					why = "%q names a host that has since been removed or paired again. That may be %q"
				}
				console.Say(why+", so it is removed too, unless you give --keep %s.", d.Name, plan.Name, prose.ShortID(d.ID))
			}
		}
	}
	if len(spared) < len(kept) {
		return nil, nil, exit.Usagef("--keep needs --paper, unless it names a browser that the removed device hosts")
	}
	plans, err = a.planRemovals(ids, ops.Planning{})
	return plans, spared, err
}

func removes(plans []keystead.Removal, id string) bool {
	return slices.ContainsFunc(plans, func(plan keystead.Removal) bool { return plan.ID == id })
}

// allRemoved returns the devices that some plans remove, with those that the paper key's list leaves out.
func allRemoved(plans []keystead.Removal) (all []keystead.DeviceName) {
	for _, plan := range plans {
		all = append(all, keystead.DeviceName{ID: plan.ID, Name: plan.Name})
	}
	if roll := plans[0].Roll; roll != nil {
		all = append(all, slices.DeleteFunc(slices.Clone(roll.Removed), func(d keystead.DeviceName) bool { return removes(plans, d.ID) })...)
	}
	return all
}

// removesComputer reports whether the plans remove more than browsers, which have no backup folder.
func removesComputer(plans []keystead.Removal, devices []keystead.Device) bool {
	return slices.ContainsFunc(allRemoved(plans), func(removed keystead.DeviceName) bool {
		return slices.ContainsFunc(devices, func(d keystead.Device) bool { return d.ID == removed.ID && d.Browser == nil })
	})
}

func namesIn(plans []keystead.Removal) string {
	return describe.QuotedNames(lists.Map(plans, func(plan keystead.Removal) string { return plan.Name }))
}

func (a *app) askToRemove(plans []keystead.Removal, yes bool) error {
	if roll := plans[0].Roll; roll != nil {
		a.sayRoll(*roll)
	} else if !yes {
		console.Say("If any other device is in the wrong hands, say no, and name them all in one command.")
	}
	return a.console.Confirm(yes, "Remove %s for good? %s would have to be paired again, and edits that are local-only there stay behind.",
		namesIn(plans), prose.When(len(plans) == 1, "It")+prose.When(len(plans) > 1, "Each"))
}

// askAboutPaired asks about each device that those to be removed had paired. It notes the owner's in owned, and adds the others
// to the plans. Neither answer is the default: one leaves a thief in, and the other is for good.
func (a *app) askAboutPaired(plans []keystead.Removal, owned map[string]bool) ([]keystead.Removal, error) {
	ids := lists.Map(plans, func(plan keystead.Removal) string { return plan.ID })
	for _, plan := range plans {
		for _, d := range plan.Stays {
			for !owned[d.ID] && !slices.Contains(ids, d.ID) {
				answer, err := a.console.ReadAnswer(fmt.Sprintf("%q (%s) was paired through %q. Is it yours? If not, it is removed too. [y/n]", d.Name, prose.ShortID(d.ID), plan.Name))
				if err != nil {
					return nil, err
				}
				if owned[d.ID] = console.Agrees(answer); refuses(answer) {
					ids = append(ids, d.ID)
				}
			}
		}
	}
	return a.planRemovals(ids, ops.Planning{})
}

func refuses(answer string) bool {
	return strings.EqualFold(answer, "n") || strings.EqualFold(answer, "no")
}

// keepOwned ends the doubt about the devices that the owner has just said are his.
func (a *app) keepOwned(owned map[string]bool) error {
	for _, id := range slices.Sorted(maps.Keys(owned)) {
		doubts, err := ask(a, ops.Doubts) // To keep one ends the doubt about those that it paired.
		if owned[id] && isUnvouched(doubts, id) {
			_, err = call(a, ops.ApproveDevice, id)
		}
		if err != nil {
			return fmt.Errorf("the removal is saved, but: %w", err)
		}
	}
	return nil
}

func isUnvouched(doubts keystead.Doubts, id string) bool {
	return slices.ContainsFunc(doubts, func(d keystead.Doubt) bool { return d.Reason == keystead.DoubtUnvouched && d.DeviceID == id })
}

// removeDevices signs. vouched says that the owner has named the devices on the paper key's list, or sees it before he types that key.
func (a *app) removeDevices(plans []keystead.Removal, spared []string, vouched bool) error {
	if plans[0].Roll != nil {
		return a.overrule(plans[0], vouched)
	}
	_, err := call(a, ops.RemoveDevices, ops.Removing{Devices: lists.Map(plans, func(plan keystead.Removal) string { return plan.ID }), Keep: spared})
	return err
}

// followRemovals names the devices that the removed ones had paired, and syncs unless one of those may be a thief's.
// The owner has just named those on the paper key's list, and a daemon syncs in any case.
func (a *app) followRemovals(plans []keystead.Removal, round roundFlags, owned map[string]bool) {
	named := maps.Clone(owned)
	a.warnOfStaying(plans, named)
	inDoubt := len(named) > len(owned) && plans[0].Roll == nil && !a.client.ViaDaemon()
	switch {
	case round.skip:
	case inDoubt:
		console.Warn("this device has not synced, since that would let in whatever those have left waiting. Remove any that is not yours; " +
			"then run `keystead sync`, and look at `keystead held`")
	default:
		a.sendRemoval(round)
		a.warnOfStaying(plans, named)
	}
	a.sayPending(plans)
}

// warnOfStaying names the devices that the removed ones had paired, but for those that it has named before. It asks anew,
// since one may have come meanwhile. After the paper key, a plain removal would confirm the removals that such a device has signed.
func (a *app) warnOfStaying(plans []keystead.Removal, named map[string]bool) {
	doubts, _ := ask(a, ops.Doubts) // The removal is saved even if this fails.
	for _, plan := range plans {
		paper := plan.Roll != nil
		if now, err := call(a, ops.PlanRemoval, ops.Planning{Device: plan.ID}); err == nil {
			plan = now
		}
		for _, d := range plan.Stays {
			if named[d.ID] || removes(plans, d.ID) {
				continue
			}
			named[d.ID] = true
			console.Warn("%q was paired through %q, and stays paired; if it is not yours, run `keystead devices remove %s%s` before you change passwords%s",
				d.Name, plan.Name, prose.ShortID(d.ID), prose.When(paper, " --paper"),
				prose.When(isUnvouched(doubts, d.ID), "; if it is, `keystead devices approve "+prose.ShortID(d.ID)+"`"))
		}
	}
}

// warnUnprotected names the devices that cannot read a removal. The removal is saved even if this fails.
func (a *app) warnUnprotected() {
	status, _ := ask(a, ops.Status)
	var names []string
	for _, d := range status.Devices {
		if d.NotUpgraded {
			names = append(names, strconv.Quote(d.Name))
		}
	}
	if names != nil {
		console.Say("Unprotected until upgraded: %s. The removed device can still read and change what they hold.", strings.Join(names, ", "))
	}
}
