package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/ops"
)

func keepFlag(cmd *cobra.Command, keep *[]string) {
	cmd.Flags().StringArrayVar(keep, "keep", nil, "put this `device` on the paper key's list, even if it is out; repeat it for each, since all others are removed")
}

// sayRoll shows what the paper key is about to sign. A thief chooses his devices' names, so each has its ID.
func (a *app) sayRoll(roll keystead.Roll) {
	named := func(devices []keystead.DeviceName, first ...string) string {
		for _, d := range devices {
			first = append(first, fmt.Sprintf("%q (%s)", d.Name, prose.ShortID(d.ID)))
		}
		return strings.Join(first, ", ")
	}
	console.Say("The paper key will list these as the only members: %s.", named(roll.Members, fmt.Sprintf("%q (this device)", roll.Self.Name)))
	if len(roll.Returning) > 0 {
		console.Say("Out now, and paired again by that: %s.", named(roll.Returning))
	}
	if len(roll.Removed) > 0 {
		console.Say("Removed by that: %s.", named(roll.Removed))
	}
	if len(roll.Out) > 0 {
		console.Say("Still out: %s. If you hold one of those, give --keep for it and for each other member.", named(roll.Out))
	}
}

// overrule has the paper key sign the list that was shown, whatever has happened since. If nobody has vouched for that, it names no device.
func (a *app) overrule(plan keystead.Removal, vouched bool) error {
	key, err := a.readPaperKey()
	if err != nil {
		return err
	}
	keep := []string{plan.Roll.Self.ID}
	for _, d := range plan.Roll.Members {
		keep = append(keep, d.ID)
	}
	if !vouched {
		keep = nil
	}
	back, err := call(a, ops.OverruleDevice, ops.Overruling{Device: plan.ID, PaperKey: key, Keep: keep})
	for _, name := range back {
		console.Say("%q is paired again.", name)
	}
	return hintPaperKey(err)
}
