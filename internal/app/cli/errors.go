package cli

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/daemon"
)

// report prints err, then what to try, and returns the exit code.
func (a *app) report(cmd *cobra.Command, err error) int {
	if err == nil {
		return 0
	}
	if status, ok := errors.AsType[exit.Status](err); ok {
		return int(status)
	}
	interrupted := a.ctx.Err() != nil && errors.Is(err, context.Canceled)
	if interrupted && !errors.Is(err, daemon.ErrInterrupted) {
		console.Say("interrupted")
		return exit.Interrupted
	}
	f := exit.Advise(err)
	if own, ok := errors.AsType[exit.Failure](err); ok {
		if own.Code == exit.Usage {
			f = exit.Failure{Code: exit.Usage, Hint: "see `" + cmd.CommandPath() + " --help`"}
		}
		f.Code = cmp.Or(own.Code, f.Code)
		if own.Hint != "" {
			f.Hint = own.Hint
		}
	}
	if interrupted {
		console.Say("interrupted before the vault answered, so a change may have been saved")
		f.Code = exit.Interrupted
	} else {
		console.Say("error: %s", strings.Join(strings.Fields(err.Error()), " "))
	}
	if f.Hint != "" {
		console.Say("hint: %s", f.Hint)
	}
	return f.Code
}
