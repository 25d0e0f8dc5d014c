package keystead_test

import (
	"os"
	"path/filepath"
	"testing"
)

// copyFolder copies a device's folder to another path on its machine, and leaves the device open and unlocked.
func (w *world) copyFolder(live *device) *device {
	w.ok(live.Close())
	c := w.blank()
	c.options.StateDir = live.options.StateDir
	w.ok(os.CopyFS(c.options.Dir, os.DirFS(live.options.Dir)))
	w.openLocked(live)
	w.ok(live.Unlock(passphrase))
	return c
}

// alarmedOnRead opens a folder, reads from it, closes it, and reports whether it was taken for restored.
func (w *world) alarmedOnRead(d *device) bool {
	if d.Vault != nil {
		w.ok(d.Close())
	}
	w.openLocked(d)
	w.ok(d.Unlock(passphrase))
	_, err := d.Get("bank")
	w.ok(err)
	alarm := found(d, "restored")
	raised := alarm != nil && !alarm.Acknowledged
	w.ok(d.Close())
	return raised
}

func (w *world) overwriteStore(d, from *device) {
	w.ok(os.WriteFile(filepath.Join(d.options.Dir, "vault.db"), w.fileOf(from, "vault.db"), 0o600))
}

// aloneWithBank returns a device that has a record, and whose peer is off.
func aloneWithBank(t *testing.T) (*world, *device) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	w.set(all[0], "bank", "old")
	w.ok(all[1].Close())
	return w, all[0]
}

func TestReadingACopyOfTheFolderLeavesTheLiveOneAsItWas(t *testing.T) {
	virtual(t, testReadingACopyOfTheFolderLeavesTheLiveOneAsItWas)
}

func testReadingACopyOfTheFolderLeavesTheLiveOneAsItWas(t *testing.T) {
	w, live := aloneWithBank(t)
	first, second, inPlace := w.copyFolder(live), w.copyFolder(live), w.copyFolder(live)
	w.set(live, "bank", "new")
	w.ok(live.Close())
	if !w.alarmedOnRead(first) || !w.alarmedOnRead(second) || !w.alarmedOnRead(first) {
		t.Error("an old copy raises no alarm")
	}
	if w.alarmedOnRead(live) {
		t.Fatal("the live folder is taken for restored")
	}
	// The live folder is still guarded.
	w.alarmedOnRead(second)
	if w.overwriteStore(live, inPlace); !w.alarmedOnRead(live) {
		t.Error("putting an old store back raises no alarm")
	}
}

func TestReadingACopyBesideARunningDeviceHidesNoRollback(t *testing.T) {
	virtual(t, testReadingACopyBesideARunningDeviceHidesNoRollback)
}

func testReadingACopyBesideARunningDeviceHidesNoRollback(t *testing.T) {
	w, live := aloneWithBank(t)
	oldest := w.copyFolder(live)
	w.set(live, "bank", "newer")
	yesterday := t.TempDir()
	w.ok(os.CopyFS(yesterday, os.DirFS(live.options.Dir))) // It runs on, and has nothing to write.
	w.alarmedOnRead(oldest)
	w.set(live, "bank", "newest")
	w.ok(live.Close())
	w.alarmedOnRead(oldest)
	w.ok(os.RemoveAll(live.options.Dir))
	w.ok(os.CopyFS(live.options.Dir, os.DirFS(yesterday)))
	if !w.alarmedOnRead(live) {
		t.Error("putting an old store back raises no alarm")
	}
}

func TestACopyThatWasCurrentOnceIsAlarmedAfterAnOlderOneIsRead(t *testing.T) {
	virtual(t, testACopyThatWasCurrentOnceIsAlarmedAfterAnOlderOneIsRead)
}

func testACopyThatWasCurrentOnceIsAlarmedAfterAnOlderOneIsRead(t *testing.T) {
	w, live := aloneWithBank(t)
	older := w.copyFolder(live)
	w.set(live, "bank", "newer")
	stale := w.copyFolder(live)
	w.ok(live.Close())
	w.openLocked(stale)
	w.ok(stale.Unlock(passphrase))
	if alarm := found(stale, "restored"); alarm != nil { // The first folder has been opened since it was copied.
		w.ok(stale.Acknowledge(alarm.ID))
	}
	w.set(stale, "bank", "newest")
	// The owner moves the folder on to another path, and leaves this one behind.
	live = w.copyFolder(stale)
	w.ok(stale.Close())
	w.openLocked(live)
	w.ok(live.Unlock(passphrase))
	w.set(live, "bank", "last")
	w.ok(live.Close())
	if !w.alarmedOnRead(older) || !w.alarmedOnRead(stale) {
		t.Error("an old copy raises no alarm")
	}
}

func TestOneRollbackRaisesOneAlarm(t *testing.T) { virtual(t, testOneRollbackRaisesOneAlarm) }

func testOneRollbackRaisesOneAlarm(t *testing.T) {
	w, live := aloneWithBank(t)
	old := w.copyFolder(live)
	w.set(live, "bank", "new")
	w.ok(live.Close())
	w.openLocked(old)
	w.ok(old.Unlock(passphrase))
	w.ok(old.Acknowledge(found(old, "restored").ID))
	if w.alarmedOnRead(old) {
		t.Error("the alarm is raised again")
	}
}

func TestAFolderThatWasKeptAtARestoreIsAlarmedOnceTheDeviceGoesOn(t *testing.T) {
	virtual(t, testAFolderThatWasKeptAtARestoreIsAlarmedOnceTheDeviceGoesOn)
}

func testAFolderThatWasKeptAtARestoreIsAlarmedOnceTheDeviceGoesOn(t *testing.T) {
	w, live := aloneWithBank(t)
	older := w.copyFolder(live)
	for _, path := range []string{"a", "b", "c", "d", "e"} {
		w.set(live, path, "unsynced")
	}
	kept := w.copyFolder(live)
	w.ok(live.Close())
	w.overwriteStore(live, older)
	w.openLocked(live)
	w.ok(live.Unlock(passphrase))
	w.ok(live.Acknowledge(found(live, "restored").ID))
	w.set(live, "bank", "new")
	if !w.alarmedOnRead(kept) {
		t.Error("the kept folder raises no alarm")
	}
}

func TestAFolderThatStaysInItsPlaceIsAlarmedOnceAnOlderCopyGoesOn(t *testing.T) {
	virtual(t, testAFolderThatStaysInItsPlaceIsAlarmedOnceAnOlderCopyGoesOn)
}

func testAFolderThatStaysInItsPlaceIsAlarmedOnceAnOlderCopyGoesOn(t *testing.T) {
	for unsynced := 1; unsynced <= 3; unsynced += 2 { // As much history as the copy will have, and more.
		w, kept := aloneWithBank(t)
		older := w.copyFolder(kept)
		for _, path := range []string{"a", "b", "c"}[:unsynced] {
			w.set(kept, path, "unsynced")
		}
		w.ok(kept.Close())
		w.openLocked(older)
		w.ok(older.Unlock(passphrase))
		w.ok(older.Acknowledge(found(older, "restored").ID))
		w.set(older, "bank", "new")
		if w.ok(older.Close()); !w.alarmedOnRead(kept) {
			t.Fatalf("with %d edits, the kept folder raises no alarm", unsynced)
		}
		w.openLocked(kept)
		w.ok(kept.Acknowledge(found(kept, "restored").ID))
		if w.alarmedOnRead(kept) || w.alarmedOnRead(older) {
			t.Errorf("with %d edits, an alarm is raised again", unsynced)
		}
	}
}
