package cli

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/editform"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/ops"
)

func (a *app) editCmd() *cobra.Command {
	return a.pathCommand("edit PATH", "Edit or create a record in $VISUAL or $EDITOR", 1, 1, func(args []string) error {
		path := args[0]
		record, err := call(a, ops.Get, path)
		shown := record.Fields
		if errors.Is(err, keystead.ErrNotFound) {
			shown = map[string]string{"username": "", "password": "", "url": ""}
		} else if err != nil {
			return err
		}
		a.warnOfNewer(record)
		a.warnOfConflicts(record, prose.FieldNames(record.Fields)...)
		if err := a.finish(); err != nil { // others may use the vault while the editor is open
			return err
		}

		defer console.OutliveSignals()()
		dir, err := os.MkdirTemp(system.PrivateTempRoot(), "keystead-edit-")
		if err != nil {
			return err
		}
		file := filepath.Join(dir, "record.txt")
		defer os.RemoveAll(dir) //nolint:errcheck // nothing more can be done
		if err := os.WriteFile(file, []byte("# "+prose.Safe(path)+"\n"+editform.FormHelp+editform.Format(shown)), 0o600); err != nil {
			return err
		}
		for {
			if err := a.console.RunEditor(file); err != nil {
				return fmt.Errorf("nothing was saved: %w", err)
			}
			err := a.saveForm(file, path, record, shown)
			if err == nil || a.ctx.Err() != nil {
				return err
			}
			if !system.IsTerminal(os.Stdin) {
				return err
			}
			console.Say("error: %v", err)
			if answer, _ := a.console.ReadAnswer("Edit it again? Otherwise your changes are dropped. [Y/n]"); answer != "" && !console.Agrees(answer) || a.ctx.Err() != nil {
				return console.ErrDeclined
			}
		}
	})
}

// saveForm saves the fields that differ from those shown, and no others.
func (a *app) saveForm(file, path string, base keystead.Record, shown map[string]string) error {
	form, err := a.console.ReadFile(file, console.MaxInput)
	if err != nil {
		return err
	}
	edited, err := editform.Parse(string(prose.AsUTF8(form)))
	if err != nil {
		return fmt.Errorf("nothing was saved: %w", err)
	}
	if len(edited) == 0 {
		console.Say("the form is empty, so nothing was saved")
		return nil
	}
	change := keystead.Change{Path: path, Base: cmp.Or(base.Version, keystead.NoRecord), Set: maps.Clone(edited)}
	maps.DeleteFunc(change.Set, func(name, value string) bool {
		old, had := shown[name]
		return had && old == value
	})
	for name, value := range change.Set {
		change.Set[name] = withKeysLineEnd(value)
	}
	for _, name := range prose.FieldNames(base.Fields) {
		if _, kept := edited[name]; !kept {
			change.Unset = append(change.Unset, name)
		}
	}
	if len(change.Set)+len(change.Unset) == 0 {
		console.Say("nothing changed")
		return nil
	}
	if err := a.saveTyped(change); err != nil {
		return err
	}
	a.warnOfOvertaking(change, base)
	return nil
}

// withKeysLineEnd ends the last line of a key that was pasted into a form, where nobody can see a line end. OpenSSH refuses a key without one.
func withKeysLineEnd(value string) string {
	if i := strings.LastIndexByte(value, '\n'); i >= 0 && strings.HasPrefix(value[i:], "\n-----END ") && strings.HasSuffix(value, "-----") {
		return value + "\n"
	}
	return value
}

// warnOfOvertaking says what others did to a record while its form was open, if that bears on what was saved.
func (a *app) warnOfOvertaking(saved keystead.Change, base keystead.Record) {
	now, err := call(a, ops.Get, saved.Path)
	if err != nil && !errors.Is(err, keystead.ErrNotFound) {
		return
	}
	for _, name := range now.Conflicts {
		if !slices.Contains(base.Conflicts, name) {
			console.Warn("%s was also changed while you were editing; both values are kept (see `keystead conflicts`)", name)
		}
	}
	for typed, value := range saved.Set {
		if name, ok := now.FieldName(typed); !ok || now.Fields[name] != value {
			console.Warn("%q was moved or replaced while you were editing; `keystead log` shows where your changes went", saved.Path)
			return
		}
	}
}
