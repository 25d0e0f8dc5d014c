package keystead_test

import (
	"errors"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

func TestANewcomersRecoveryDoesNotRefillItsRestoredSponsor(t *testing.T) {
	w, laptop, _, tablet := restoredSponsor(t)
	if !w.status(laptop).Restored {
		t.Fatal("the laptop is not restored")
	}
	w.ok(tablet.Close())
	var err error
	recovery := keystead.Recovery{PaperKey: w.paper, Name: "recovered", Passphrase: passphrase, KeepOthers: true}
	tablet.Vault, err = keystead.Recover(w.context(tablet), tablet.options, recovery, nil)
	w.ok(err)
	tablet.Connect()
	w.eventually("the recovery has arrived", func() bool { return w.status(laptop).Head == w.status(tablet).Head })
	var wrong error
	if err := laptop.Sync(w.context(laptop)); !w.status(laptop).Restored {
		wrong = errors.New("the laptop is refilled by a device that has only what it gave")
	} else {
		w.is(err, keystead.ErrBehind)
	}
	knownbug.Shows(t, "W2-what-a-restored-sponsor-leaves", wrong)
}

func TestADevicePairedBeforeItsSponsorsRestoreIsNotBehind(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop, tablet := all[0], all[1]
	w.ok(tablet.Close())
	phone := w.pair(laptop, w.blank(), "phone")
	desktop := w.pair(phone, w.blank(), "desktop")
	w.converge(laptop, phone, desktop)
	old := w.snapshot(laptop)
	laptop.Connect()
	w.set(laptop, "bank", "new")
	w.converge(laptop, phone, desktop)
	w.ok(phone.Sync(w.context(phone)))
	w.reopen(phone)
	w.reopen(desktop)

	// The laptop says through the mailbox that it is restored, and goes off before anyone can refill it.
	w.restore(laptop, old)
	w.reopen(laptop)
	w.is(laptop.Sync(w.context(laptop)), keystead.ErrBehind)
	if !w.status(laptop).Restored {
		t.Fatal("the laptop is not restored")
	}
	w.ok(laptop.Close())

	w.converge(connect(phone, desktop)...)
	w.expect(phone, "bank", "new")
	wrong := phone.Sync(w.context(phone))
	if wrong != nil {
		w.is(wrong, keystead.ErrBehind)
	}
	knownbug.Shows(t, "W2-what-a-restored-sponsor-leaves", wrong)
}
