package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/app/cli/clipboard"
	"keystead.example/keystead/internal/app/cli/console"
)

// clipboardKeeps is how long a secret stays on the clipboard.
const clipboardKeeps = 45 * time.Second

// clipFlags is the command line of a command that can copy instead of printing.
type clipFlags struct {
	wanted bool
	keep   time.Duration
}

func (c *clipFlags) register(cmd *cobra.Command) {
	cmd.Flags().BoolVarP(&c.wanted, "clip", "c", false, "copy to the clipboard instead of printing")
	cmd.Flags().DurationVar(&c.keep, "clear-after", clipboardKeeps, "with --clip, clear the clipboard after this long")
}

// deliver prints a secret, or copies it and leaves a process behind to clear it.
func (a *app) deliver(c clipFlags, secret string) error {
	if !c.wanted {
		a.printExact(secret)
		return nil
	}
	tool, err := clipboard.FindForSecret()
	if err != nil {
		return err
	}
	if err := tool.Set(secret); err != nil {
		return err
	}
	if err := clipboard.StartClearer(secret, c.keep); err != nil {
		return errors.Join(fmt.Errorf("arrange to clear the clipboard: %w", err), tool.Set(""))
	}
	console.Say("copied; the clipboard clears in %v", c.keep)
	return nil
}

func (a *app) clearClipboardCmd() *cobra.Command {
	cmd := a.command("clear-clipboard DELAY", "Clear the clipboard later, unless something else has been copied", 1, 1, func(args []string) error {
		delay, err := time.ParseDuration(args[0])
		if err != nil {
			return err
		}
		digest, err := a.console.ReadFile("-", console.MaxInput)
		if err != nil {
			return err
		}
		tool, err := clipboard.Find()
		if err != nil {
			return err
		}
		clipboard.WaitOut(a.ctx, delay, time.Now) // if it is told to stop, it is now or never
		if !tool.MayHold(digest) {
			return nil
		}
		return tool.Set("")
	})
	cmd.Hidden = true
	return cmd
}
