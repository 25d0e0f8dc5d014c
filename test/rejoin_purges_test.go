package keystead_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func (w *world) backupOf(d *device) []byte {
	var backup bytes.Buffer
	w.ok(d.Backup(&backup))
	return backup.Bytes()
}

// purgeUntilErasedOn purges a record, and waits until a peer has erased it.
func (w *world) purgeUntilErasedOn(d, peer *device, path string) {
	_, err := d.Purge(path)
	w.ok(err)
	w.eventually("the peer erases", func() bool { left, _ := peer.ErasedFor(); return left > 0 })
}

// rejoinAfterARestore has a laptop's folder put back after a purge of "leaked", which the phone has erased. The laptop
// then saves "wallet" under a number that it has used before. It returns a vault from that laptop's backup, with all that the phone brings accepted.
func rejoinAfterARestore(t *testing.T) (*world, *device) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.set(laptop, "leaked", "dead")
	w.converge(all...)
	image := w.copyFolder(laptop)
	image.options.StateDir = t.TempDir() // The marks are put back too.
	laptop.Connect()
	w.set(laptop, "mail", "kept")
	w.purgeUntilErasedOn(laptop, phone, "leaked")
	w.ok(errors.Join(laptop.Close(), phone.Close()))
	w.openLocked(image)
	w.ok(image.Unlock(passphrase))
	w.set(image, "wallet", "precious")
	rescued := w.recoverFrom(w.blank(), w.backupOf(image))
	w.pair(rescued, phone, "again")
	w.acceptAll(rescued)
	w.expect(rescued, "mail", "kept")
	return w, rescued
}

func TestPairingAgainPurgesNoRecordThatTheFolderNeverSaw(t *testing.T) {
	virtual(t, testPairingAgainPurgesNoRecordThatTheFolderNeverSaw)
}

func testPairingAgainPurgesNoRecordThatTheFolderNeverSaw(t *testing.T) {
	w, rescued := rejoinAfterARestore(t)
	w.expect(rescued, "wallet", "precious")
}

func TestPairingAgainHandsOverAPurgeBelowAFork(t *testing.T) {
	virtual(t, testPairingAgainHandsOverAPurgeBelowAFork)
}

func testPairingAgainHandsOverAPurgeBelowAFork(t *testing.T) {
	_, rescued := rejoinAfterARestore(t)
	if _, err := rescued.Inspect("leaked"); err == nil {
		t.Error("the purged record is back")
	}
}

func TestPairingAgainHandsOverThePurgeOfAReusedPath(t *testing.T) {
	virtual(t, testPairingAgainHandsOverThePurgeOfAReusedPath)
}

func testPairingAgainHandsOverThePurgeOfAReusedPath(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.set(laptop, "bank", "dead")
	backup := w.backupOf(laptop)
	laptop.Disconnect()
	_, err := laptop.Purge("bank")
	w.ok(err)
	w.set(laptop, "bank", "live")
	w.set(laptop, "junk", "x")
	_, err = laptop.Purge("junk")
	w.ok(err)
	laptop.Connect()
	w.converge(all...)
	w.eventually("the phone erases", func() bool { left, _ := phone.ErasedFor(); return left > 0 })
	w.ok(errors.Join(laptop.Close(), phone.Close()))
	rescued := w.recoverFrom(w.blank(), backup)
	w.pair(rescued, phone, "again")
	w.acceptAll(rescued)
	record, err := rescued.Get("bank")
	w.ok(err)
	if shown := fmt.Sprintf("%+v", record); strings.Contains(shown, "dead") {
		t.Errorf("the purged password is back: %s", shown)
	}
	w.expect(rescued, "bank", "live")
}

func TestAPairingThatRelease040BeganHoldsItsErasedPurgeAsADelete(t *testing.T) {
	virtual(t, testAPairingThatRelease040BeganHoldsItsErasedPurgeAsADelete)
}

func testAPairingThatRelease040BeganHoldsItsErasedPurgeAsADelete(t *testing.T) {
	w, folder := storedFolders(t, "paired-again-purged", 1)
	sponsor, phone := folder("new"), folder("phone")
	w.openLocked(sponsor)
	w.openLocked(phone)
	var bundle bytes.Buffer
	w.ok(sponsor.WriteBundle(&bundle, true))
	w.ok(phone.ReadBundle(&bundle))
	if len(w.keptFiles(phone, ".db")) > 0 {
		t.Fatal("the earlier store is still there")
	}
	w.reopen(phone)
	held, err := phone.Held()
	if err != nil || len(held) != 1 || held[0].Path != "bank" || held[0].Value != "deleted" {
		t.Fatalf("%+v are held (%v)", held, err)
	}
	w.acceptAll(phone)
	w.expect(phone, "mail", "kept")
	w.expect(phone, "wallet", "never-seen")
}

func TestAFolderThatIsPairedAgainStillListsItsPurges(t *testing.T) {
	virtual(t, testAFolderThatIsPairedAgainStillListsItsPurges)
}

func testAFolderThatIsPairedAgainStillListsItsPurges(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	laptop, phone, thief := all[0], all[1], all[2]
	w.set(laptop, "bank", "precious")
	w.converge(all...)
	w.purgeUntilErasedOn(thief, phone, "bank")
	w.converge(all...)
	before, err := phone.Purges()
	w.ok(err)
	w.ok(phone.Close())
	phone = w.pair(laptop, phone, "again")
	w.converge(laptop, phone)
	after, err := phone.Purges()
	w.ok(err)
	if len(before) == 0 || !slices.EqualFunc(before, after, func(a, b keystead.LogEntry) bool { return a.Edit == b.Edit && a.Device == b.Device }) {
		t.Errorf("it lists %+v, and listed %+v", after, before)
	}
}

func TestAFolderThatIsPairedAgainListsNoPurgeThatIsHeld(t *testing.T) {
	virtual(t, testAFolderThatIsPairedAgainListsNoPurgeThatIsHeld)
}

func testAFolderThatIsPairedAgainListsNoPurgeThatIsHeld(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.set(laptop, "bank", "precious")
	w.converge(all...)
	w.reopen(phone)
	w.ok(laptop.RemoveDevice("d1"))
	_, err := phone.Purge("bank")
	w.ok(errors.Join(err, phone.Close()))
	phone = w.pair(laptop, phone, "again")
	w.converge(laptop, phone)
	w.expect(phone, "bank", "precious")
	if listed, err := phone.Purges(); err != nil || len(listed) > 0 {
		t.Errorf("it lists %+v (%v)", listed, err)
	}
}

func TestARemovedFolderThatIsPairedAgainListsItsPurgeThatApplies(t *testing.T) {
	virtual(t, testARemovedFolderThatIsPairedAgainListsItsPurgeThatApplies)
}

func testARemovedFolderThatIsPairedAgainListsItsPurgeThatApplies(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.set(laptop, "bank", "precious")
	w.converge(all...)
	w.reopen(laptop)
	_, err := phone.Purge("bank")
	w.ok(err)
	w.is(phone.Sync(w.context(phone)), keystead.ErrLocalOnly)
	w.ok(phone.Close())
	w.ok(laptop.Sync(w.context(laptop)))
	w.ok(laptop.RemoveDevice("d1"))
	w.reopen(laptop)
	laptop.Connect()
	phone = w.pair(laptop, phone, "again")
	w.converge(laptop, phone)
	if listed, err := phone.Purges(); err != nil || !slices.ContainsFunc(listed, func(e keystead.LogEntry) bool { return e.Action == "purge" }) {
		t.Errorf("it lists %+v (%v)", listed, err)
	}
}
