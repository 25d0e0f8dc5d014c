//go:build linux

package cli_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/creack/pty"
	"golang.org/x/sys/unix"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/rig"
)

// terminal is a command with a person in front of it.
type terminal struct {
	t   *testing.T
	cmd *exec.Cmd
	pty *os.File

	mu     sync.Mutex
	screen strings.Builder
}

func startTerminal(t *testing.T, home, script string) *terminal {
	t.Helper()
	cmd := exec.Command("sh", "-c", script)
	cmd.Dir = home
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + home, "KEYSTEAD_NETWORK=servers-only"}
	f, err := pty.Start(cmd)
	if err != nil {
		t.Fatal(err)
	}
	term := &terminal{t: t, cmd: cmd, pty: f}
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), f.Close() })
	go func() { _, _ = io.Copy(term, f) }()
	return term
}

func (term *terminal) Write(p []byte) (int, error) {
	term.mu.Lock()
	defer term.mu.Unlock()
	return term.screen.Write(p)
}

func (term *terminal) text() string {
	term.mu.Lock()
	defer term.mu.Unlock()
	return term.screen.String()
}

func (term *terminal) expect(text string) {
	term.t.Helper()
	if !poll(func() bool { return strings.Contains(term.text(), text) }) {
		term.t.Fatalf("no %q on the screen:\n%s", text, term.text())
	}
}

func (term *terminal) echoes() bool {
	state, err := unix.IoctlGetTermios(int(term.pty.Fd()), unix.TCGETS)
	return err == nil && state.Lflag&unix.ECHO != 0
}

// secret types at a prompt, once it has turned the echo off.
func (term *terminal) secret(prompt, keys string) {
	term.t.Helper()
	term.expect(prompt)
	if !poll(func() bool { return !term.echoes() }) {
		term.t.Fatalf("%q leaves the echo on", prompt)
	}
	if _, err := term.pty.WriteString(keys); err != nil {
		term.t.Fatal(err)
	}
}

func (term *terminal) exits(want int) {
	term.t.Helper()
	_ = term.cmd.Wait() // judged by its code
	if got := term.cmd.ProcessState.ExitCode(); got != want {
		term.t.Fatalf("exit code %d, want %d:\n%s", got, want, term.text())
	}
}

// readPaperBack answers init's questions about the paper key, after one slip.
func (term *terminal) readPaperBack() {
	term.t.Helper()
	question := regexp.MustCompile(`Word (\d+): `)
	for n := range 4 {
		if !poll(func() bool { return len(question.FindAllString(term.text(), -1)) > n }) {
			term.t.Fatalf("no question %d on the screen:\n%s", n+1, term.text())
		}
		_, key, _ := strings.Cut(term.text(), "only this once:")
		i, _ := strconv.Atoi(question.FindAllStringSubmatch(term.text(), -1)[n][1])
		answer := strings.Split(strings.Fields(key)[0], "-")[i-1]
		if n == 0 {
			answer += "x"
		}
		if _, err := term.pty.WriteString(answer + "\n"); err != nil {
			term.t.Fatal(err)
		}
	}
	term.expect("Those are right")
}

func TestTerminal(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	rig.Servers(t, "keystead-server", filepath.Join(home, "servers"))

	term := startTerminal(t, home, "until test -e servers/servers.json; do sleep 0.02; done; exec keystead init --name a --servers servers/servers.json")
	term.secret("Choose a passphrase", "horse\n")
	term.secret("Once more", "horse\n")
	term.readPaperBack()
	term.expect("Folder for backups")
	if _, err := term.pty.WriteString("~/backups\n"); err != nil {
		t.Fatal(err)
	}
	term.expect("signs its backups as")
	term.exits(0)
	if _, err := os.Stat(filepath.Join(home, ".local/share/keystead/device")); err != nil {
		t.Errorf("the default folder: %v", err)
	}

	// With a value on stdin, the passphrase still comes from the terminal.
	term = startTerminal(t, home, "echo hunter2 | keystead set mail")
	term.secret("Passphrase", "horse\n")
	term.exits(0)

	term = startTerminal(t, home, "exec keystead set mail")
	term.secret("New password for mail", "one\n")
	term.secret("Once more", "other\n")
	term.exits(1)

	term = startTerminal(t, home, "exec keystead get mail")
	term.secret("Passphrase", "horse\n")
	term.expect("hunter2\r\n")
	term.exits(0)

	// A command that waits at a prompt holds nobody up, and an interrupt gives the echo back.
	term = startTerminal(t, home, "exec keystead get mail")
	term.expect("Passphrase")
	startTerminal(t, home, "exec keystead status").exits(0)
	term.secret("Passphrase", "\x03")
	term.exits(130)
	if !term.echoes() {
		t.Error("an interrupt left the echo off")
	}

	term = startTerminal(t, home, "exec keystead invite")
	term.secret("Passphrase", "horse\n")
	term.expect("█▀")
	term.expect("Waiting")

	startTerminal(t, home, "exec keystead backup").exits(2) // not onto the screen
}

// Linux drops what is typed past 4,095 bytes of a line, the same in both entries.
func TestTerminalRefusesAValueThatItCut(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	term := startTerminal(t, home, "echo horse >p; export KEYSTEAD_PASSPHRASE_FILE=p; keystead init --name a; exec keystead set token")
	long := strings.Repeat("x", 5000) + "\n"
	term.secret("New password for token", long)
	term.secret("Once more", long)
	term.exits(1)
	term.expect("stdin")
}

// The owner reads three lines before he answers, while the backup still counts as being read.
func TestTerminalKeepsAQuestionOnTheScreenAndChecksTheSigner(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	home := t.TempDir()
	const prepare = "export KEYSTEAD_PASSPHRASE_FILE=p; "
	term := startTerminal(t, home, prepare+"echo horse >p; keystead init --name a >paper && keystead backup file")
	term.exits(0)
	term.expect("--signer ")
	_, signer, _ := strings.Cut(term.text(), "--signer ")
	signer = signer[:24]
	paper, err := os.ReadFile(filepath.Join(home, "paper"))
	if err != nil {
		t.Fatal(err)
	}
	for answer, code := range map[string]int{strings.Repeat("0", 24): 1, "": 1, "y": 0, strings.ToUpper(signer[:8]) + " " + signer[8:]: 0} {
		term := startTerminal(t, home, prepare+"exec keystead recover --backup file --keep-others --name b --dir "+t.TempDir())
		term.secret("Paper key", string(paper))
		term.expect("[y/N]")
		if answer == "y" {
			time.Sleep(1200 * time.Millisecond) // two reports of progress
		}
		if !strings.HasSuffix(term.text(), "[y/N] ") || strings.Contains(term.text(), signer[:12]) {
			t.Errorf("the question is not last on the screen, or its answer is there:\n%q", term.text())
		}
		if _, err := term.pty.WriteString(answer + "\n"); err != nil {
			t.Fatal(err)
		}
		if code == 0 {
			for _, question := range []string{"still in your hands? [y/N]", "Sign that list with the paper key? [y/N]"} {
				term.expect(question)
				if _, err := term.pty.WriteString("y\n"); err != nil {
					t.Fatal(err)
				}
			}
		}
		term.exits(code)
	}
}
