//go:build linux

package cli_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/testrun"
)

// unlockedVault makes a vault with a running daemon, and returns a way to prepare shell scripts that use it.
func unlockedVault(t *testing.T) func(script string) *exec.Cmd {
	t.Helper()
	home := t.TempDir()
	sh := func(script string) *exec.Cmd {
		cmd := exec.Command("sh", "-c", script)
		cmd.Dir = home
		cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + home, "KEYSTEAD_NETWORK=servers-only", "KEYSTEAD_PASSPHRASE_FILE=p"}
		return cmd
	}
	output(t, sh("echo horse >p && keystead init --name a"))
	daemon := sh("exec keystead daemon --unlock 2>log")
	if err := daemon.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = daemon.Process.Kill(), daemon.Wait() })
	if !poll(func() bool { return sh("grep -q msg=ready log").Run() == nil }) {
		t.Fatal("the daemon did not start")
	}
	return sh
}

func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, &stderr)
	}
	return string(out)
}

// Control-C reaches the program before the pipe too, so the input ends just as the signal arrives.
func TestAnInterruptThatEndsTheInputSavesNothing(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	sh := unlockedVault(t)
	output(t, sh("echo whole | keystead set doc && printf whole | keystead attach doc - --name file"))
	half := bytes.Repeat([]byte("x"), 100_000) // more than a pipe holds, so that writing it waits for the command
	for range 20 {
		for _, command := range []string{"set doc", "attach doc - --name file"} {
			cmd := sh("exec keystead " + command)
			pipe, err := cmd.StdinPipe()
			if err != nil || cmd.Start() != nil {
				t.Fatal("cannot start", command)
			}
			_, _ = pipe.Write(half)
			_, _, _ = cmd.Process.Signal(syscall.SIGINT), pipe.Close(), cmd.Wait()
			if code := cmd.ProcessState.ExitCode(); code != 130 {
				t.Errorf("%s exits %d", command, code)
			}
		}
	}
	if got := output(t, sh("keystead get doc && keystead attachment get doc file")); got != "wholewhole" {
		t.Errorf("the record now holds %d bytes", len(got))
	}
}

func TestEditAsksAgainForAMistypedPassphrase(t *testing.T) {
	t.Parallel()
	term := startTerminal(t, t.TempDir(), `
		echo horse >p; KEYSTEAD_PASSPHRASE_FILE=p keystead init --name a
		KEYSTEAD_PASSPHRASE_FILE=p keystead daemon --unlock 2>log & daemon=$!
		until grep -q msg=ready log; do sleep 0.02; done
		EDITOR='keystead lock; echo password: typed >' keystead edit bank
		KEYSTEAD_PASSPHRASE_FILE=p keystead get bank; kill $daemon; wait`)
	term.secret("Passphrase", "hrose\n")
	term.expect("[Y/n]")
	_, _ = term.pty.WriteString("y\n")
	term.secret("y\r\nlocked\r\nPassphrase", "horse\n")
	term.expect("typed\r\n")
	term.exits(0)
}

func TestRunPassesOnEveryIgnoredSignal(t *testing.T) {
	t.Parallel()
	sh := unlockedVault(t)
	var wrong error
	if out := output(t, sh(`trap "" TERM; keystead run -- sh -c 'echo started; kill -s TERM $$; echo alive'; true`)); out == "started\n" {
		wrong = errors.New("the program no longer ignores SIGTERM")
	}
	knownbug.Shows(t, "W8-run-resets-ignored-signals", wrong)
}
