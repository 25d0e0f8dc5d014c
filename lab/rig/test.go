package rig

import (
	"context"
	"os/exec"
)

// Test is what is needed of a testing.TB. The lab's command does not link that package.
type Test interface {
	Helper()
	Fatal(...any)
	Cleanup(func())
}

// Background runs a command until the test ends. Unless its output goes elsewhere, Line reads that.
func Background(t Test, cmd *exec.Cmd) *Process {
	t.Helper()
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = attributes()
	}
	start := Start
	if cmd.Stdout == nil {
		start = StartReading
	}
	p, err := start(cmd)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Stop)
	return p
}

// Servers has a keystead-server run a relay and a mailbox until the test ends. It returns once dir has their list, servers.json.
func Servers(t Test, program, dir string) *Process {
	t.Helper()
	if err := PlaceCluster(dir, 1, 1); err != nil {
		t.Fatal(err)
	}
	p := Background(t, Command(context.Background(), program, "cluster", "--relays", "1", "--mailboxes", "1", "--dir", dir))
	if _, err := p.Line(); err != nil {
		t.Fatal("the servers did not start: ", err)
	}
	return p
}
