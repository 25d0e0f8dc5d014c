package keystead_test

import (
	"testing"

	"keystead.example/keystead"
)

func TestAnIDNamesOneRecordWhereverItIs(t *testing.T) { virtual(t, testAnIDNamesOneRecordWhereverItIs) }

func testAnIDNamesOneRecordWhereverItIs(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	saved := func(_ keystead.Edit, err error) { t.Helper(); w.ok(err) }
	expect := func(d *device, id, path, password string) {
		t.Helper()
		if r, err := d.GetByID(id); err != nil || r.Path != path || r.Fields["password"] != password {
			t.Fatalf("got %q with %q and %v, want %q with %q", r.Path, r.Fields["password"], err, path, password)
		}
	}
	missing := func(id string, want error) { t.Helper(); _, err := laptop.GetByID(id); w.is(err, want) }

	saved(laptop.Add("bank", map[string]string{"password": "first"}))
	first, err := laptop.Get("bank")
	w.ok(err)
	saved(laptop.Move("bank", "old/bank"))
	edit, err := laptop.Add("bank", map[string]string{"password": "second"})
	w.ok(err)
	w.ok(laptop.WaitSynced(w.context(laptop), edit))
	expect(laptop, first.ID, "old/bank", "first")
	expect(phone, first.ID, "old/bank", "first")

	saved(laptop.Delete("old/bank"))
	missing(first.ID, keystead.ErrNotFound)
	saved(laptop.Undelete("old/bank"))
	expect(laptop, first.ID, "old/bank", "first")

	// A purged record's ID does not pass to the next that is given its path.
	saved(laptop.Add("shop", map[string]string{"password": "gone"}))
	shop, err := laptop.Get("shop")
	w.ok(err)
	saved(laptop.Purge("shop"))
	missing(shop.ID, keystead.ErrNotFound)
	saved(laptop.Add("shop", map[string]string{"password": "another"}))
	missing(shop.ID, keystead.ErrNotFound)

	missing("0123456789abcdef", keystead.ErrNotFound)
	for _, bad := range []string{"", "bank", first.ID[1:], first.ID + "00"} {
		missing(bad, keystead.ErrInvalid)
	}
	laptop.Lock()
	missing(first.ID, keystead.ErrLocked)
}

func TestBothIDsFindARecordThatTwoDevicesMade(t *testing.T) {
	virtual(t, testBothIDsFindARecordThatTwoDevicesMade)
}

func testBothIDsFindARecordThatTwoDevicesMade(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	var ids []string
	var edits []keystead.Edit
	for _, d := range all {
		d.Disconnect()
		edit, err := d.Add("bank", map[string]string{"password": "same"})
		w.ok(err)
		r, err := d.Get("bank")
		w.ok(err)
		ids, edits = append(ids, r.ID), append(edits, edit)
	}
	for _, d := range all {
		d.Connect()
	}
	for i, d := range all {
		w.ok(d.WaitSynced(w.context(d), edits[i]))
	}
	for _, id := range ids {
		if r, err := all[0].GetByID(id); err != nil || r.Path != "bank" || r.Fields["password"] != "same" {
			t.Errorf("%s gives %q, %v", id, r.Path, err)
		}
	}
}

func TestAnIDWhoseRecordIsHeldIsInDoubt(t *testing.T) { virtual(t, testAnIDWhoseRecordIsHeldIsInDoubt) }

func testAnIDWhoseRecordIsHeldIsInDoubt(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(3)
	laptop, phone, nas := all[0], all[1], all[2]
	laptop.Disconnect()
	edit, err := phone.Add("bank", map[string]string{"password": "late"})
	w.ok(err)
	w.ok(phone.WaitSynced(w.context(phone), edit))
	r, err := nas.Get("bank")
	w.ok(err)
	phone.Disconnect()
	status, err := phone.Status()
	w.ok(err)
	w.ok(laptop.RemoveDevice(status.Device))
	_ = laptop.Sync(w.context(laptop))
	_ = nas.Sync(w.context(nas))
	_, err = nas.GetByID(r.ID)
	w.is(err, keystead.ErrDoubt)
}
