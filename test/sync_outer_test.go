package keystead_test

import (
	"slices"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// onALongList returns two devices of a vault that has outer mailboxes, and the addresses of its first six.
func onALongList(t *testing.T) (w *world, laptop, phone *device, six []string) {
	w = newWorld(t, 1, 8)
	all := w.fleet(2)
	laptop, phone = all[0], all[1]
	usual := w.mailboxesOf(laptop, 3)
	w.refuse(laptop, usual...)
	laptop.Connect()
	six = slices.Concat(usual, w.mailboxesOf(laptop, 3))
	w.refuse(laptop)
	w.reopen(phone)
	return w, laptop, phone, six
}

// takeTurns has each device sync while the others are offline, and returns what the last one's Sync did.
func (w *world) takeTurns(devices ...*device) (err error) {
	for _, d := range devices {
		err = d.Sync(w.context(d))
		w.reopen(d)
	}
	return err
}

func TestOuterMailboxesCarryEditsAndSpeakForNobody(t *testing.T) {
	virtual(t, testOuterMailboxesCarryEditsAndSpeakForNobody)
}

func testOuterMailboxesCarryEditsAndSpeakForNobody(t *testing.T) {
	testrun.Long(t)
	w, laptop, phone, six := onALongList(t)
	w.refuse(laptop, six...)
	w.refuse(phone, six...)
	w.set(laptop, "bank", "old")
	w.is(w.takeTurns(laptop, phone), keystead.ErrUnreached) // The laptop may be back at the first six by now.
	w.expect(phone, "bank", "old")

	// Both are back at the first six, and then the phone alone loses them again.
	w.refuse(laptop)
	w.refuse(phone)
	w.set(laptop, "mail", "other")
	w.ok(w.takeTurns(laptop, phone))
	w.refuse(phone, six...)
	w.set(laptop, "bank", "new")
	w.is(w.takeTurns(laptop, phone), keystead.ErrUnreached)
}

func TestSyncFindsAnEditThatOnlyOuterMailboxesWouldTake(t *testing.T) {
	virtual(t, testSyncFindsAnEditThatOnlyOuterMailboxesWouldTake)
}

func testSyncFindsAnEditThatOnlyOuterMailboxesWouldTake(t *testing.T) {
	w, laptop, phone, six := onALongList(t)
	w.set(laptop, "bank", "old")
	w.ok(w.takeTurns(laptop, phone, laptop, phone))
	w.refuse(laptop, six...)
	w.set(laptop, "bank", "new")
	w.ok(w.takeTurns(laptop, phone))
	w.expect(phone, "bank", "new")
}
