package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/names"
)

// pathCommand describes a command whose first argument is a record's path.
func (a *app) pathCommand(use, short string, least, most int, run func(args []string) error) *cobra.Command {
	cmd := a.command(use, short, least, most, func(args []string) error {
		err := run(args)
		if len(args) > 0 {
			err = a.explainMiss(err, args[0])
		}
		return err
	})
	cmd.ValidArgsFunction = a.completePath
	return cmd
}

// explainMiss gives a hint to an error that may be due to a mistyped path.
func (a *app) explainMiss(err error, path string) error {
	if _, hinted := errors.AsType[exit.Failure](err); hinted || !errors.Is(err, keystead.ErrNotFound) || exit.Advise(err).Hint != "" {
		return err
	}
	const general = "`keystead search TEXT` finds records, and `keystead ls --all` includes the trash"
	return exit.WithHint(err, "%s", cmp.Or(a.suggestion(path), general))
}

// suggestion asks whether a near name was meant, if there is one and the typed path does not exist.
func (a *app) suggestion(typed string) string {
	if _, err := call(a, ops.Inspect, typed); !errors.Is(err, keystead.ErrNotFound) {
		return ""
	}
	paths, _ := a.tree() // on failure there is nothing to suggest
	near := names.Near(typed, paths)
	return prose.When(len(near) > 0, "did you mean "+quotedOr(near)+"?")
}

// completePath offers paths if a daemon is unlocked. It never asks for a passphrase.
func (a *app) completePath(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
	if len(args) > 0 {
		return nil, cobra.ShellCompDirectiveDefault
	}
	a.flags, a.announced = cmd.Flags(), true
	var paths []string
	if status, err := ask(a, ops.Status); err == nil && !status.Locked {
		paths, _ = call(a, ops.Paths, false) // on failure there is nothing to offer
		paths = slices.DeleteFunc(paths, func(path string) bool {
			return !strings.HasPrefix(names.Normal(path), names.Normal(typed)) || prose.Safe(path) != path
		})
	}
	return paths, cobra.ShellCompDirectiveNoFileComp
}

// readCommand is pathCommand for one that only reads, and so may offer a person the records that were probably meant.
func (a *app) readCommand(use, short string, run func(path string) error) *cobra.Command {
	return a.pathCommand(use, short, 1, 1, func(args []string) error {
		err := run(args[0])
		clip, _ := a.flags.GetBool("clip")
		// Output that is captured belongs to a script, even one that was started at a terminal.
		attended := system.IsTerminal(os.Stdin) && system.IsTerminal(os.Stderr) && (clip || system.IsTerminal(os.Stdout)) && !a.json && os.Getenv(console.EnvNoPrompt) == ""
		if !attended || !errors.Is(err, keystead.ErrNotFound) {
			return err
		}
		path, err := a.chooseInstead(args[0], err)
		if err != nil {
			return err
		}
		return run(path)
	})
}

const mostChoices = 9

// chooseInstead asks which record was meant. It returns missing if there is none, or none is chosen.
func (a *app) chooseInstead(typed string, missing error) (string, error) {
	if _, err := call(a, ops.Inspect, typed); !errors.Is(err, keystead.ErrNotFound) {
		return "", missing // It is the field that is missing, or the record is in the trash.
	}
	paths, _ := a.tree() // On failure there is nothing to offer.
	found, _ := call(a, ops.SearchPaths, typed)
	// Many records may mention a word, as in an address for mail.
	word := names.Fold(typed)
	named := slices.DeleteFunc(slices.Clone(found), func(path string) bool { return !strings.Contains(names.Fold(path), word) })
	var offered []string
	var rows [][]string
	for _, path := range slices.Concat(names.Near(typed, paths), named, found) {
		if len(offered) == mostChoices {
			break
		}
		if r, err := call(a, ops.Get, path); err == nil && !slices.Contains(offered, path) {
			offered = append(offered, path)
			rows = append(rows, []string{fmt.Sprintf("  %d", len(offered)), r.Path, r.Login, r.Site, prose.When(r.Archived, "archived")})
		}
	}
	if len(offered) == 0 {
		return "", missing
	}
	if err := a.finish(); err != nil {
		return "", err
	}
	console.Say("%v; these are near it:", missing)
	prose.WriteTable(os.Stderr, rows, func(row []string) []string { return row })
	answer, err := a.console.ReadAnswer("Which number, or Enter for none?")
	if n, _ := strconv.Atoi(answer); err == nil && n >= 1 && n <= len(offered) {
		return offered[n-1], nil
	}
	return "", cmp.Or(err, missing)
}
