package cli

import (
	"cmp"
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
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/names"
)

// Value is a keystead.Value as listed: its text is absent unless revealed.
type Value struct {
	keystead.Value
	Text *string `json:"value,omitempty"`
	// masked stands in a table for a text that is absent.
	masked string
}

func showValues(values []keystead.Value, reveal bool) []Value {
	shown := make([]Value, len(values))
	for i, v := range values {
		if shown[i].Value, shown[i].masked = v, masked(v.Field, v.Value); reveal || !isSecret(v.Field, v.Value) {
			shown[i].Text = &v.Value
		}
	}
	return shown
}

func (v Value) row() []string {
	text := v.masked
	if v.Unset {
		text = "(removed)"
	} else if v.Text != nil {
		text = *v.Text
	}
	return []string{prose.ShortID(v.ID), prose.Stamp(v.Time), v.Device, v.Field, text, prose.When(v.Current, "(current)") + prose.When(v.WasHeld, "(never accepted)") + prose.When(v.Imported, "(imported)")}
}

func (v Value) rowWithPath() []string { return slices.Insert(v.row(), 3, v.Path) }

func revealFlag(cmd *cobra.Command, reveal *bool) {
	cmd.Flags().BoolVar(reveal, "reveal", false, "show secrets too")
}

func (a *app) historyCmd() *cobra.Command {
	var reveal bool
	var field string
	cmd := a.pathCommand("history PATH", "List a record's present and earlier values, newest first", 1, 1, func(args []string) error {
		values, err := call(a, ops.History, args[0])
		if err != nil {
			return err
		}
		values = slices.DeleteFunc(values, func(v keystead.Value) bool { return field != "" && !names.Same(v.Field, field) })
		if field != "" && len(values) == 0 {
			record, _ := call(a, ops.Inspect, args[0]) // Its history has just been read.
			return ops.InDoubt(exit.Reword(keystead.ErrNotFound, "the history of %q has no field %q", args[0], field), record, field)
		}
		return list(a, showValues(values, reveal), "no values", Value.row)
	})
	cmd.Long = `List a record's present and earlier values, newest first.

Every earlier value and attachment is kept until "purge --history" or "purge".`
	revealFlag(cmd, &reveal)
	fieldFlag(cmd, &field, "")
	return cmd
}

func (a *app) restoreCmd() *cobra.Command {
	return a.pathCommand("restore PATH [ID...]", "Bring back a deleted record, or its earlier values", 1, many, func(args []string) error {
		path, ids := args[0], args[1:]
		what := fmt.Sprintf("restore %q", path)
		if len(ids) == 0 {
			return save(a, ops.Undelete, path, what, fmt.Sprintf("brought %q back from the trash", path))
		}
		values, err := call(a, ops.History, path)
		if err != nil {
			return err
		}
		if _, err := withIDs(values, ids); err != nil {
			return exit.WithHint(fmt.Errorf("%s: %w", what, err), "`keystead history` lists the IDs")
		}
		return save(a, ops.Choose, ids, what, fmt.Sprintf("restored %s of %q", prose.Count(len(ids), "value"), path))
	})
}

func (a *app) conflictsCmd() *cobra.Command {
	var reveal bool
	cmd := a.command("conflicts", "List fields that two devices set without seeing each other", 0, 0, func([]string) error {
		conflicts, err := ask(a, ops.Conflicts)
		if err != nil {
			return err
		}
		type shownConflict struct {
			keystead.Conflict
			Values []Value `json:"values"`
		}
		var shown []shownConflict
		var rows []Value
		for _, c := range conflicts {
			values := showValues(c.Values, reveal)
			shown, rows = append(shown, shownConflict{c, values}), append(rows, values...)
		}
		if a.json {
			return a.printJSON(lists.OrEmpty(shown))
		}
		if len(rows) > 0 {
			console.Say("`keystead resolve ID` keeps that value on every device; the others stay in the history.")
		}
		return list(a, rows, "no conflicts", Value.rowWithPath)
	})
	revealFlag(cmd, &reveal)
	return cmd
}

func (a *app) resolveCmd() *cobra.Command {
	var field, keep string
	var reveal bool
	cmd := a.pathCommand("resolve PATH|ID...", "Settle conflicts, by a value's ID or a record's path", 1, many, func(args []string) error {
		conflicts, err := ask(a, ops.Conflicts)
		if err != nil {
			return err
		}
		var choices []keystead.Choice
		for _, arg := range args {
			before := len(choices)
			for _, c := range conflicts {
				switch {
				case names.Same(c.Path, arg) && names.Same(cmp.Or(field, c.Field), c.Field):
					id, err := a.pickSide(c, conflicts, choices, keep, reveal)
					if err != nil {
						return err
					}
					choices = append(choices, keystead.Choice{ID: id, Base: c.Version})
				case slices.ContainsFunc(c.Values, func(v keystead.Value) bool { return hasID(v, arg) }):
					choices = append(choices, keystead.Choice{ID: arg, Base: c.Version})
				}
			}
			if len(choices) == before {
				return exit.WithHint(exit.Reword(keystead.ErrNotFound, "%q names no conflict", arg), "`keystead conflicts` lists them")
			}
		}
		settled := slices.DeleteFunc(conflicts, func(c keystead.Conflict) bool { return chosenIn(c, choices) == "" })
		return hintChanged(save(a, ops.Resolve, choices, "resolve", "resolved "+prose.Count(len(settled), "conflict")))
	})
	fieldFlag(cmd, &field, "")
	revealFlag(cmd, &reveal)
	cmd.Flags().StringVar(&keep, "keep", "", "keep the value that is \"current\" or \"imported\", or from this `device` (default: ask)")
	return cmd
}

// minIDPrefix keeps a short path or device name from being taken for an ID.
const minIDPrefix = 6

func hasID(v keystead.Value, prefix string) bool {
	return len(prefix) >= minIDPrefix && strings.HasPrefix(v.ID, prefix)
}

// chosenIn returns the ID of the value of a conflict that is among some choices, or "".
func chosenIn(c keystead.Conflict, choices []keystead.Choice) string {
	for _, choice := range choices {
		if choice.Base == c.Version && slices.ContainsFunc(c.Values, func(v keystead.Value) bool { return hasID(v, choice.ID) }) {
			return choice.ID
		}
	}
	return ""
}

// pickSide is pickValue, but asks once for all the fields of an imported login or passkey, which share their IDs.
func (a *app) pickSide(c keystead.Conflict, all []keystead.Conflict, choices []keystead.Choice, keep string, reveal bool) (string, error) {
	if id := chosenIn(c, choices); id != "" {
		return id, nil
	}
	var along []string
	for _, other := range all {
		if other.Path == c.Path && other.Field != c.Field && len(c.Values) > 1 && other.Values[0].ID == c.Values[0].ID {
			along = append(along, other.Field)
		}
	}
	if along != nil {
		console.Say("the %s of %q is chosen together with its %s", c.Field, c.Path, strings.Join(along, ", "))
	}
	return a.pickValue(c, keep, reveal)
}

// pickValue returns the ID of the value that keep names, or that the owner picks.
func (a *app) pickValue(c keystead.Conflict, keep string, reveal bool) (string, error) {
	if keep == "" && !system.IsTerminal(os.Stdin) {
		return "", exit.WithHint(exit.Usagef("say which %s of %q to keep", c.Field, c.Path),
			"pass --keep DEVICE or --keep current, or give an ID from `keystead conflicts`")
	}
	if keep == "" {
		n := 0
		prose.WriteTable(os.Stderr, showValues(c.Values, reveal), func(v Value) []string {
			n++
			return append([]string{strconv.Itoa(n) + ")"}, v.row()[1:]...)
		})
		answer, err := a.console.ReadAnswer(fmt.Sprintf("Keep which %s of %q? [1-%d]", c.Field, c.Path, n))
		if i, _ := strconv.Atoi(answer); i >= 1 && i <= n {
			return c.Values[i-1].ID, nil
		}
		return "", cmp.Or(err, console.ErrDeclined)
	}
	written, err := a.valuesNamed(c.Values, keep)
	if err != nil {
		return "", fmt.Errorf("--keep: %w", err)
	}
	matches := slices.DeleteFunc(slices.Clone(c.Values), func(v keystead.Value) bool {
		return !slices.Contains(valueIDs(written), v.ID) && !hasID(v, keep) && (keep != "current" || !v.Current) && (keep != "imported" || !v.Imported)
	})
	if len(matches) != 1 {
		return "", exit.WithHint(fmt.Errorf("--keep fits %s of %q", prose.Count(len(matches), "value"), c.Path),
			"give an ID from `keystead conflicts`")
	}
	return matches[0].ID, nil
}

// withIDs returns the value that each ID, or start of one, names.
func withIDs(values []keystead.Value, ids []string) (found []keystead.Value, err error) {
	for _, id := range ids {
		fits := func(v keystead.Value) bool { return id != "" && strings.HasPrefix(v.ID, id) }
		i := slices.IndexFunc(values, fits)
		if i < 0 {
			return nil, fmt.Errorf("value %q: %w", id, keystead.ErrNotFound)
		}
		if slices.ContainsFunc(values[i+1:], fits) {
			return nil, fmt.Errorf("value %q: %w ID, since more than one starts with it", id, keystead.ErrInvalid)
		}
		found = append(found, values[i])
	}
	return found, nil
}
