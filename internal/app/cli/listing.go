package cli

import (
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/describe"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/site"
)

// listRecords prints bare paths into a pipe, unless long is set, so that scripts can read them.
func (a *app) listRecords(records []keystead.Record, long bool, none string) error {
	onScreen := system.IsTerminal(os.Stdout)
	return list(a, records, none, func(r keystead.Record) []string {
		switch {
		case long:
			return []string{r.Path, r.Login, r.Site, r.Modified.Local().Format(time.DateOnly), describe.RecordMarks(r)}
		case onScreen:
			return []string{r.Path, r.Login, r.Site}
		}
		return []string{r.Path}
	})
}

func (a *app) lsCmd() *cobra.Command {
	var all, long bool
	cmd := a.pathCommand("ls [FOLDER]", "List records", 0, 1, func(args []string) error {
		const none = "no records"
		outside := func(path string) bool { return len(args) > 0 && !names.AtOrUnder(path, args[0]) }
		if !long && !a.json && !system.IsTerminal(os.Stdout) {
			paths, err := call(a, ops.Paths, all)
			if err != nil {
				return err
			}
			return list(a, slices.DeleteFunc(paths, outside), none, func(path string) []string { return []string{path} })
		}
		records, err := call(a, ops.List, all)
		if err != nil {
			return err
		}
		return a.listRecords(slices.DeleteFunc(records, func(r keystead.Record) bool { return outside(r.Path) }), long, none)
	})
	cmd.Aliases = []string{"list"}
	cmd.Flags().BoolVarP(&all, "all", "a", false, "include the trash and the archive")
	longFlag(cmd, &long)
	return cmd
}

func longFlag(cmd *cobra.Command, long *bool) {
	cmd.Flags().BoolVarP(long, "long", "l", false, "add the user name, site and date, and mark conflicts, trash and archive")
}

func (a *app) searchCmd() *cobra.Command {
	var address string
	var long bool
	cmd := a.command("search TEXT... | --site URL", "Find records, by their words or by the site that they are for", 0, many, func(args []string) error {
		if a.flags.Changed("site") == (len(args) > 0) {
			return exit.Usagef("give either words or --site")
		} else if len(args) == 0 {
			return a.listLogins(address, long)
		}
		query := strings.Join(args, " ")
		records, err := call(a, ops.Search, query)
		if err != nil {
			return err
		}
		none := "no record matches"
		if len(records) == 0 && !a.json {
			none = strings.TrimSuffix(none+"; "+a.suggestion(query), "; ")
		}
		return a.listRecords(records, long, none)
	})
	cmd.Long = "Find records, by their words or by the site that they are for. Notes and other\nhidden fields are searched only if one of the words is in:hidden."
	cmd.Aliases = []string{"find"}
	longFlag(cmd, &long)
	cmd.Flags().StringVar(&address, "site", "", "list the logins that may be filled in at this `URL`, the nearest first")
	return cmd
}

func (a *app) listLogins(address string, long bool) error {
	if _, err := site.Parse(address); err != nil {
		return exit.Usagef("--site: %w", err)
	}
	logins, err := call(a, ops.Logins, address)
	if err != nil {
		return err
	}
	if len(logins) == 0 {
		siblings, err := call(a, ops.SiblingLogins, address)
		if err != nil {
			return err
		}
		for _, r := range siblings {
			console.Say("a browser would offer %q after a click, marked as saved for %s", r.Path, r.SavedFor)
		}
	}
	for i := range logins {
		warnIfCrossed(logins[i])
		logins[i].Fields, logins[i].Sides = nil, nil
	}
	return a.listRecords(logins, long, "no login is for that site")
}
