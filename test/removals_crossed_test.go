package keystead_test

import (
	"bytes"
	"slices"
	"testing"

	"keystead.example/keystead"
)

// The owner's last edit comes before the removal, and a thief's first after it. No device can tell which it has.
func TestAnEditThatCrossesItsRemovalIsHeldAndDoubtedInEitherOrder(t *testing.T) {
	virtual(t, testAnEditThatCrossesItsRemovalIsHeldAndDoubtedInEitherOrder)
}

func testAnEditThatCrossesItsRemovalIsHeldAndDoubtedInEitherOrder(t *testing.T) {
	for _, thiefs := range []bool{false, true} {
		w, laptop, nas, phone := offlineTrio(t)
		if thiefs {
			w.ok(laptop.RemoveDevice("d2"))
		}
		edit := w.set(phone, "bank", "new")
		if w.agreeByBundles(phone, nas); !phone.Synced(edit) {
			t.Fatal("the edit is not synced")
		}
		if !thiefs {
			w.ok(laptop.RemoveDevice("d2"))
		}
		w.agreeByBundles(laptop, nas)
		for _, d := range []*device{laptop, nas} {
			r, err := d.Get("bank")
			w.ok(err)
			w.wantDoubts("the record", r.Doubts, keystead.DoubtHeld)
			if held := w.heldTexts(d); w.bankPassword(d) != "old" || len(held) != 1 {
				t.Fatalf("the password is %q, and %q is held", w.bankPassword(d), held)
			}
		}
		w.acceptAll(laptop)
		if w.sendBundle(laptop, nas); w.bankPassword(nas) != "new" {
			t.Error("the owner's word has not brought the password back")
		}
	}
}

func TestAuditListsWhatADeviceSavedBeforeItHeardOfARemoval(t *testing.T) {
	virtual(t, testAuditListsWhatADeviceSavedBeforeItHeardOfARemoval)
}

func testAuditListsWhatADeviceSavedBeforeItHeardOfARemoval(t *testing.T) {
	w, laptop, nas, phone := offlineTrio(t)
	after := theft{world: w}
	w.ok(laptop.RemoveDevice("d2"))
	after.setLater(nas, "bank", "unaware")
	w.sendBundle(nas, phone)
	w.agreeByBundles(laptop, nas)
	for _, d := range []*device{laptop, nas} {
		if after.exposed(d, "bank?") != nil {
			w.ok(after.exposed(d, "bank"))
		}
	}
	after.setLater(nas, "bank", "aware")
	w.ok(after.exposed(nas))
	if err := phone.ReadBundle(bytes.NewReader(w.bundleFrom(nas))); w.bankPassword(phone) == "aware" {
		t.Errorf("the phone reads what was saved once the removal had come (%v)", err)
	}
}

func TestASuspendedDevicesRecoveryKeepsItsEdits(t *testing.T) {
	virtual(t, testASuspendedDevicesRecoveryKeepsItsEdits)
}

func testASuspendedDevicesRecoveryKeepsItsEdits(t *testing.T) {
	for _, told := range []bool{false, true} {
		w, laptop, phone := offlinePair(t)
		tablet := w.pairAndPart(phone, "tablet")
		w.ok(laptop.RemoveDevice("d1"))
		w.set(tablet, "bank", "new")
		if laptop.Connect(); told {
			tablet.Connect()
			w.eventually("the tablet hears that it is suspended", func() bool { return w.status(tablet).Standing == keystead.Suspended })
		}
		w.ok(tablet.Close())
		w.recoverBesideOthers(tablet)
		tablet.Connect()
		w.converge(laptop, tablet)
		for _, d := range []*device{laptop, tablet} {
			if got := w.bankPassword(d); got != "new" {
				t.Errorf("told: %v: the password is %q again, and %q is held", told, got, w.heldTexts(d))
			}
		}
	}
}

func TestSeveralDevicesAreRemovedTogetherOrNotAtAll(t *testing.T) {
	virtual(t, testSeveralDevicesAreRemovedTogetherOrNotAtAll)
}

func testSeveralDevicesAreRemovedTogetherOrNotAtAll(t *testing.T) {
	w, laptop, _, _ := offlineTrio(t)
	both := []string{"d1", "d2"}
	expect := func(want keystead.DeviceState) {
		t.Helper()
		if slices.ContainsFunc(both, func(name string) bool { return stateOf(w.status(laptop), name) != want }) {
			t.Fatalf("they are not both %v", want)
		}
	}
	if laptop.RemoveDevices([]string{"d1", "d0", "d2"}) == nil {
		t.Fatal("the laptop has removed itself")
	}
	expect(keystead.Paired)
	if laptop.FailNextWrite(); laptop.RemoveDevices(both) == nil {
		t.Fatal("the write has not failed")
	}
	_ = laptop.Close() // It may report the failed write again.
	w.openLocked(laptop)
	w.ok(laptop.Unlock(passphrase))
	expect(keystead.Paired)
	w.ok(laptop.RemoveDevices(both))
	expect(keystead.Removed)
}

func TestARemovalThatABackupLackedHoldsTheThiefsEditsWhenItComes(t *testing.T) {
	virtual(t, testARemovalThatABackupLackedHoldsTheThiefsEditsWhenItComes)
}

func testARemovalThatABackupLackedHoldsTheThiefsEditsWhenItComes(t *testing.T) {
	w, laptop, phone := offlinePair(t)
	backup := w.backupOf(laptop)
	w.ok(laptop.RemoveDevice("d1"))
	rescued := w.blank()
	var err error
	recovery := keystead.Recovery{PaperKey: w.paper, Name: "rescued", Passphrase: passphrase, KeepOthers: true}
	rescued.Vault, err = keystead.Recover(w.context(rescued), rescued.options, vouched(recovery), bytes.NewReader(backup))
	w.ok(err)
	w.sendBundle(rescued, phone)
	w.set(phone, "bank", "the thief's")
	if w.sendBundle(phone, rescued); w.bankPassword(rescued) != "the thief's" {
		t.Fatal("the phone is not paired again")
	}
	w.sendBundle(rescued, laptop)
	w.sendBundle(laptop, rescued)
	if stateOf(w.status(rescued), "d1") != keystead.Removed || w.bankPassword(rescued) != "old" {
		t.Errorf("the phone is %s, and the password is %q", stateOf(w.status(rescued), "d1"), w.bankPassword(rescued))
	}
}

func TestAnEditThatItsRemoverHadApplies(t *testing.T) { virtual(t, testAnEditThatItsRemoverHadApplies) }

func testAnEditThatItsRemoverHadApplies(t *testing.T) {
	w, laptop, nas, phone := offlineTrio(t)
	w.set(phone, "bank", "new")
	w.agreeByBundles(phone, nas)
	w.sendBundle(nas, laptop)
	w.ok(laptop.RemoveDevice("d2"))
	if w.sendBundle(laptop, nas); w.bankPassword(nas) != "new" {
		t.Errorf("%q is held", w.heldTexts(nas))
	}
}

func TestARemovedDeviceReadsNothingFromOneThatHasHeard(t *testing.T) {
	virtual(t, testARemovedDeviceReadsNothingFromOneThatHasHeard)
}

func testARemovedDeviceReadsNothingFromOneThatHasHeard(t *testing.T) {
	w, laptop, nas, phone := offlineTrio(t)
	w.ok(laptop.RemoveDevice("d2"))
	w.sendBundle(laptop, nas)
	w.set(nas, "bank", "new")
	if err := phone.ReadBundle(bytes.NewReader(w.bundleFrom(nas))); err == nil || w.bankPassword(phone) == "new" {
		t.Error("the phone reads a bundle that was written after its removal")
	}
}
