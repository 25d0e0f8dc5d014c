package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/describe"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/vault/records"
)

const (
	defaultField = "password"
	hiddenValue  = "********"
)

// masked returns a value as it is shown without --reveal.
func masked(field, value string) string { return records.Masked(field, value, hiddenValue) }

// isSecret reports whether any of a value is hidden. JSON then leaves all of it out, so that no program takes a mask for the value.
func isSecret(field, value string) bool {
	return records.IsSecret(field) || masked(field, value) != value
}

func fieldFlag(cmd *cobra.Command, field *string, fallback string) {
	cmd.Flags().StringVarP(field, "field", "f", fallback, "the field's `name`")
	_ = cmd.RegisterFlagCompletionFunc("field", cobra.FixedCompletions(prose.UsualFields, cobra.ShellCompDirectiveNoFileComp))
}

// save runs an operation that edits the vault, and reports it. What says what
// is being done, as in `set "a"`, and done what has been.
func save[In any](a *app, op ops.Op[In, keystead.Edit], in In, what, done string) error {
	edit, err := call(a, op, in)
	return a.reportEdit(edit, err, what, done)
}

func (a *app) reportEdit(edit keystead.Edit, err error, what, done string) error {
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", what, err)
	case edit == "":
		console.Say("nothing changed")
	default:
		a.saved("%s", done)
	}
	return nil
}

// hintChanged explains a refusal to act on a record that is no longer as the owner saw it.
func hintChanged(err error) error {
	if errors.Is(err, keystead.ErrChanged) {
		return exit.WithHint(err, "nothing was changed; look at it with `keystead history`, and run the command again")
	}
	return err
}

func (a *app) put(change keystead.Change) error {
	return save(a, ops.Put, []keystead.Change{change}, fmt.Sprintf("save %q", change.Path), fmt.Sprintf("saved %q", change.Path))
}

func (a *app) setCmd() *cobra.Command {
	var field string
	var allowEmpty bool
	cmd := a.pathCommand("set PATH", "Save a value, read from a prompt or stdin", 1, 1, func(args []string) error {
		value, err := a.console.ReadValue(fmt.Sprintf("New %s for %s", field, args[0]))
		if err != nil {
			return err
		}
		if len(value) == 0 && !allowEmpty {
			if err := a.refuseToBlank(args[0], field); err != nil {
				return err
			}
			console.Warn("the value is empty")
		}
		return a.saveTyped(keystead.Change{Path: args[0], Set: map[string]string{field: string(value)}})
	})
	fieldFlag(cmd, &field, defaultField)
	cmd.Flags().BoolVar(&allowEmpty, "allow-empty", false, "let an empty value replace one that is not")
	return cmd
}

// refuseToBlank fails if the field has a value. Empty input is more often a failed command before the pipe than a wish.
func (a *app) refuseToBlank(path, field string) error {
	record, err := call(a, ops.Get, path)
	if name, ok := record.FieldName(field); ok && record.Fields[name] != "" {
		return exit.WithHint(fmt.Errorf("the value is empty, so the %s of %q was left as it is", field, path),
			"pass --allow-empty to blank it, or remove it with `keystead rm PATH --field NAME`")
	}
	if errors.Is(err, keystead.ErrNotFound) {
		return nil
	}
	return err
}

// field returns one value of a record, and the doubts about that value, of which it has warned.
func (a *app) field(path, field string) (string, keystead.Doubts, error) {
	record, err := call(a, ops.Get, path)
	if err != nil {
		return "", nil, err
	}
	return a.fieldOf(record, field)
}

// fieldOf is field for a record that has been read.
func (a *app) fieldOf(record keystead.Record, field string) (string, keystead.Doubts, error) {
	a.warnOfNewer(record)
	doubts := record.Doubts.About(field)
	name, ok := record.FieldName(field)
	if !ok {
		err := ops.InDoubt(fmt.Errorf("field %q of %q: %w", field, record.Path, keystead.ErrNotFound), record, field)
		return "", nil, exit.WithHint(err, "its fields are: %s", cmp.Or(prose.Phrases(prose.FieldNames(record.Fields)...), "none"))
	}
	a.warnOfConflicts(record, name)
	return record.Fields[name], doubts, nil
}

func (a *app) getCmd() *cobra.Command {
	var field string
	var clip clipFlags
	cmd := a.readCommand("get PATH", "Print a value, byte for byte", func(path string) error {
		value, doubts, err := a.field(path, field)
		if err != nil {
			return err
		}
		return cmp.Or(a.deliver(clip, value), failIfAny(doubts))
	})
	fieldFlag(cmd, &field, defaultField)
	clip.register(cmd)
	return cmd
}

func (a *app) showCmd() *cobra.Command {
	var reveal bool
	cmd := a.readCommand("show PATH", "Show a record, with its secrets hidden", func(path string) error {
		record, err := call(a, ops.Inspect, path)
		if err != nil {
			return err
		}
		a.warnOfNewer(record)
		doubt := failIfAny(record.Doubts.About())
		if !a.json {
			a.printRecord(record, reveal)
			return doubt
		}
		hidden := []string{}
		for _, name := range prose.FieldNames(record.Fields) {
			if !reveal && isSecret(name, record.Fields[name]) {
				hidden = append(hidden, name)
				delete(record.Fields, name)
			}
		}
		err = a.printJSON(struct {
			keystead.Record
			Fields      map[string]string     `json:"fields"`
			Hidden      []string              `json:"hidden"`
			Attachments []keystead.Attachment `json:"attachments"`
			Conflicts   []string              `json:"conflicts"`
		}{record, mapOrEmpty(record.Fields), hidden, lists.OrEmpty(record.Attachments), lists.OrEmpty(record.Conflicts)})
		return cmp.Or(err, doubt)
	})
	revealFlag(cmd, &reveal)
	return cmd
}

func mapOrEmpty(m map[string]string) map[string]string {
	if m == nil {
		return map[string]string{}
	}
	return m
}

func (a *app) printRecord(r keystead.Record, reveal bool) {
	a.line("%s", r.Path)
	var rows [][]string
	for _, name := range prose.FieldNames(r.Fields) {
		value := r.Fields[name]
		if !reveal {
			value = masked(name, value)
		}
		label := name + prose.When(slices.Contains(r.Conflicts, name), " (conflict)") + ":"
		for line := range strings.SplitSeq(value, "\n") {
			rows = append(rows, []string{"  " + label, line})
			label = ""
		}
	}
	for _, file := range r.Attachments {
		rows = append(rows, []string{"  attachment:", fmt.Sprintf("%s (%d bytes)", file.Name, file.Size)})
	}
	prose.WriteTable(&a.out, rows, func(row []string) []string { return row })
	a.line("%s", prose.Phrases("created "+prose.Stamp(r.Created), "modified "+prose.Stamp(r.Modified), describe.RecordMarks(r)))
}

func (a *app) archiveCmd() *cobra.Command {
	var undo bool
	cmd := a.pathCommand("archive PATH", "Keep a record out of listings", 1, 1, func(args []string) error {
		return save(a, ops.Archive, ops.Archiving{Path: args[0], Archived: !undo},
			fmt.Sprintf("archive %q", args[0]), fmt.Sprintf("%sarchived %q", prose.When(undo, "un"), args[0]))
	})
	cmd.Flags().BoolVar(&undo, "undo", false, "bring it back from the archive")
	return cmd
}
