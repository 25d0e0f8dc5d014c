package keystead_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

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

func TestRemovingAThiefPutsOutTheMachineThatHePaired(t *testing.T) {
	virtual(t, testRemovingAThiefPutsOutTheMachineThatHePaired)
}

func testRemovingAThiefPutsOutTheMachineThatHePaired(t *testing.T) {
	showsIfTriggered(t, "a-thiefs-machine-outlives-his-removal", func(heard bool) error {
		w, laptop, phone := offlinePair(t)
		if w.pairAndPart(phone, "machine"); heard {
			w.sendBundle(phone, laptop)
		}
		w.ok(laptop.RemoveDevice("d1"))
		if stateOf(w.status(laptop), "machine") == keystead.Paired {
			return errors.New("the thief's machine is still paired")
		}
		return nil
	})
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
