// Package clipboard copies a secret by the system's own programs, and has it cleared later.
package clipboard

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

	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/system"
)

const waylandCopy = "wl-copy"

// Tool is the system's own programs for reaching its clipboard.
type Tool struct{ Copy, Paste []string }

func Find() (Tool, error) {
	var tools []Tool
	add := func(usable bool, copyCommand, pasteCommand string) {
		if usable {
			tools = append(tools, Tool{strings.Fields(copyCommand), strings.Fields(pasteCommand)})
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
		if _, err := exec.LookPath(tool.Copy[0]); err == nil {
			return tool, nil
		}
	}
	return Tool{}, exit.WithHint(errors.New("there is no clipboard here"), "on a desktop, install wl-clipboard, xclip or xsel")
}

// FindForSecret is Find for a tool that will be given a secret.
func FindForSecret() (Tool, error) {
	tool, err := Find()
	if err != nil || tool.Copy[0] != waylandCopy {
		return tool, err
	}
	help, _ := exec.Command(waylandCopy, "--help").Output()
	return privateWayland(tool, string(help), system.IsInMemory("/tmp"))
}

// privateWayland goes by wl-copy's help. Version 2.3 added both --sensitive, which asks clipboard
// managers to keep no copy, and the use of TMPDIR in place of /tmp for the file that holds what is copied.
func privateWayland(tool Tool, help string, tmpInMemory bool) (Tool, error) {
	if strings.Contains(help, "--sensitive") {
		tool.Copy = append(tool.Copy, "--sensitive")
	} else if !tmpInMemory {
		return Tool{}, exit.WithHint(errors.New("this wl-copy would write the secret to /tmp, which is on disk"),
			"install wl-clipboard 2.3 or later, or unset WAYLAND_DISPLAY for this command to use xclip or xsel")
	}
	return tool, nil
}

// listForms has, for the paste programs that fail if the clipboard has no text, the arguments that list what it has.
var listForms = map[string][]string{
	"wl-paste": {"--list-types"},
	"xclip":    {"-selection", "clipboard", "-out", "-target", "TARGETS"},
}

// MayHold reports whether the clipboard has the text of that digest, or cannot say.
func (t Tool) MayHold(digest []byte) bool {
	if text, err := exec.Command(t.Paste[0], t.Paste[1:]...).Output(); err == nil {
		now := sha256.Sum256(text)
		return bytes.Equal(now[:], digest)
	}
	args, lists := listForms[t.Paste[0]]
	if !lists {
		return true
	}
	forms, err := exec.Command(t.Paste[0], args...).Output()
	return err != nil || bytes.Contains(forms, []byte("text/plain")) || bytes.Contains(forms, []byte("STRING"))
}

func (t Tool) Set(text string) error {
	cmd := exec.Command(t.Copy[0], t.Copy[1:]...)
	cmd.Env = append(os.Environ(), "TMPDIR="+system.PrivateTempRoot())
	cmd.Stdin = strings.NewReader(text)
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("%s: %w", t.Copy[0], err)
	}
	return nil
}

// StartClearer hands the clearer a digest, and through a pipe, so that it never holds or shows the secret.
func StartClearer(secret string, after time.Duration) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command(self, "clear-clipboard", after.String())
	cmd.SysProcAttr = system.Detached()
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

// WaitOut returns after delay by a timer or by the time of day, since one stops during sleep and the other can be set back.
func WaitOut(ctx context.Context, delay time.Duration, now func() time.Time) {
	ctx, cancel := context.WithTimeout(ctx, delay)
	defer cancel()
	for end := now().Round(0).Add(delay); ctx.Err() == nil && now().Before(end); {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}
