package keystead_test

import (
	"bytes"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// apart returns two devices that are offline, and have only a mailbox between them.
func apart(t *testing.T) (w *world, laptop, phone *device) {
	w = newWorld(t, 0, 1)
	all := w.fleet(2)
	w.set(all[0], "bank", "old")
	w.converge(all...)
	w.reopen(all[0])
	w.reopen(all[1])
	return w, all[0], all[1]
}

func (w *world) recoverInPlace(d *device, name string) {
	w.Helper()
	w.ok(d.Close())
	var err error
	d.Vault, err = keystead.Recover(w.context(d), d.options, keystead.Recovery{PaperKey: w.paper, Name: name, Passphrase: passphrase, KeepOthers: true}, nil)
	w.ok(err)
}

func TestNewKeysOpenWhatWasLeftForTheEarlierOnes(t *testing.T) {
	t.Parallel()
	renew := func(w *world, d *device) { w.ok(d.RenewAnyway("", passphrase)) }
	for name, change := range map[string]func(w *world, laptop, phone *device){
		"renewed":   func(w *world, laptop, _ *device) { renew(w, laptop) },
		"twice":     func(w *world, laptop, _ *device) { renew(w, laptop); renew(w, laptop) },
		"recovered": func(w *world, laptop, _ *device) { w.recoverInPlace(laptop, "recovered") },
	} {
		subtest(t, name, func(t *testing.T) {
			w, laptop, phone := apart(t)
			change(w, laptop, phone)
			w.leaveNews(phone)
			w.reopen(laptop)
			w.ok(laptop.Sync(w.context(laptop)))
			w.expect(laptop, "bank", "new")
			if r, _ := laptop.Get("bank"); r.MayBeOutdated() {
				t.Errorf("the record is said to be outdated: %+v", r)
			}
		})
	}
}

// The phone's new content key is granted to the laptop's earlier author key, which is not kept.
func TestTwoRenewedDevicesMeetInOneTurnAndWaitForTheKey(t *testing.T) {
	virtual(t, testTwoRenewedDevicesMeetInOneTurnAndWaitForTheKey)
}

func testTwoRenewedDevicesMeetInOneTurnAndWaitForTheKey(t *testing.T) {
	testrun.Long(t)
	w, laptop, phone := apart(t)
	w.ok(laptop.RenewAnyway("", passphrase))
	w.ok(phone.RenewAnyway("", passphrase))
	w.leaveNews(phone)
	for range 2 {
		w.is(laptop.Sync(w.context(laptop)), keystead.ErrBehind)
		if r, _ := laptop.Get("bank"); r.Unreadable == 0 {
			t.Errorf("the edit has not come, or is not warned of: %+v", r)
		}
		w.reopen(laptop)
	}
	w.reopen(phone)
	_ = phone.Sync(w.context(phone)) // It lacks the laptop's key in turn.
	w.ok(laptop.Sync(w.context(laptop)))
	w.expect(laptop, "bank", "new")
}

func TestNewKeysOpenABundleForTheEarlierOnes(t *testing.T) {
	virtual(t, testNewKeysOpenABundleForTheEarlierOnes)
}

func testNewKeysOpenABundleForTheEarlierOnes(t *testing.T) {
	w, laptop, phone := apart(t)
	w.ok(laptop.RenewAnyway("", passphrase))
	w.set(phone, "bank", "new")
	var bundle bytes.Buffer
	w.ok(phone.WriteBundle(&bundle, false))
	w.ok(laptop.ReadBundle(&bundle))
	w.expect(laptop, "bank", "new")
}

// The earlier identity stays paired, so its key is not kept.
func TestADepositThatCannotBeOpenedIsASignOfBeingBehind(t *testing.T) {
	virtual(t, testADepositThatCannotBeOpenedIsASignOfBeingBehind)
}

func testADepositThatCannotBeOpenedIsASignOfBeingBehind(t *testing.T) {
	w, laptop, phone := apart(t)
	w.ok(laptop.Renew("clone", passphrase, true))
	w.leaveNews(phone)
	for range 2 {
		w.is(laptop.Sync(w.context(laptop)), keystead.ErrBehind)
		w.reopen(laptop)
		if r, _ := laptop.Get("bank"); r.Fields["password"] != "old" || !r.MayBeOutdated() {
			t.Errorf("the old password is not said to be outdated: %+v", r)
		}
	}
	w.reopen(phone)
	_ = phone.Sync(w.context(phone)) // The edit is local-only.
	w.ok(laptop.Sync(w.context(laptop)))
	if r, _ := laptop.Get("bank"); r.Fields["password"] != "new" || r.MayBeOutdated() {
		t.Errorf("after the peer's turn: %+v", r)
	}
}
