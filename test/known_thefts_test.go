package keystead_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead"
)

// offlineTrio returns d0, d1 and d2, which agree on "bank" and have no connection.
func offlineTrio(t *testing.T) (w *world, laptop, nas, phone *device) {
	w = newWorld(t, 1, 0)
	all := w.fleet(3)
	w.set(all[0], "bank", "old")
	w.converge(all...)
	for _, d := range all {
		w.reopen(d)
	}
	return w, all[0], all[1], all[2]
}

// pairAndPart pairs a new device, and leaves both with no connection.
func (w *world) pairAndPart(sponsor *device, name string) *device {
	w.Helper()
	sponsor.Connect()
	d := w.pair(sponsor, w.blank(), name)
	w.converge(sponsor, d)
	w.reopen(sponsor)
	w.reopen(d)
	return d
}

func TestARecoveryTakesNoThiefsBackupUnasked(t *testing.T) {
	virtual(t, testARecoveryTakesNoThiefsBackupUnasked)
}

func testARecoveryTakesNoThiefsBackupUnasked(t *testing.T) {
	endsWellEitherWay(t, func(unnamed bool) error {
		w, laptop, phone := offlinePair(t)
		w.ok(laptop.RemoveDevice("d1"))
		w.set(phone, "bank", "the thief's")
		var backup bytes.Buffer
		w.ok(phone.Backup(&backup))
		recovery := keystead.Recovery{PaperKey: w.paper, Name: "rescued", Passphrase: passphrase}
		for _, d := range w.status(laptop).Devices {
			if d.Self && !unnamed {
				recovery.Signer = d.ID
			}
		}
		d := w.blank()
		var err error
		if d.Vault, err = keystead.Recover(w.context(d), d.options, recovery, &backup); errors.Is(err, keystead.ErrSigner) {
			return nil
		}
		w.ok(err)
		return fmt.Errorf("the recovered password is %q", w.bankPassword(d))
	})
}

func TestRemovingAThiefPutsOutOrDoubtsTheMachineThatHePaired(t *testing.T) {
	virtual(t, testRemovingAThiefPutsOutOrDoubtsTheMachineThatHePaired)
}

func testRemovingAThiefPutsOutOrDoubtsTheMachineThatHePaired(t *testing.T) {
	endsWellEitherWay(t, func(heard bool) error {
		w, laptop, phone := offlinePair(t)
		if w.pairAndPart(phone, "machine"); heard {
			w.sendBundle(phone, laptop)
		}
		w.ok(laptop.RemoveDevice("d1"))
		w.reopen(laptop)
		s := w.status(laptop)
		doubted := len(s.Doubts) == 1 && s.Doubts[0].Reason == keystead.DoubtUnvouched && s.Doubts[0].Device == "machine"
		if doubted != (stateOf(s, "machine") == keystead.Paired) {
			return fmt.Errorf("the thief's machine is %q, and the doubts are %v", stateOf(s, "machine"), s.Doubts)
		}
		return nil
	})
}

func TestRecentChangesHasAnEditThatAThiefBackdatedOrMadeUnderEarlierKeys(t *testing.T) {
	virtual(t, testRecentChangesHasAnEditThatAThiefBackdatedOrMadeUnderEarlierKeys)
}

func testRecentChangesHasAnEditThatAThiefBackdatedOrMadeUnderEarlierKeys(t *testing.T) {
	w, laptop, phone := offlinePair(t)
	w.set(laptop, "own", "mine")
	w.shiftClock(phone).Store(int64(-90 * 24 * time.Hour))
	backdated := w.set(phone, "bank", "the thief's")
	w.shiftClock(phone).Store(0)
	w.sendBundle(phone, laptop)
	w.ok(phone.RenewAnyway("", passphrase))
	w.sendBundle(phone, laptop)
	w.ok(laptop.RemoveDevice("d1"))
	recent, err := laptop.RecentChanges(time.Time{}, "d1")
	if w.ok(err); !slices.Equal(recent.Undo, []keystead.Edit{backdated}) {
		t.Fatalf("the recent changes are %+v", recent)
	}
	_, err = laptop.Undo(recent.Undo...)
	w.ok(err)
	w.expect(laptop, "bank", "old")
	if recent, err = laptop.RecentChanges(time.Now().Add(time.Hour), "d1"); err != nil || len(recent.Edits) > 0 {
		t.Errorf("after a later time: %+v, %v", recent, err)
	}
}

func TestAuditListsAPasswordCopiedFromAPurgedRecord(t *testing.T) {
	virtual(t, testAuditListsAPasswordCopiedFromAPurgedRecord)
}

func testAuditListsAPasswordCopiedFromAPurgedRecord(t *testing.T) {
	endsWellEitherWay(t, func(purged bool) error {
		w, laptop, _ := offlinePair(t)
		w.ok(laptop.RemoveDevice("d1"))
		after := theft{world: w}
		after.setLater(laptop, "copy", "old")
		if after.setLater(laptop, "bank", "new"); purged {
			w.purgeAndErase([]*device{laptop}, "bank")
		}
		if after.exposed(laptop, "copy?") == nil {
			return nil
		}
		return after.exposed(laptop, "copy")
	})
}

func TestARecoveryPairsNoRemovedDeviceAgain(t *testing.T) {
	virtual(t, testARecoveryPairsNoRemovedDeviceAgain)
}

func testARecoveryPairsNoRemovedDeviceAgain(t *testing.T) {
	w, laptop, _, _ := offlineTrio(t)
	var before bytes.Buffer
	w.ok(laptop.Backup(&before))
	w.ok(laptop.RemoveDevice("d2"))
	d, recovery := w.blank(), keystead.Recovery{PaperKey: w.paper, Name: "rescued", Passphrase: passphrase, AnySigner: true, KeepOthers: true}
	_, err := keystead.Recover(w.context(d), d.options, recovery, bytes.NewReader(before.Bytes()))
	w.is(err, keystead.ErrInvalid)
	recovery.Keep = []string{"d1"}
	d.Vault, err = keystead.Recover(w.context(d), d.options, recovery, &before)
	if w.ok(err); stateOf(w.status(d), "d2") != keystead.Removed || stateOf(w.status(d), "d1") != keystead.Paired {
		t.Errorf("the devices are %+v", w.status(d).Devices)
	}
}

// vouched answers for an owner who trusts a backup, and holds every device that it lists.
func vouched(r keystead.Recovery) keystead.Recovery {
	r.AnySigner = true
	if r.CheckRoll == nil {
		r.CheckRoll = func(keystead.Roll) error { return nil }
	}
	return r
}
