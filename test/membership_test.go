package keystead_test

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func (w *world) snapshot(d *device) string {
	w.Helper()
	w.ok(d.Close())
	dir := w.TempDir()
	w.ok(os.CopyFS(dir, os.DirFS(d.options.Dir)))
	w.reopen(d)
	return dir
}

func (w *world) restore(d *device, snapshot string) {
	w.Helper()
	w.ok(d.Close())
	w.ok(os.RemoveAll(d.options.Dir))
	w.ok(os.CopyFS(d.options.Dir, os.DirFS(snapshot)))
}

func TestRemovedDeviceIsShutOutAndCanJoinAgain(t *testing.T) {
	virtual(t, testRemovedDeviceIsShutOutAndCanJoinAgain)
}

func testRemovedDeviceIsShutOutAndCanJoinAgain(t *testing.T) {
	w := newWorld(t, 2, 2)
	all := w.fleet(3)
	a, b, lost := all[0], all[1], all[2]
	lost.Disconnect()
	b.Disconnect()
	w.ok(a.RemoveDevice("d2"))
	if pending := w.status(a).Devices[2].Pending; len(pending) != 1 || pending[0] != "d1" {
		t.Errorf("the removal is pending on %v", pending)
	}
	w.set(a, "bank", "new")
	w.set(lost, "late", "mine")
	b.Connect()
	w.converge(a, b)
	lost.Connect()
	w.eventually("the device hears of its removal", func() bool { return w.status(lost).Standing == keystead.Removed })
	if _, err := lost.Get("bank"); !errors.Is(err, keystead.ErrNotFound) {
		t.Errorf("the removed device reads a later edit: %v", err)
	}
	if _, err := b.Get("late"); !errors.Is(err, keystead.ErrNotFound) {
		t.Errorf("a survivor reads the removed device's edit: %v", err)
	}
	if f := found(b, "membership"); f == nil || !strings.Contains(f.What, `"d0" removed "d2"`) {
		t.Errorf("announcement: %+v", f)
	}
	w.quiet(a, b)

	w.ok(lost.Close())
	w.pair(b, lost, "d2")
	w.converge(all...)
	w.expect(lost, "bank", "new")
	w.acceptAll(a) // A removed device may have been a thief's, so its edit waits for the owner.
	w.expect(a, "late", "mine")
}

func TestRestoredDeviceLosesNothing(t *testing.T) {
	for _, wholeDisk := range []bool{false, true} {
		subtest(t, map[bool]string{false: "folder", true: "disk"}[wholeDisk], func(t *testing.T) {
			w := newWorld(t, 1, 1)
			all := w.fleet(2)
			a, b := all[0], all[1]
			old := w.snapshot(a)
			a.Connect()
			w.set(a, "before", "one")
			w.converge(a, b)
			if w.restore(a, old); wholeDisk {
				w.ok(os.RemoveAll(a.options.StateDir))
			}
			w.reopen(a)
			if noticed := found(a, "restored") != nil; noticed == wholeDisk {
				t.Fatalf("noticed at start: %v", noticed)
			}
			w.set(a, "after", "two")
			a.Connect()
			w.converge(a, b)
			for _, d := range all {
				w.expect(d, "before", "one")
				w.expect(d, "after", "two")
				proof, err := d.Proof(found(d, "equivocation").ID)
				w.ok(err)
				_, err = keystead.VerifyProof(proof)
				w.ok(err)
			}
			w.ok(a.Renew("", passphrase, false))
			w.set(a, "renewed", "three")
			w.converge(a, b)
			w.expect(b, "renewed", "three")
			w.expect(b, "after", "two")
			w.quiet(a, b)
		})
	}
}

func TestPaperKeyTakesTheVaultBack(t *testing.T) { virtual(t, testPaperKeyTakesTheVaultBack) }

func testPaperKeyTakesTheVaultBack(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	owner, thief := all[0], all[1]
	w.set(owner, "bank", "one")
	w.converge(all...)
	w.ok(thief.RemoveDevice("d0"))
	w.eventually("the owner hears", func() bool { return w.status(owner).Standing == keystead.Removed })
	w.ok(owner.Close())

	recovery := keystead.Recovery{PaperKey: newWorld(t, 0, 0).paperOfNewVault(), Name: "back", Passphrase: passphrase}
	if _, err := keystead.Recover(w.context(owner), owner.options, recovery, nil); err == nil {
		t.Fatal("another vault's paper key was accepted")
	}
	recovery.PaperKey = w.paper
	var err error
	owner.Vault, err = keystead.Recover(w.context(owner), owner.options, recovery, nil)
	w.ok(err)
	w.expect(owner, "bank", "one")
	w.set(owner, "bank", "two")
	owner.Connect()
	w.eventually("the thief is out", func() bool { return w.status(thief).Standing == keystead.Removed })
	w.expect(thief, "bank", "one")
	w.expect(w.pair(owner, w.blank(), "new"), "bank", "two")
}

func (w *world) paperOfNewVault() string {
	w.create("other")
	return w.paper
}

func TestBackupOpensWithThePaperKeyAlone(t *testing.T) {
	virtual(t, testBackupOpensWithThePaperKeyAlone)
}

func testBackupOpensWithThePaperKeyAlone(t *testing.T) {
	w := newWorld(t, 0, 0)
	d, file := w.create("only"), noise(2<<20)
	w.set(d, "bank", "one")
	_, err := d.Attach("bank", "file", bytes.NewReader(file))
	w.ok(err)
	d.Lock()
	var backup bytes.Buffer
	w.ok(d.Backup(&backup))

	fresh, recovery := w.blank(), keystead.Recovery{PaperKey: w.paper, Name: "fresh", Passphrase: []byte("another")}
	for _, bad := range [][]byte{backup.Bytes()[:backup.Len()-60], append(bytes.Clone(backup.Bytes()[:5000]), backup.Bytes()[4999:]...)} {
		if _, err := keystead.Recover(w.context(fresh), fresh.options, vouched(recovery), bytes.NewReader(bad)); err == nil {
			t.Fatal("a damaged backup was accepted")
		}
	}
	fresh.Vault, err = keystead.Recover(w.context(fresh), fresh.options, vouched(recovery), &backup)
	w.ok(err)
	w.expect(fresh, "bank", "one")
	w.expectFile(fresh, "bank", file)
}

func TestDeclinedPairingAdmitsNobody(t *testing.T) { virtual(t, testDeclinedPairingAdmitsNobody) }

func testDeclinedPairingAdmitsNobody(t *testing.T) {
	w := newWorld(t, 1, 0)
	a, b := w.create("a"), w.blank()
	invitation, err := a.Invite()
	w.ok(err)
	checks := make(chan string, 1)
	go func() {
		_, _ = invitation.Wait(t.Context(), func(n keystead.Newcomer) bool { checks <- n.Check; return false })
	}()
	var shown string
	_, err = keystead.Join(w.context(b), b.options, w.setup("b"), invitation.Code, func(p keystead.JoinProgress) { shown = p.Check })
	if err == nil || !strings.Contains(err.Error(), "declined") || shown != <-checks || len(w.status(a).Devices) != 1 {
		t.Fatalf("Join returned %v after showing %q", err, shown)
	}
	if _, err := keystead.Open(t.Context(), b.options); !errors.Is(err, keystead.ErrNoVault) {
		t.Errorf("the folder gives %v", err)
	}
}

func TestRemovalTakesNothingFromTheDeviceOrItsRecovery(t *testing.T) {
	virtual(t, testRemovalTakesNothingFromTheDeviceOrItsRecovery)
}

func testRemovalTakesNothingFromTheDeviceOrItsRecovery(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	owner, thief := all[0], all[1]
	thief.Disconnect()
	w.set(owner, "bank", "unseen by the thief")
	owner.Disconnect()
	w.ok(thief.RemoveDevice("d0"))
	thief.Connect()
	owner.Connect()
	w.eventually("the owner hears", func() bool { return w.status(owner).Standing == keystead.Removed })
	w.expect(owner, "bank", "unseen by the thief")
	w.ok(owner.Close())
	var err error
	owner.Vault, err = keystead.Recover(w.context(owner), owner.options, keystead.Recovery{PaperKey: w.paper, Name: "back", Passphrase: passphrase}, nil)
	w.ok(err)
	w.expect(owner, "bank", "unseen by the thief")
	w.expect(w.pair(owner, w.blank(), "new"), "bank", "unseen by the thief")
}

func TestRecoveryFromABackupCanLeaveItsWriterPaired(t *testing.T) {
	virtual(t, testRecoveryFromABackupCanLeaveItsWriterPaired)
}

func testRecoveryFromABackupCanLeaveItsWriterPaired(t *testing.T) {
	w := newWorld(t, 1, 1)
	nas, fresh := w.create("nas"), w.blank()
	var backup bytes.Buffer
	w.ok(nas.Backup(&backup))
	var err error
	fresh.Vault, err = keystead.Recover(w.context(fresh), fresh.options, vouched(keystead.Recovery{PaperKey: w.paper, Name: "new", Passphrase: passphrase, KeepOthers: true}), &backup)
	w.ok(err)
	w.set(nas, "bank", "after the backup")
	nas.Connect()
	fresh.Connect()
	w.converge(nas, fresh)
	w.expect(fresh, "bank", "after the backup")
	w.quiet(nas, fresh)
}

func TestClonesConvergeThroughAMailboxAlone(t *testing.T) {
	virtual(t, testClonesConvergeThroughAMailboxAlone)
}

func testClonesConvergeThroughAMailboxAlone(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 0, 1)
	all := w.fleet(2)
	a, b, clone := all[0], all[1], w.blank()
	a.Disconnect()
	w.ok(os.CopyFS(clone.options.Dir, os.DirFS(w.snapshot(b))))
	var err error
	clone.Vault, err = keystead.Open(w.context(clone), clone.options)
	w.ok(errors.Join(err, clone.Unlock(passphrase)))
	w.set(b, "p", "one")
	w.set(clone, "q", "two")
	for range 3 {
		for _, d := range []*device{b, a, clone, a} {
			_ = d.Sync(t.Context()) // Edits are local-only on the way.
		}
	}
	w.expect(b, "q", "two")
	w.expect(clone, "p", "one")
	w.ok(clone.Renew("second", passphrase, true))
}

func TestLockedDeviceSaysThatItHasNotCountedConflicts(t *testing.T) {
	virtual(t, testLockedDeviceSaysThatItHasNotCountedConflicts)
}

func testLockedDeviceSaysThatItHasNotCountedConflicts(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	a, b := all[0], all[1]
	a.Disconnect()
	w.set(a, "bank", "one")
	w.set(b, "bank", "two")
	a.Lock()
	a.Connect()
	w.converge(a, b)
	if !w.status(a).Uncounted {
		t.Error("a locked device vouches for its count")
	}
	w.ok(a.Unlock(passphrase))
	if s := w.status(a); s.Uncounted || s.Conflicts != 1 {
		t.Errorf("unlocked, it counts %d conflicts", s.Conflicts)
	}
}
