package keystead_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func noise(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(data)
	return data
}

func (w *world) expectFile(d *device, path string, want []byte) {
	w.Helper()
	var got bytes.Buffer
	if err := d.ReadAttachment(path, "file", &got); err != nil || !bytes.Equal(got.Bytes(), want) {
		w.Fatalf("the attachment has %d bytes (%v), want %d others", got.Len(), err, len(want))
	}
}

func TestEditReachesEveryDevice(t *testing.T) {
	testrun.Long(t)
	for _, servers := range [][2]int{{2, 3}, {1, 0}, {0, 1}} {
		subtest(t, fmt.Sprint(servers), func(t *testing.T) {
			w := newWorld(t, servers[0], servers[1])
			all := w.fleet(3)
			all[2].Lock()
			edit, file := w.set(all[1], "bank", "one"), noise(3<<20)
			_, err := all[1].Attach("bank", "file", bytes.NewReader(file))
			w.ok(err)
			w.converge(all...)
			w.ok(all[2].Unlock(passphrase))
			for _, d := range all {
				w.expect(d, "bank", "one")
				w.expectFile(d, "bank", file)
			}
			if !all[1].Synced(edit) {
				t.Error("the edit is not shown as synced")
			}
			w.quiet(all...)
		})
	}
}

func TestEditIsLocalOnlyUntilAPeerHasIt(t *testing.T) { virtual(t, testEditIsLocalOnlyUntilAPeerHasIt) }

func testEditIsLocalOnlyUntilAPeerHasIt(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	a, b := all[0], all[1]
	b.Disconnect()
	edit := w.set(a, "bank", "one")
	if err := a.Sync(t.Context()); !errors.Is(err, keystead.ErrLocalOnly) {
		t.Fatalf("with only a mailbox holding it, Sync returned %v", err)
	}
	a.hooks.Crash()
	w.reopen(a)
	w.expect(a, "bank", "one")
	if a.Synced(edit) || w.status(a).LocalOnly != 1 {
		t.Fatal("the edit is not local-only after a crash")
	}
	w.ok(b.Sync(t.Context()))
	w.expect(b, "bank", "one")
	w.ok(a.Sync(t.Context()))
	if !a.Synced(edit) {
		t.Fatal("the edit is not synced after the acknowledgement")
	}
}

func TestSyncThatReachesNobodyIsNoSuccess(t *testing.T) {
	virtual(t, testSyncThatReachesNobodyIsNoSuccess)
}

func testSyncThatReachesNobodyIsNoSuccess(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	a, b := all[0], all[1]
	w.ok(a.Sync(t.Context()))
	b.Disconnect()
	if err := a.Sync(t.Context()); !errors.Is(err, keystead.ErrUnreached) || errors.Is(err, keystead.ErrLocalOnly) {
		t.Errorf("with only an empty relay in reach, Sync returned %v", err)
	}
	w.set(a, "bank", "one")
	if err := a.Sync(t.Context()); !errors.Is(err, keystead.ErrUnreached) || !errors.Is(err, keystead.ErrLocalOnly) {
		t.Errorf("with an edit besides, Sync returned %v", err)
	}
}

func TestBacklogLargerThanTheQuotaCrossesAMailbox(t *testing.T) {
	virtual(t, testBacklogLargerThanTheQuotaCrossesAMailbox)
}

func testBacklogLargerThanTheQuotaCrossesAMailbox(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 0, 1)
	all := w.fleet(2)
	a, b := all[0], all[1]
	a.Disconnect()
	b.Disconnect()
	file := noise(40 << 20)
	w.set(a, "big", "one")
	_, err := a.Attach("big", "file", bytes.NewReader(file))
	w.ok(err)
	rounds := 0
	for ; a.Sync(t.Context()) != nil && rounds < 10; rounds++ {
		if err := b.Sync(t.Context()); errors.Is(err, keystead.ErrBehind) != (rounds < 2) || err != nil && rounds == 2 {
			t.Errorf("in round %d of 3, the receiver's Sync returned %v", rounds+1, err)
		}
		w.expect(b, "big", "one")
	}
	w.expectFile(b, "big", file)
	if rounds != 3 {
		t.Errorf("40 MiB took %d rounds through a quota of 16 MiB, want 3", rounds)
	}
}

func TestOfflineEditsDivergeWithoutAlarm(t *testing.T) {
	virtual(t, testOfflineEditsDivergeWithoutAlarm)
}

func testOfflineEditsDivergeWithoutAlarm(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(3)
	for i, d := range all {
		d.Disconnect()
		w.set(d, "shared", fmt.Sprint("from ", i))
		w.set(d, fmt.Sprint("own/", i), "x")
	}
	for _, d := range all {
		d.Connect()
	}
	w.converge(all...)
	for _, d := range all {
		conflicts, err := d.Conflicts()
		if w.ok(err); len(conflicts) != 1 || len(conflicts[0].Values) != 3 {
			t.Fatalf("conflicts: %+v", conflicts)
		}
		w.eventually("a divergence is flagged", func() bool { return found(d, "diverged") != nil })
	}
	w.quiet(all...)
}

func TestCheckpointsBoundHistoryAndStrandNobody(t *testing.T) {
	virtual(t, testCheckpointsBoundHistoryAndStrandNobody)
}

func testCheckpointsBoundHistoryAndStrandNobody(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	a, b := all[0], all[1]
	w.set(a, "gone", "secret")
	_, err := a.Purge("gone")
	w.ok(err)
	for i := range 1100 {
		w.set(a, "busy", fmt.Sprint(i))
	}
	w.converge(a, b)
	w.eventually("history is erased", func() bool { return b.StoredRevisions() < 200 })
	if history, err := b.History("busy"); err != nil || len(history) != 1100 {
		t.Errorf("%d values are left (%v)", len(history), err)
	}
	c := w.pair(b, w.blank(), "late")
	w.expect(c, "busy", "1099")
	w.set(c, "busy", "last")
	w.converge(a, b, c)
	w.reopen(a)
	w.expect(a, "busy", "last")
	if _, err := c.Get("gone"); !errors.Is(err, keystead.ErrNotFound) {
		t.Errorf("a purged record gives %v", err)
	}
	w.quiet(a, b, c)
}

func TestBundleSyncsWithNoNetwork(t *testing.T) { virtual(t, testBundleSyncsWithNoNetwork) }

func testBundleSyncsWithNoNetwork(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	a, b := all[0], all[1]
	a.Disconnect()
	b.Disconnect()
	edit := w.set(a, "bank", "one")
	var there, back bytes.Buffer
	w.ok(a.WriteBundle(&there, false))
	for i := 0; i < there.Len(); i += 37 {
		altered := bytes.Clone(there.Bytes())
		altered[i] ^= 1
		if b.ReadBundle(bytes.NewReader(altered)) == nil {
			t.Fatalf("a bundle altered at byte %d was read without error", i)
		}
	}
	w.ok(b.ReadBundle(&there))
	w.expect(b, "bank", "one")
	w.ok(b.WriteBundle(&back, false))
	w.ok(a.ReadBundle(&back))
	if !a.Synced(edit) {
		t.Error("the edit is not synced after a bundle came back")
	}
}

func TestNewServerListReachesEveryDevice(t *testing.T) {
	virtual(t, testNewServerListReachesEveryDevice)
}

func testNewServerListReachesEveryDevice(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 1)
	all := w.fleet(3)
	all[2].Disconnect()
	next := newWorld(t, 1, 1).list
	w.ok(all[0].SetServers(next))
	w.set(all[0], "bank", "one")
	w.converge(all[:2]...)
	all[2].Connect()
	w.converge(all...)
	for _, d := range all {
		if list, _ := d.Servers(); !bytes.Equal(list, next) {
			t.Errorf("list in use: %s", list)
		}
		w.eventually("the old servers are left", func() bool { return len(w.status(d).Paths) == 2 })
	}
}
