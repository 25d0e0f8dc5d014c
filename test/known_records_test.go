package keystead_test

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead"
)

// endsWellEitherWay expects a story to end well, without its trigger and with it.
func endsWellEitherWay(t *testing.T, story func(trigger bool) error) {
	t.Helper()
	for _, trigger := range []bool{false, true} {
		if err := story(trigger); err != nil {
			t.Errorf("trigger %v: %v", trigger, err)
		}
	}
}

// offlinePair returns two devices that agree on "bank", and have no connection.
func offlinePair(t *testing.T) (w *world, laptop, phone *device) {
	w = newWorld(t, 1, 0)
	laptop, phone = w.twoWithABank()
	w.reopen(laptop)
	w.reopen(phone)
	return w, laptop, phone
}

func (w *world) agreeByBundles(a, b *device) {
	w.Helper()
	for range 2 {
		w.ok(b.ReadBundle(bytes.NewReader(w.bundleFrom(a))))
		w.ok(a.ReadBundle(bytes.NewReader(w.bundleFrom(b))))
	}
	if w.status(a).Head != w.status(b).Head {
		w.Fatal("the heads differ after two bundles each way")
	}
}

// editAfterABusierPeer has the phone change the bank's password, a minute after the laptop's edits to its notes.
func editAfterABusierPeer(t *testing.T, unsynced bool) (w *world, phone *device, last keystead.Edit) {
	w, laptop, phone := offlinePair(t)
	for _, notes := range []string{"one", "two", "three"} {
		_, err := laptop.Put(keystead.Change{Path: "bank", Set: map[string]string{"notes": notes}})
		w.ok(err)
	}
	if !unsynced {
		w.agreeByBundles(laptop, phone)
	}
	w.shiftClock(laptop).Store(int64(time.Minute))
	w.shiftClock(phone).Store(int64(time.Minute))
	last = w.set(phone, "bank", "new")
	w.agreeByBundles(laptop, phone)
	return w, phone, last
}

func TestTheLogBeginsWithTheNewestEdit(t *testing.T) { virtual(t, testTheLogBeginsWithTheNewestEdit) }

func testTheLogBeginsWithTheNewestEdit(t *testing.T) {
	endsWellEitherWay(t, func(unsynced bool) error {
		w, phone, last := editAfterABusierPeer(t, unsynced)
		log, err := phone.Log(50)
		if w.ok(err); log[0].Edit != last {
			return fmt.Errorf("the log begins with an older edit, to %q", log[0].Fields)
		}
		return nil
	})
}

func TestARecordIsDatedByItsLastChange(t *testing.T) { virtual(t, testARecordIsDatedByItsLastChange) }

func testARecordIsDatedByItsLastChange(t *testing.T) {
	endsWellEitherWay(t, func(unsynced bool) error {
		w, phone, _ := editAfterABusierPeer(t, unsynced)
		record, err := phone.Get("bank")
		w.ok(err)
		history, err := phone.History("bank")
		w.ok(err)
		for _, v := range history {
			if record.Modified.Before(v.Time) {
				return fmt.Errorf("the record is dated %v before the change of its %s", v.Time.Sub(record.Modified), v.Field)
			}
		}
		return nil
	})
}

func (w *world) importEntry(d *device, entry keystead.Entry) {
	w.Helper()
	_, err := d.Import([]keystead.Entry{entry}, false)
	w.ok(err)
}

func startOfYear(year int) time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }

func (w *world) makeOtherEdits(d *device) {
	w.Helper()
	for i := range 4 {
		w.set(d, "other", fmt.Sprint(i))
	}
}

func TestOneFileImportedOnTwoDevicesExportsItsHistoryOnce(t *testing.T) {
	virtual(t, testOneFileImportedOnTwoDevicesExportsItsHistoryOnce)
}

func testOneFileImportedOnTwoDevicesExportsItsHistoryOnce(t *testing.T) {
	endsWellEitherWay(t, func(twice bool) error {
		w, laptop, phone := offlinePair(t)
		entry := vpnLogin("new")
		entry.Created, entry.Modified = startOfYear(2019), startOfYear(2024)
		entry.History = []keystead.Past{{Time: entry.Created, Fields: vpnLogin("old").Fields}}
		w.makeOtherEdits(phone)
		w.importEntry(laptop, entry)
		if twice {
			w.importEntry(phone, entry)
		}
		w.agreeByBundles(laptop, phone)
		exported, err := laptop.ExportPartial(false)
		w.ok(err)
		var passwords []string
		for _, e := range exported.Entries {
			if e.Path == entry.Path {
				for _, past := range e.History {
					passwords = append(passwords, past.Fields["password"])
				}
				passwords = append(passwords, e.Fields["password"])
			}
		}
		if passwords = slices.Compact(passwords); !slices.Equal(passwords, []string{"old", "new"}) {
			return fmt.Errorf("the exported passwords are %q", passwords)
		}
		return nil
	})
}

func TestAnImportOnAnotherDeviceLeavesAChangedPasswordShown(t *testing.T) {
	virtual(t, testAnImportOnAnotherDeviceLeavesAChangedPasswordShown)
}

func testAnImportOnAnotherDeviceLeavesAChangedPasswordShown(t *testing.T) {
	endsWellEitherWay(t, func(busier bool) error {
		w, laptop, phone := offlinePair(t)
		entry := vpnLogin("of 2019")
		entry.Created, entry.Modified = startOfYear(2019), startOfYear(2019)
		if busier {
			w.makeOtherEdits(phone)
		}
		w.importEntry(phone, entry)
		w.importEntry(laptop, entry)
		w.set(laptop, "vpn", "of today")
		w.agreeByBundles(laptop, phone)
		record, err := laptop.Get("vpn")
		if w.ok(err); record.Fields["password"] != "of today" {
			return fmt.Errorf("the password shown is that %s", record.Fields["password"])
		}
		return nil
	})
}

func TestATrashedRecordIsFoundAfterItsPathIsUsedAgain(t *testing.T) {
	virtual(t, testATrashedRecordIsFoundAfterItsPathIsUsedAgain)
}

func testATrashedRecordIsFoundAfterItsPathIsUsedAgain(t *testing.T) {
	endsWellEitherWay(t, func(usedAgain bool) error {
		w := newWorld(t, 0, 0)
		d := w.create("only")
		w.set(d, "bank", "wanted")
		_, err := d.Delete("bank")
		if w.ok(err); usedAgain {
			w.set(d, "bank", "newer")
		}
		if _, err = d.Undelete("bank"); !usedAgain {
			return err
		}
		w.is(err, keystead.ErrExists)
		_, err = d.Undelete(regexp.MustCompile(`bank~\w+`).FindString(err.Error()))
		w.expect(d, "bank (2)", "wanted")
		return err
	})
}
