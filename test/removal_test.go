package keystead_test

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// pairAgain has a sponsor pair a folder again, and returns what each side was told.
func (w *world) pairAgain(sponsor, d *device) (keystead.Newcomer, error) {
	w.Helper()
	w.ok(d.Close())
	code, wait := w.admit(w.context(sponsor), sponsor)
	var err error
	if d.Vault, err = keystead.Join(w.context(d), d.options, w.setup("again"), code, nil); err != nil {
		w.openLocked(d)
	}
	newcomer, _ := wait()
	return newcomer, err
}

func TestAFolderIsNotPairedAgainBesideTheMachineOfAThiefThatItRemoved(t *testing.T) {
	virtual(t, testAFolderIsNotPairedAgainBesideTheMachineOfAThiefThatItRemoved)
}

func testAFolderIsNotPairedAgainBesideTheMachineOfAThiefThatItRemoved(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	laptop, phone, nas := all[0], all[1], all[2]
	w.reopen(laptop)
	w.ok(laptop.RemoveDevice("d1"))
	w.set(laptop, "bank", "new")
	intruder := w.pair(phone, w.blank(), "intruder")
	w.ok(intruder.RemoveDevice("d1"))
	w.ok(intruder.RemoveDevice("d0"))
	w.converge(intruder, nas)
	_, err := w.pairAgain(nas, laptop)
	w.is(err, keystead.ErrDropsRemoval)

	w.ok(nas.RemoveDevice("intruder"))
	_, err = w.pairAgain(nas, laptop)
	w.ok(err)
}

func TestAStolenFolderIsPairedAgainWithoutItsRemovals(t *testing.T) {
	virtual(t, testAStolenFolderIsPairedAgainWithoutItsRemovals)
}

func testAStolenFolderIsPairedAgainWithoutItsRemovals(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	laptop, phone := all[0], all[1]
	w.reopen(phone)
	w.ok(laptop.RemoveDevice("d1"))
	w.ok(phone.RemoveDevice("d2"))
	newcomer, err := w.pairAgain(laptop, phone)
	if w.ok(err); !slices.Equal(newcomer.Removed, []string{"d2"}) {
		t.Errorf("the sponsor is told that it had removed %q", newcomer.Removed)
	}
}

// originOf returns what a recovery says of the device's backup, less the ID and the date, which tell an owner who has lost every device nothing.
func (w *world) originOf(d *device) (origin keystead.BackupOrigin) {
	w.Helper()
	var backup bytes.Buffer
	w.ok(d.Backup(&backup))
	stop, blank := errors.New("seen"), w.blank()
	check := func(o keystead.BackupOrigin) error { origin = o; return stop }
	_, err := keystead.Recover(w.context(blank), blank.options, keystead.Recovery{PaperKey: w.paper, Name: "new", Passphrase: passphrase, CheckBackup: check}, &backup)
	w.is(err, stop)
	origin.DeviceID, origin.Time = "", time.Time{}
	return origin
}

func TestARemovedDevicesBackupDoesNotPassForItsRemovers(t *testing.T) {
	virtual(t, testARemovedDevicesBackupDoesNotPassForItsRemovers)
}

func testARemovedDevicesBackupDoesNotPassForItsRemovers(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.reopen(laptop)
	w.reopen(phone)
	w.ok(laptop.RemoveDevice("d1"))
	genuine := w.originOf(laptop)
	if reflect.DeepEqual(w.originOf(phone), genuine) {
		t.Fatal("the backups look alike before the phone has changed its name")
	}
	w.ok(phone.RemoveDevice("d0"))
	w.ok(phone.Renew("d0", passphrase, false))
	w.ok(phone.Renew("", passphrase, false))
	if reflect.DeepEqual(w.originOf(phone), genuine) {
		t.Errorf("both backups are introduced as %+v", genuine)
	}
	if line := w.originOf(phone).Line; !slices.Equal(line, []string{"d0", "d1", "d0"}) || !slices.Equal(genuine.Removed, []string{"d1"}) {
		t.Errorf("the thief's descends from %q, and the owner's has removed %q", line, genuine.Removed)
	}
}

func TestAFolderThatWasPairedAgainAndRemovedHoldsNothing(t *testing.T) {
	virtual(t, testAFolderThatWasPairedAgainAndRemovedHoldsNothing)
}

func testAFolderThatWasPairedAgainAndRemovedHoldsNothing(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.set(laptop, "bank", "secret")
	localOnly := func() int {
		status, err := laptop.Status()
		w.ok(err)
		return status.LocalOnly
	}
	w.eventually("the edit is synced", func() bool { return localOnly() == 0 })
	newcomer, err := w.pairAgain(laptop, phone)
	if w.ok(err); len(newcomer.Was) != 1 || newcomer.Was[0].Name != "d1" {
		t.Errorf("the folder was %v", newcomer.Was)
	}
	w.ok(phone.Close())
	if w.ok(laptop.RemoveDevice("again")); localOnly() == 0 {
		t.Error("the edit is synced, and on one disk")
	}
}
