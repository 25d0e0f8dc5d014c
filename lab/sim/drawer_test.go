package sim

import "testing"

// A checkpoint's snapshot is as large as the vault, and only erasing waits for it.
func TestADeviceInADrawerMustAskForASnapshot(t *testing.T) {
	t.Parallel()
	w := newWorld(t.Context(), 1, maxEvents, nil)
	run := func(script string) {
		t.Helper()
		if failure := w.run(script).Failure; failure != nil {
			t.Fatal(failure)
		}
	}
	run("setup relays=0 mailboxes=1\nvault A B\nset B bank old\nedits B 60 4k\nsettle\nstop A\nstop B\nwait 15d\nstart B\nwait 1m")
	began := w.counts()["B's kB"]
	run("purge B bank\nwait 2m\nexpect B checkpoints 1")
	if spent := w.counts()["B's kB"] - began; spent > 60 {
		t.Errorf("a purge took %.0f kB", spent)
	}
	run("repeat 3 stop B ; start A ; wait 1m ; stop A ; start B ; wait 1m\nexpect B erased yes\nsettle")
}

// Its sponsor, which keeps that backlog, has no time for the mailboxes while it serves the newcomer.
func TestANewcomerUploadsNoBacklogWhileItFetches(t *testing.T) {
	t.Parallel()
	w := newWorld(t.Context(), 1, maxEvents, nil)
	const script = `setup relays=1 mailboxes=3
vault A C
set A bank old
wait 1m
stop C
edits A 300 2k
attach A bank scan 600k
wait 2m
link A 50ms 2000
pair A B
inquire B
wait 1m
expect B records 301
expect B missing 0`
	if failure := w.run(script).Failure; failure != nil {
		t.Fatal(failure)
	}
	if spent := w.counts()["B's kB"]; spent > 2000 {
		t.Errorf("joining took %.0f kB", spent)
	}
}
