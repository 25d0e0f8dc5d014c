package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/kit"
)

func (a *app) auditCmd() *cobra.Command {
	allKinds := []string{kit.Exposed, kit.Reused, kit.Weak, kit.Old}
	var kinds []string
	cmd := a.command("audit", "List weak, reused and old passwords, and those that a removed device knew", 0, 0, func([]string) error {
		if slices.ContainsFunc(kinds, func(kind string) bool { return !slices.Contains(allKinds, kind) }) {
			return exit.Usagef("--kind takes any of: %s", prose.Phrases(allKinds...))
		}
		risks, err := ask(a, ops.Audit)
		if err != nil {
			return err
		}
		risks = slices.DeleteFunc(risks, func(r kit.Risk) bool { return !slices.Contains(kinds, r.Kind) })
		if err := a.warnOfDoubts(); err != nil {
			return err
		}
		counts := map[string]int{}
		err = list(a, risks, "found nothing to change", func(r kit.Risk) []string {
			counts[r.Kind]++
			return []string{r.Kind, r.Path, r.Detail}
		})
		if err != nil || len(counts) == 0 {
			return err
		}
		var totals []string
		for _, kind := range kinds {
			totals = append(totals, fmt.Sprintf("%d %s", counts[kind], kind))
		}
		status, _ := ask(a, ops.Status) // It only adds a hint.
		err = a.finish()                // The totals come last, where a long list leaves them on the screen.
		console.Say("%s; change each at its site, to what `keystead generate PATH` saves", prose.Phrases(totals...))
		if counts[kit.Exposed] > 0 {
			for _, d := range slices.DeleteFunc(status.Devices, func(d keystead.Device) bool { return d.Retirement != keystead.RetirementUnconfirmed }) {
				console.Say("%q asked to be retired, and counts as lost. If you asked, run `keystead devices confirm %s`.", d.Name, prose.ShortID(d.ID))
			}
			console.Say("A removed device also knew what this does not list: the archive, the trash, attachments, and fields such as `totp`.")
		}
		return err
	})
	cmd.Flags().StringSliceVar(&kinds, "kind", allKinds, "only these `kinds`")
	return cmd
}
