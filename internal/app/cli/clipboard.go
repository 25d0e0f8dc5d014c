package cli

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"keystead.example/keystead/internal/app/cli/clipboard"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/system"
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
	tool, err := clipboard.Find()
	if err != nil {
		return err
	}
	switch {
	case tool.Copy[0] != clipboard.WaylandCopy:
	case clipboard.HasPrivateWayland():
		tool.Copy = append(tool.Copy, "--sensitive")
	case !system.IsInMemory("/tmp"):
		console.Warn("this wl-copy passes the secret through a file in /tmp, which is on disk; wl-clipboard 2.3 does not")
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
		text, err := exec.Command(tool.Paste[0], tool.Paste[1:]...).Output()
		if now := sha256.Sum256(text); err == nil && !bytes.Equal(now[:], digest) {
			return nil
		}
		return tool.Set("")
	})
	cmd.Hidden = true
	return cmd
}
