package main

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	envPrograms = "KEYSTEAD_TEST_PROGRAMS"
	patience    = 30 * time.Second
)

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out: %s", what)
		}
	}
}

// build returns a folder with the programs of some packages.
func build(t *testing.T, packages ...string) string {
	dir := t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "go", append([]string{"build", "-o", dir}, packages...)...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return dir
}

// machine runs the programs in a folder, or else those on PATH.
type machine struct {
	*testing.T
	programs string
}

func (m machine) command(ctx context.Context, name string, args ...string) *exec.Cmd {
	if _, err := os.Stat(filepath.Join(m.programs, name)); err == nil {
		name = filepath.Join(m.programs, name)
	}
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Stderr, cmd.SysProcAttr = m.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// run returns what a program prints.
func (m machine) run(stdin, name string, args ...string) string {
	m.Helper()
	ctx, cancel := context.WithTimeout(m.Context(), patience)
	defer cancel()
	cmd := m.command(ctx, name, args...)
	cmd.Stdin = strings.NewReader(stdin)
	out, err := cmd.Output()
	if err != nil {
		m.Fatalf("%s %s: %v", name, strings.Join(args, " "), err)
	}
	return string(out)
}

// start returns what a program prints until the test ends.
func (m machine) start(name string, args ...string) *bufio.Reader {
	m.Helper()
	cmd := m.command(m.Context(), name, args...)
	// A cluster that is killed does not wait for its servers, which would still be writing while their folder is removed.
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, patience
	out, err := cmd.StdoutPipe()
	ok(m.T, err)
	ok(m.T, cmd.Start())
	m.Cleanup(func() { _ = cmd.Wait() })
	return bufio.NewReader(out)
}
