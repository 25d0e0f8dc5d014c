package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"keystead.example/keystead/lab/rig"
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
	ok(t, rig.Build(t.Context(), "", dir, packages...))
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
	cmd := rig.Command(ctx, name, args...)
	cmd.Stderr = m.Output()
	return cmd
}

// run returns what a program prints.
func (m machine) run(stdin, name string, args ...string) string {
	m.Helper()
	ctx, cancel := context.WithTimeout(m.Context(), patience)
	defer cancel()
	out, err := rig.Output(m.command(ctx, name, args...), stdin)
	ok(m.T, err)
	return out
}

// start runs a program until the test ends.
func (m machine) start(name string, args ...string) *rig.Process {
	m.Helper()
	return rig.Background(m, m.command(context.Background(), name, args...))
}
