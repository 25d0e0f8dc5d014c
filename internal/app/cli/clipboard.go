package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// clipboardKeeps is how long a secret stays on the clipboard.
const clipboardKeeps = 45 * time.Second

// clipboard is the command line of a command that can copy instead of printing.
type clipboard struct {
	wanted bool
	keep   time.Duration
}

func (c *clipboard) register(cmd *cobra.Command) {
	cmd.Flags().BoolVarP(&c.wanted, "clip", "c", false, "copy to the clipboard instead of printing")
	cmd.Flags().DurationVar(&c.keep, "clear-after", clipboardKeeps, "with --clip, clear the clipboard after this long")
}

const waylandCopy = "wl-copy"

// clipboardTool is the system's own programs for reaching its clipboard.
type clipboardTool struct{ copy, paste []string }

func findClipboardTool() (clipboardTool, error) {
	var tools []clipboardTool
	add := func(usable bool, copyCommand, pasteCommand string) {
		if usable {
			tools = append(tools, clipboardTool{strings.Fields(copyCommand), strings.Fields(pasteCommand)})
		}
	}
	x11 := os.Getenv("DISPLAY") != ""
	add(runtime.GOOS == "darwin", "pbcopy", "pbpaste")
	add(runtime.GOOS == "windows",
		"powershell -NoProfile -Command [Console]::InputEncoding=[Text.UTF8Encoding]::new();Set-Clipboard([Console]::In.ReadToEnd())",
		"powershell -NoProfile -Command [Console]::OutputEncoding=[Text.UTF8Encoding]::new();[Console]::Write([string](Get-Clipboard -Raw))")
	add(os.Getenv("WAYLAND_DISPLAY") != "", waylandCopy+" --type text/plain", "wl-paste --no-newline")
	add(x11, "xclip -selection clipboard", "xclip -selection clipboard -out")
	add(x11, "xsel --clipboard --input", "xsel --clipboard --output")
	for _, tool := range tools {
		if _, err := exec.LookPath(tool.copy[0]); err == nil {
			return tool, nil
		}
	}
	return clipboardTool{}, withHint(errors.New("there is no clipboard here"), "on a desktop, install wl-clipboard, xclip or xsel")
}

// hasPrivateWayland reports whether wl-copy is of version 2.3 or later. That added both --sensitive, which
// asks clipboard managers to keep no copy, and the use of TMPDIR for the file that holds what is copied.
func hasPrivateWayland() bool {
	help, _ := exec.Command(waylandCopy, "--help").Output()
	return bytes.Contains(help, []byte("--sensitive"))
}

func (t clipboardTool) set(text string) error {
	cmd := exec.Command(t.copy[0], t.copy[1:]...)
	cmd.Env = append(os.Environ(), "TMPDIR="+privateTempRoot())
	cmd.Stdin = strings.NewReader(text)
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("%s: %w", t.copy[0], err)
	}
	return nil
}

// deliver prints a secret, or copies it and leaves a process behind to clear it.
func (a *app) deliver(c clipboard, secret string) error {
	if !c.wanted {
		a.printExact(secret)
		return nil
	}
	tool, err := findClipboardTool()
	if err != nil {
		return err
	}
	switch {
	case tool.copy[0] != waylandCopy:
	case hasPrivateWayland():
		tool.copy = append(tool.copy, "--sensitive")
	case !isInMemory("/tmp"):
		a.warn("this wl-copy passes the secret through a file in /tmp, which is on disk; wl-clipboard 2.3 does not")
	}
	if err := tool.set(secret); err != nil {
		return err
	}
	if err := startClearer(secret, c.keep); err != nil {
		return errors.Join(fmt.Errorf("arrange to clear the clipboard: %w", err), tool.set(""))
	}
	a.say("copied; the clipboard clears in %v", c.keep)
	return nil
}

// startClearer hands the clearer a digest, and through a pipe, so that it never holds or shows the secret.
func startClearer(secret string, after time.Duration) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command(self, "clear-clipboard", after.String())
	cmd.SysProcAttr = detached()
	pipe, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	go func() { _ = cmd.Wait() }() // The page's command outlives it.
	digest := sha256.Sum256([]byte(secret))
	_, err = pipe.Write(digest[:])
	return errors.Join(err, pipe.Close())
}

// waitOut returns after delay by a timer or by the time of day, since one stops during sleep and the other can be set back.
func waitOut(ctx context.Context, delay time.Duration, now func() time.Time) {
	ctx, cancel := context.WithTimeout(ctx, delay)
	defer cancel()
	for end := now().Round(0).Add(delay); ctx.Err() == nil && now().Before(end); {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}

func (a *app) clearClipboardCmd() *cobra.Command {
	cmd := a.command("clear-clipboard DELAY", "Clear the clipboard later, unless something else has been copied", 1, 1, func(args []string) error {
		delay, err := time.ParseDuration(args[0])
		if err != nil {
			return err
		}
		digest, err := a.readFile("-", maxInput)
		if err != nil {
			return err
		}
		tool, err := findClipboardTool()
		if err != nil {
			return err
		}
		waitOut(a.ctx, delay, time.Now) // if it is told to stop, it is now or never
		text, err := exec.Command(tool.paste[0], tool.paste[1:]...).Output()
		if now := sha256.Sum256(text); err == nil && !bytes.Equal(now[:], digest) {
			return nil
		}
		return tool.set("")
	})
	cmd.Hidden = true
	return cmd
}
