package keystead_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// restoredSponsor returns a laptop that lacks a password which only the offline phone has, and a tablet that it has paired since.
func restoredSponsor(t *testing.T) (w *world, laptop, phone, tablet *device) {
	return restoredSponsorAt(t, nil)
}

// restoredSponsorAt gives the laptop a clock once it is restored.
func restoredSponsorAt(t *testing.T, now func() time.Time) (w *world, laptop, phone, tablet *device) {
	w = newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone = all[0], all[1]
	old := w.snapshot(laptop)
	laptop.Connect()
	w.set(laptop, "bank", "new")
	w.converge(laptop, phone)
	w.reopen(phone)
	w.restore(laptop, old)
	laptop.options.Now = now
	w.reopen(laptop)
	laptop.Connect()
	tablet = w.pair(laptop, w.blank(), "tablet")
	w.eventually("the two have met", func() bool {
		_, _ = tablet.Sync(w.context(tablet)), laptop.Sync(w.context(laptop))
		return w.status(laptop).Head == w.status(tablet).Head
	})
	return w, laptop, phone, tablet
}

func TestANewcomerDoesNotRefillItsRestoredSponsor(t *testing.T) {
	virtual(t, testANewcomerDoesNotRefillItsRestoredSponsor)
}

func testANewcomerDoesNotRefillItsRestoredSponsor(t *testing.T) {
	w, laptop, phone, tablet := restoredSponsor(t)
	w.reopen(laptop)
	w.ok(tablet.Renew("renewed", passphrase, true))
	connect(laptop, tablet)
	w.eventually("the renewal has arrived", func() bool { return w.status(laptop).Head == w.status(tablet).Head })
	w.is(laptop.Sync(w.context(laptop)), keystead.ErrBehind)
	if !w.status(laptop).Restored {
		t.Fatal("the laptop is refilled, on the word of a device that has only what it gave")
	}
	w.converge(connect(laptop, phone, tablet)...)
	w.expect(tablet, "bank", "new")
}

func TestANewcomerIsBehindUntilItsRestoredSponsorHasNobodyToWaitFor(t *testing.T) {
	virtual(t, testANewcomerIsBehindUntilItsRestoredSponsorHasNobodyToWaitFor)
}

func testANewcomerIsBehindUntilItsRestoredSponsorHasNobodyToWaitFor(t *testing.T) {
	w, laptop, _, tablet := restoredSponsor(t)
	w.is(tablet.Sync(w.context(tablet)), keystead.ErrBehind)
	w.ok(laptop.RemoveDevice("d1"))
	w.converge(connect(laptop, tablet)...)
}

func TestARenewalThatKeepsTheOldKeysIsNoRefill(t *testing.T) {
	virtual(t, testARenewalThatKeepsTheOldKeysIsNoRefill)
}

func testARenewalThatKeepsTheOldKeysIsNoRefill(t *testing.T) {
	w, laptop, phone, tablet := restoredSponsor(t)
	w.ok(laptop.Renew("renewed", passphrase, true))
	w.reopen(laptop)
	connect(laptop, tablet)
	w.eventually("the renewal has arrived", func() bool { return w.status(laptop).Head == w.status(tablet).Head })
	if err := laptop.Sync(w.context(laptop)); !errors.Is(err, keystead.ErrBehind) || !w.status(laptop).Restored {
		t.Fatalf("the laptop is refilled by its new keys, and its sync gives %v", err)
	}
	w.converge(connect(laptop, phone, tablet)...)
	w.expect(laptop, "bank", "new")
	w.eventually("the refill", func() bool { return !w.status(laptop).Restored })
}

func TestAPeersFolderThatIsPairedAgainRefillsItsRestoredSponsor(t *testing.T) {
	virtual(t, testAPeersFolderThatIsPairedAgainRefillsItsRestoredSponsor)
}

func testAPeersFolderThatIsPairedAgainRefillsItsRestoredSponsor(t *testing.T) {
	w, laptop, phone, _ := restoredSponsor(t)
	w.ok(phone.Close())
	w.pair(laptop, phone, "again")
	w.eventuallyShows(laptop, "bank", "new")
	w.eventually("the refill", func() bool { return !w.status(laptop).Restored })
}

func TestTwoNewcomersOfARestoredSponsorDoNotVouchForEachOther(t *testing.T) {
	virtual(t, testTwoNewcomersOfARestoredSponsorDoNotVouchForEachOther)
}

func testTwoNewcomersOfARestoredSponsorDoNotVouchForEachOther(t *testing.T) {
	twoNewcomersStayBehind(t, nil)
}

func TestARestoredSponsorsSlowClockMakesNoNewcomerTheEarliestPeer(t *testing.T) {
	virtual(t, testARestoredSponsorsSlowClockMakesNoNewcomerTheEarliestPeer)
}

func testARestoredSponsorsSlowClockMakesNoNewcomerTheEarliestPeer(t *testing.T) {
	twoNewcomersStayBehind(t, func() time.Time { return time.Now().Add(-time.Hour) })
}

func twoNewcomersStayBehind(t *testing.T, now func() time.Time) {
	w, laptop, phone, tablet := restoredSponsorAt(t, now)
	desktop := w.pair(laptop, w.blank(), "desktop")
	w.eventually("the three have met", func() bool {
		head := w.status(laptop).Head
		return head == w.status(tablet).Head && head == w.status(desktop).Head
	})
	for _, d := range []*device{tablet, desktop, tablet, desktop} {
		w.is(d.Sync(w.context(d)), keystead.ErrBehind)
	}
	w.converge(connect(laptop, phone, tablet, desktop)...)
	w.ok(desktop.Sync(w.context(desktop)))
}

func TestANewcomersOwnEditDoesNotMakeUpForItsRestoredSponsor(t *testing.T) {
	virtual(t, testANewcomersOwnEditDoesNotMakeUpForItsRestoredSponsor)
}

func testANewcomersOwnEditDoesNotMakeUpForItsRestoredSponsor(t *testing.T) {
	testrun.Long(t)
	w, laptop, _, tablet := restoredSponsor(t)
	w.ok(laptop.Close())
	w.set(tablet, "mail", "unrelated")
	w.is(tablet.Sync(w.context(tablet)), keystead.ErrBehind)
}

func TestANewcomersNewcomerIsBehindARestoredSponsorToo(t *testing.T) {
	virtual(t, testANewcomersNewcomerIsBehindARestoredSponsorToo)
}

func testANewcomersNewcomerIsBehindARestoredSponsorToo(t *testing.T) {
	w, laptop, phone, tablet := restoredSponsor(t)
	desktop := w.pair(tablet, w.blank(), "desktop")
	w.eventually("the laptop has heard of the desktop", func() bool { return w.status(laptop).Head == w.status(desktop).Head })
	w.eventually("the desktop is behind", func() bool { return errors.Is(desktop.Sync(w.context(desktop)), keystead.ErrBehind) })
	w.converge(connect(laptop, phone, tablet, desktop)...)
	w.ok(desktop.Sync(w.context(desktop)))
}

func TestANewcomersRecoveryDoesNotRefillItsRestoredSponsor(t *testing.T) {
	virtual(t, testANewcomersRecoveryDoesNotRefillItsRestoredSponsor)
}

func testANewcomersRecoveryDoesNotRefillItsRestoredSponsor(t *testing.T) {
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
	w.is(laptop.Sync(w.context(laptop)), keystead.ErrBehind)
	if !w.status(laptop).Restored {
		t.Fatal("the laptop is refilled by a device that has only what it gave")
	}
	w.is(tablet.Sync(w.context(tablet)), keystead.ErrBehind)
}

func TestADevicePairedBeforeItsSponsorsRestoreIsNotBehind(t *testing.T) {
	virtual(t, testADevicePairedBeforeItsSponsorsRestoreIsNotBehind)
}

func testADevicePairedBeforeItsSponsorsRestoreIsNotBehind(t *testing.T) {
	testrun.Long(t)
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
	w.ok(phone.Sync(w.context(phone)))
	w.ok(desktop.Sync(w.context(desktop)))
}

func TestARestoredDeviceNamesThePeersThatItWaitsFor(t *testing.T) {
	virtual(t, testARestoredDeviceNamesThePeersThatItWaitsFor)
}

func testARestoredDeviceNamesThePeersThatItWaitsFor(t *testing.T) {
	w, laptop, _, _ := restoredSponsor(t)
	doubts, err := laptop.Doubts()
	if w.ok(err); len(doubts) == 0 || !strings.Contains(doubts[0].Next, `waits for "d1":`) {
		t.Errorf("its doubts are %#v", doubts)
	}
}
