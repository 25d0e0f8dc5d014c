package pinentry

import (
	"bufio"
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

// screen starts an X server of the test's own, and returns the environment of its clients.
func screen(t *testing.T) []string {
	for _, name := range []string{"Xvfb", "xdotool", "pinentry-gtk-2"} {
		if _, err := exec.LookPath(name); err != nil {
			t.Skip(err)
		}
	}
	server := exec.CommandContext(t.Context(), "Xvfb", "-displayfd", "1", "-nolisten", "tcp", "-noreset")
	server.Cancel = func() error { return server.Process.Signal(syscall.SIGTERM) }
	out, err := server.StdoutPipe()
	if err := errors.Join(err, server.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	number, err := bufio.NewReader(out).ReadString('\n')
	if err != nil {
		t.Fatal(err)
	}
	return []string{"DISPLAY=:" + strings.TrimSpace(number), "PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "LC_ALL=C.UTF-8", "NO_AT_BRIDGE=1"}
}

func TestARealWindow(t *testing.T) {
	// ask runs a question on a new screen, and does something once its window has the keyboard.
	ask := func(t *testing.T, question func(context.Context, Program) error, action ...string) error {
		env := screen(t)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		answer := make(chan error, 1)
		go func() { answer <- question(ctx, Program{"pinentry-gtk-2", env}) }()
		xdotool := func(args ...string) {
			cmd := exec.CommandContext(ctx, "xdotool", args...)
			cmd.Env = env
			if said, err := cmd.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, said)
			}
		}
		xdotool("search", "--sync", "--onlyvisible", "--name", "^Keystead$", "windowfocus", "--sync")
		if action == nil {
			cancel()
		} else {
			xdotool(action...)
		}
		return <-answer
	}
	confirm := func(ctx context.Context, p Program) error {
		return p.Confirm(ctx, "100%\nBYE"+strings.Repeat(" é", 900), "Allow", "Refuse")
	}
	t.Run("typed", func(t *testing.T) {
		t.Parallel()
		const typed = " 100%25 a+b"
		var got []byte
		err := ask(t, func(ctx context.Context, p Program) (err error) {
			got, err = p.Passphrase(ctx, "Unlock", "Wrong")
			return err
		}, "type", "--args", "1", typed, "key", "Return")
		if err != nil || string(got) != typed {
			t.Errorf("got %q, %v", got, err)
		}
	})
	t.Run("allowed", func(t *testing.T) {
		t.Parallel()
		if err := ask(t, confirm, "key", "Tab", "Return"); err != nil {
			t.Error(err)
		}
	})
	for _, key := range []string{"Escape", "Return"} { // A page could time its request to meet a Return.
		t.Run("refused by "+key, func(t *testing.T) {
			t.Parallel()
			if err := ask(t, confirm, "key", key); !errors.Is(err, ErrRefused) {
				t.Error(err)
			}
		})
	}
	t.Run("withdrawn", func(t *testing.T) {
		t.Parallel()
		if err := ask(t, confirm); err == nil || errors.Is(err, ErrRefused) {
			t.Error(err)
		}
	})
}
