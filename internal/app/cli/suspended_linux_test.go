package cli_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keystead.example/keystead/internal/testrun"
)

// unfinished returns the size of a file that a process is writing in dir. It has no name until it is whole.
func unfinished(pid int, dir string) int64 {
	open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, fd := range open {
		if name, _ := os.Readlink(fd); strings.HasPrefix(name, dir+"/") {
			if info, err := os.Stat(fd); err == nil {
				return info.Size()
			}
		}
	}
	return 0
}

// The owner presses Control-Z during a backup, and then wants a password.
func TestASuspendedBackupHoldsUpNoOtherCommand(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root may see the command's open files")
	}
	const prepare, size = "export KEYSTEAD_PASSPHRASE_FILE=p; ", 40 << 20
	home, file := t.TempDir(), make([]byte, size)
	rand.Read(file)
	if err := os.WriteFile(filepath.Join(home, "big"), file, 0o600); err != nil {
		t.Fatal(err)
	}
	startTerminal(t, home, prepare+"mkdir out; echo horse >p; keystead init --name a && echo secret | keystead set bank && keystead attach bank big").exits(0)
	startTerminal(t, home, prepare+"exec keystead daemon --unlock").expect("ready")

	// The backup runs in short steps until it has begun to write. On a busy machine a step may be too long, and another backup is then tried.
	var backup *terminal
	out := filepath.Join(home, "out")
	if !poll(func() bool {
		if backup == nil {
			backup = startTerminal(t, home, "exec keystead backup out/vault.backup")
		}
		_ = backup.cmd.Process.Signal(unix.SIGCONT)
		time.Sleep(2 * time.Millisecond)
		_ = backup.cmd.Process.Signal(unix.SIGSTOP)
		written := unfinished(backup.cmd.Process.Pid, out)
		if _, err := os.Stat(filepath.Join(out, "vault.backup")); err == nil || written > size/2 {
			_ = backup.cmd.Process.Signal(unix.SIGCONT)
			backup.exits(0)
			backup, written = nil, 0
			_ = os.Remove(filepath.Join(out, "vault.backup"))
		}
		return written > 0
	}) {
		t.Fatal("no backup was caught while it wrote")
	}

	startTerminal(t, home, "keystead get bank && keystead status && keystead lock && echo all served").expect("all served")
	_ = backup.cmd.Process.Signal(unix.SIGCONT)
	backup.exits(0)
	if whole, err := os.ReadFile(filepath.Join(home, "out/vault.backup")); err != nil || len(whole) < size {
		t.Errorf("the backup has %d bytes: %v", len(whole), err)
	}
}
