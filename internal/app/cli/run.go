package cli

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/ops"
)

func (a *app) runCmd() *cobra.Command {
	var bindings []string
	var allowDoubt bool
	cmd := a.command("run --env NAME[:FIELD]=PATH... [--] COMMAND [ARG...]", "Run a program with secrets in its environment", 1, many, func(args []string) error {
		program, err := exec.LookPath(args[0])
		if err != nil {
			return err
		}
		// The program gets the secrets that are named, and not the way to all the others.
		env := system.Without(os.Environ(), console.EnvPassphraseFile)
		bound, err := a.readBindings(bindings)
		if err != nil {
			return err
		}
		for _, b := range bound {
			name := b.name
			value, doubts, err := a.fieldOf(b.record, b.field)
			if err != nil {
				return err
			}
			if len(doubts) > 0 && !allowDoubt {
				return exit.WithHint(exit.Reword(keystead.ErrDoubt, "the value for %s may be out of date, so the program was not started", name),
					"take the next step above, or pass --allow-doubt to use the value as it is")
			}
			if strings.ContainsRune(value, 0) {
				return fmt.Errorf("the value for %s holds a zero byte, which an environment cannot", name)
			}
			env = append(system.Without(env, name), name+"="+value)
		}
		if err := a.finish(); err != nil {
			return err
		}
		if err := a.console.HandSignalsBack(); err != nil {
			return err
		}
		return system.HandOver(program, args, env)
	})
	cmd.Example = "  keystead run --env PGUSER:username=db/prod --env PGPASSWORD=db/prod -- psql"
	cmd.Flags().StringArrayVarP(&bindings, "env", "e", nil, "`NAME[:FIELD]=PATH`: set NAME to that record's password, or FIELD; may be repeated")
	cmd.Flags().BoolVar(&allowDoubt, "allow-doubt", false, "start the program even with a value for which get would exit 7")
	cmd.Flags().SetInterspersed(false)
	return cmd
}

// A binding is one --env, with its record.
type binding struct {
	name, field string
	record      keystead.Record
}

// readBindings reads the records at one moment, so that no name comes with the password of another version.
func (a *app) readBindings(flags []string) (all []binding, err error) {
	var paths []string
	for _, flag := range flags {
		target, path, ok := strings.Cut(flag, "=")
		name, field, _ := strings.Cut(target, ":")
		if !ok || name == "" {
			return nil, exit.Usagef("--env takes NAME=PATH or NAME:FIELD=PATH")
		}
		all, paths = append(all, binding{name: name, field: cmp.Or(field, defaultField)}), append(paths, path)
	}
	var records []keystead.Record
	if distinct := slices.Compact(slices.Clone(paths)); len(distinct) == 1 { // With no daemon, Get spares reading the whole vault.
		var r keystead.Record
		r, err = call(a, ops.Get, paths[0])
		records = slices.Repeat([]keystead.Record{r}, len(paths))
	} else if len(distinct) > 1 {
		records, err = call(a, ops.GetAll, paths)
	}
	for i, r := range records {
		all[i].record = r
	}
	return all, err
}
