//go:build linux

package cli_test

import (
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

const twoRecords = `echo horse >p; (export KEYSTEAD_PASSPHRASE_FILE=p; keystead init --name a; echo one | keystead set a; echo two | keystead set b) >/dev/null 2>&1; `

// A shell turns the echo on when a job stops, and leaves it so at fg.
func TestAPromptHidesAgainAfterAStop(t *testing.T) {
	t.Parallel()
	term := startTerminal(t, t.TempDir(), twoRecords+"exec keystead get a")
	term.secret("Passphrase", "")
	fd := int(term.pty.Fd())
	state, err := unix.IoctlGetTermios(fd, unix.TCGETS)
	if err != nil {
		t.Fatal(err)
	}
	state.Lflag |= unix.ECHO
	_, _, _ = term.cmd.Process.Signal(syscall.SIGSTOP), unix.IoctlSetTermios(fd, unix.TCSETS, state), term.cmd.Process.Signal(syscall.SIGCONT)
	term.secret("Passphrase: Passphrase", "horse\n")
	term.expect("one\r\n")
	if term.exits(0); strings.Contains(term.text(), "horse") || !term.echoes() {
		t.Errorf("echo is %v, and the screen:\n%s", term.echoes(), term.text())
	}
}

func TestTwoCommandsTakeTurnsToPrompt(t *testing.T) {
	t.Parallel()
	term := startTerminal(t, t.TempDir(), twoRecords+"keystead get a >a </dev/null & keystead get b >b; wait; cat a b; echo")
	term.secret("Passphrase", "")
	startTerminal(t, term.cmd.Dir, "keystead status && sleep 0.3").exits(0) // time for the other to get there
	term.secret("Passphrase", "horse\n")
	term.secret("Passphrase: \r\nPassphrase", "horse\n")
	term.expect("onetwo")
	if strings.Contains(term.text(), "horse") {
		t.Errorf("the screen:\n%s", term.text())
	}
}
