package keystead_test

import (
	"slices"
	"testing"
	"time"

	"keystead.example/keystead"
)

func TestWhatIsLeftOfAFinallyPurgedRecordDoesNotTakeItsPath(t *testing.T) {
	virtual(t, testWhatIsLeftOfAFinallyPurgedRecordDoesNotTakeItsPath)
}

func testWhatIsLeftOfAFinallyPurgedRecordDoesNotTakeItsPath(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	laptop, phone := all[0], all[1]
	w.set(laptop, "bank", "old")
	w.converge(all...)
	w.ok(all[2].Close())
	w.ok(laptop.Close())
	w.set(phone, "bank", "new")
	w.purge(phone, "bank")
	w.ok(phone.Close())
	w.reopen(laptop)
	w.purge(laptop, "bank")
	w.ok(laptop.ForgetPurged())
	w.reopen(phone)
	laptop.Connect()
	phone.Connect()
	w.converge(laptop, phone)
	if done := w.unpurge(laptop, "bank"); !slices.Equal(done.Unsure, []string{"bank (last seen)"}) {
		t.Errorf("the laptop is unsure of %q", done.Unsure)
	}
}

func TestARecordThatComesBackFromAFloorHasADate(t *testing.T) {
	virtual(t, testARecordThatComesBackFromAFloorHasADate)
}

func testARecordThatComesBackFromAFloorHasADate(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	laptop, phone := all[0], all[1]
	w.set(laptop, "bank", "good")
	w.converge(all...)
	w.ok(all[2].Close())
	good, err := laptop.Get("bank")
	w.ok(err)
	w.set(phone, "bank", "bad")
	w.converge(laptop, phone)
	w.set(laptop, "junk", "junk")
	w.purge(laptop, "junk")
	w.ok(laptop.ForgetPurged())
	w.converge(laptop, phone)
	w.purge(phone, "bank")
	w.converge(laptop, phone)
	devices := w.status(laptop).Devices
	i := slices.IndexFunc(devices, func(d keystead.Device) bool { return d.Name == "d1" })
	_, err = laptop.Unpurge(keystead.Unpurging{PaperKey: w.paper, Since: time.UnixMilli(1), Devices: []string{devices[i].ID}})
	w.ok(err)
	w.expect(laptop, "bank", "good")
	if back, err := laptop.Get("bank"); err != nil || !back.Modified.Equal(good.Modified) {
		t.Errorf("it was modified at %v, want %v (%v)", back.Modified, good.Modified, err)
	}
}
