package cli

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/system"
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
		for _, binding := range bindings {
			target, path, ok := strings.Cut(binding, "=")
			name, field, _ := strings.Cut(target, ":")
			if !ok || name == "" {
				return exit.Usagef("--env takes NAME=PATH or NAME:FIELD=PATH")
			}
			value, doubts, err := a.field(path, cmp.Or(field, defaultField))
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
		if console.InterruptWasIgnored {
			signal.Ignore(os.Interrupt)
		}
		return system.HandOver(program, args, env)
	})
	cmd.Example = "  keystead run --env PGUSER:username=db/prod --env PGPASSWORD=db/prod -- psql"
	cmd.Flags().StringArrayVarP(&bindings, "env", "e", nil, "`NAME[:FIELD]=PATH`: set NAME to that record's password, or FIELD; may be repeated")
	cmd.Flags().BoolVar(&allowDoubt, "allow-doubt", false, "start the program even with a value for which get would exit 7")
	cmd.Flags().SetInterspersed(false)
	return cmd
}
