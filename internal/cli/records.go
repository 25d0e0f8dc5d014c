package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/daemon"
)

const (
	defaultField = "password"
	hiddenValue  = "********"
)

// usualFields come first, in this order, wherever a record is laid out.
var usualFields = []string{"username", "password", "url", "totp", "notes"}

func fieldNames(fields map[string]string) []string {
	rank := func(name string) uint { return uint(slices.Index(usualFields, name)) } // others wrap round to last
	return slices.SortedFunc(maps.Keys(fields), func(x, y string) int {
		return cmp.Or(cmp.Compare(rank(x), rank(y)), cmp.Compare(x, y))
	})
}

// openFields are shown without --reveal, also with a number after them.
var openFields = []string{
	"username", "email", "url", "title", "tags", "category", "favorite", "folder", "expires",
	keystead.FieldPath, keystead.FieldState, keystead.FieldArchived, keystead.FieldPurge,
}

// isSecret errs towards hiding: an imported field of any name may hold a PIN.
func isSecret(field string) bool {
	return !slices.Contains(openFields, strings.TrimRight(field, "0123456789"))
}

// pathCommand describes a command whose first argument is a record's path.
func (a *app) pathCommand(use, short string, least, most int, run func(args []string) error) *cobra.Command {
	cmd := a.command(use, short, least, most, func(args []string) error {
		err := run(args)
		if _, hinted := errors.AsType[failure](err); !hinted && errors.Is(err, keystead.ErrNotFound) {
			err = withHint(err, "`keystead search TEXT` finds records, and `keystead ls --all` includes the trash")
		}
		return err
	})
	cmd.ValidArgsFunction = a.completePath
	return cmd
}

// completePath offers paths if a daemon is unlocked. It never asks for a passphrase.
func (a *app) completePath(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
	if len(args) > 0 {
		return nil, cobra.ShellCompDirectiveDefault
	}
	a.flags, a.announced = cmd.Flags(), true
	var paths []string
	if status, err := ask(a, daemon.Status); err == nil && !status.Locked {
		paths, _ = call(a, daemon.Paths, false) // on failure there is nothing to offer
		paths = slices.DeleteFunc(paths, func(path string) bool { return !strings.HasPrefix(path, typed) || safe(path) != path })
	}
	return paths, cobra.ShellCompDirectiveNoFileComp
}

func fieldFlag(cmd *cobra.Command, field *string, fallback string) {
	cmd.Flags().StringVarP(field, "field", "f", fallback, "the field's `name`")
	_ = cmd.RegisterFlagCompletionFunc("field", cobra.FixedCompletions(usualFields, cobra.ShellCompDirectiveNoFileComp))
}

// save runs an operation that edits the vault, and reports it. What says what
// is being done, as in `set "a"`, and done what has been.
func save[In any](a *app, op daemon.Op[In, keystead.Edit], in In, what, done string) error {
	edit, err := call(a, op, in)
	return a.reportEdit(edit, err, what, done)
}

func (a *app) reportEdit(edit keystead.Edit, err error, what, done string) error {
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", what, err)
	case edit == "":
		a.say("nothing changed")
	default:
		a.saved("%s", done)
	}
	return nil
}

func (a *app) put(change keystead.Change) error {
	return save(a, daemon.Put, []keystead.Change{change}, fmt.Sprintf("save %q", change.Path), fmt.Sprintf("saved %q", change.Path))
}

func (a *app) setCmd() *cobra.Command {
	var field string
	cmd := a.pathCommand("set PATH", "Save a value, read from a prompt or stdin", 1, 1, func(args []string) error {
		value, err := a.readValue(fmt.Sprintf("New %s for %s", field, args[0]))
		if err != nil {
			return err
		}
		if len(value) == 0 {
			a.warn("the value is empty")
		}
		return a.put(keystead.Change{Path: args[0], Set: map[string]string{field: string(value)}})
	})
	fieldFlag(cmd, &field, defaultField)
	return cmd
}

// field returns one value of a record.
func (a *app) field(path, field string) (string, error) {
	record, err := call(a, daemon.Get, path)
	if err != nil {
		return "", err
	}
	value, ok := record.Fields[field]
	if !ok {
		return "", withHint(fmt.Errorf("field %q of %q: %w", field, path, keystead.ErrNotFound),
			"its fields are: %s", cmp.Or(phrases(fieldNames(record.Fields)...), "none"))
	}
	if slices.Contains(record.Conflicts, field) {
		a.warn("%q has another %s from another device (see `keystead conflicts`)", path, field)
	}
	return value, nil
}

func (a *app) getCmd() *cobra.Command {
	var field string
	var clip clipboard
	cmd := a.pathCommand("get PATH", "Print a value, byte for byte", 1, 1, func(args []string) error {
		value, err := a.field(args[0], field)
		if err != nil {
			return err
		}
		return a.deliver(clip, value)
	})
	fieldFlag(cmd, &field, defaultField)
	clip.register(cmd)
	return cmd
}

func (a *app) showCmd() *cobra.Command {
	var reveal bool
	cmd := a.pathCommand("show PATH", "Show a record, with its secrets hidden", 1, 1, func(args []string) error {
		record, err := call(a, daemon.Inspect, args[0])
		if err != nil {
			return err
		}
		names, hidden := fieldNames(record.Fields), []string{}
		for _, name := range names {
			if !reveal && isSecret(name) {
				hidden = append(hidden, name)
				delete(record.Fields, name)
			}
		}
		if a.json {
			return a.printJSON(struct {
				keystead.Record
				Fields      map[string]string     `json:"fields"`
				Hidden      []string              `json:"hidden"`
				Attachments []keystead.Attachment `json:"attachments"`
				Conflicts   []string              `json:"conflicts"`
			}{record, mapOrEmpty(record.Fields), hidden, orEmpty(record.Attachments), orEmpty(record.Conflicts)})
		}
		a.printRecord(record, names)
		return nil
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

// printRecord lays out the named fields, as hidden if the record lacks them.
func (a *app) printRecord(r keystead.Record, names []string) {
	a.line("%s", r.Path)
	var rows [][]string
	for _, name := range names {
		value, shown := r.Fields[name]
		label := name + when(slices.Contains(r.Conflicts, name), " (conflict)") + ":"
		for line := range strings.SplitSeq(value+when(!shown, hiddenValue), "\n") {
			rows = append(rows, []string{"  " + label, line})
			label = ""
		}
	}
	for _, file := range r.Attachments {
		rows = append(rows, []string{"  attachment:", fmt.Sprintf("%s (%d bytes)", file.Name, file.Size)})
	}
	writeTable(&a.out, rows, func(row []string) []string { return row })
	a.line("%s", phrases("created "+stamp(r.Created), "modified "+stamp(r.Modified), recordMarks(r)))
}

func recordMarks(r keystead.Record) string {
	return phrases(when(r.Trashed, "in the trash"), when(r.Archived, "archived"), when(len(r.Conflicts) > 0, "conflict"))
}

// listRecords prints bare paths unless long is set, so that scripts can read them.
func (a *app) listRecords(records []keystead.Record, long bool, none string) error {
	return list(a, records, none, func(r keystead.Record) []string {
		if long {
			return []string{r.Path, r.Modified.Local().Format(time.DateOnly), recordMarks(r)}
		}
		return []string{r.Path}
	})
}

// inFolder reports whether path is folder itself or lies under it.
func inFolder(path, folder string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(folder, "/")+"/")
}

func (a *app) lsCmd() *cobra.Command {
	var all, long bool
	cmd := a.pathCommand("ls [FOLDER]", "List records", 0, 1, func(args []string) error {
		const none = "no records"
		outside := func(path string) bool { return len(args) > 0 && !inFolder(path, args[0]) }
		if !long && !a.json {
			paths, err := call(a, daemon.Paths, all)
			if err != nil {
				return err
			}
			return list(a, slices.DeleteFunc(paths, outside), none, func(path string) []string { return []string{path} })
		}
		records, err := call(a, daemon.List, all)
		if err != nil {
			return err
		}
		return a.listRecords(slices.DeleteFunc(records, func(r keystead.Record) bool { return outside(r.Path) }), long, none)
	})
	cmd.Aliases = []string{"list"}
	cmd.Flags().BoolVarP(&all, "all", "a", false, "include the trash and the archive")
	cmd.Flags().BoolVarP(&long, "long", "l", false, "add the date, and mark conflicts, trash and archive")
	return cmd
}

func (a *app) searchCmd() *cobra.Command {
	return a.command("search TEXT...", "Find records", 1, many, func(args []string) error {
		records, err := call(a, daemon.Search, strings.Join(args, " "))
		if err != nil {
			return err
		}
		return a.listRecords(records, false, "no record matches")
	})
}

func (a *app) mvCmd() *cobra.Command {
	return a.pathCommand("mv FROM TO", "Rename a record", 2, 2, func(args []string) error {
		return save(a, daemon.Move, daemon.Renaming{From: args[0], To: args[1]},
			fmt.Sprintf("move %q", args[0]), fmt.Sprintf("moved %q to %q", args[0], args[1]))
	})
}

func (a *app) trash(path string) error {
	return save(a, daemon.Delete, path, fmt.Sprintf("remove %q", path), fmt.Sprintf("moved %q to the trash", path))
}

func (a *app) rmCmd() *cobra.Command {
	var field string
	cmd := a.pathCommand("rm PATH...", "Move records to the trash, or remove one field", 1, many, func(paths []string) error {
		for _, path := range paths {
			var err error
			if !a.flags.Changed("field") {
				err = a.trash(path)
			} else if _, err = a.field(path, field); err == nil {
				err = a.put(keystead.Change{Path: path, Unset: []string{field}})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	fieldFlag(cmd, &field, "")
	return cmd
}

func (a *app) archiveCmd() *cobra.Command {
	var undo bool
	cmd := a.pathCommand("archive PATH", "Keep a record out of listings", 1, 1, func(args []string) error {
		return save(a, daemon.Archive, daemon.Archiving{Path: args[0], Archived: !undo},
			fmt.Sprintf("archive %q", args[0]), fmt.Sprintf("%sarchived %q", when(undo, "un"), args[0]))
	})
	cmd.Flags().BoolVar(&undo, "undo", false, "bring it back from the archive")
	return cmd
}
