package keystead_test

import (
	"os"
	"testing"

	"keystead.example/keystead"
)

// putBack returns a closed laptop whose folders are as they were before it paired the phone, and the other two devices.
func (w *world) putBack(wholeDisk bool) (laptop, nas, phone *device) {
	w.Helper()
	all := w.fleet(2)
	laptop, nas = all[0], all[1]
	dirs := []string{laptop.options.Dir}
	if wholeDisk {
		dirs = append(dirs, laptop.options.StateDir)
	}
	w.reopen(laptop)
	for _, dir := range dirs {
		w.ok(os.CopyFS(dir+".old", os.DirFS(dir)))
	}
	laptop.Connect()
	phone = w.pair(laptop, w.blank(), "phone")
	w.converge(laptop, nas, phone)
	w.ok(laptop.Close())
	for _, dir := range dirs {
		w.ok(os.RemoveAll(dir))
		w.ok(os.Rename(dir+".old", dir))
	}
	return laptop, nas, phone
}

func TestARecoveryThatKeepsTheOthersWaitsUntilARestoredFolderIsRefilled(t *testing.T) {
	virtual(t, testARecoveryThatKeepsTheOthersWaitsUntilARestoredFolderIsRefilled)
}

func testARecoveryThatKeepsTheOthersWaitsUntilARestoredFolderIsRefilled(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, nas, phone := w.putBack(false)
	recovery := keystead.Recovery{PaperKey: w.paper, Name: "back", Passphrase: passphrase, KeepOthers: true}
	var err error
	if laptop.Vault, err = keystead.Recover(w.context(laptop), laptop.options, recovery, nil); err == nil {
		t.Fatal("a restored folder was recovered")
	}
	w.openLocked(laptop)
	w.converge(connect(laptop, nas, phone)...)
	w.ok(laptop.Close())
	laptop.Vault, err = keystead.Recover(w.context(laptop), laptop.options, recovery, nil)
	w.ok(err)
	w.converge(connect(laptop, nas, phone)...)
	if standing := w.status(phone).Standing; standing != keystead.Paired {
		t.Errorf("the phone is %s", standing)
	}
}

func TestRenewingADiskThatWasPutBackLeavesTheOthersPaired(t *testing.T) {
	virtual(t, testRenewingADiskThatWasPutBackLeavesTheOthersPaired)
}

func testRenewingADiskThatWasPutBackLeavesTheOthersPaired(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, nas, _ := w.putBack(true)
	w.openLocked(laptop)
	if laptop.Renew("", passphrase, false) == nil {
		t.Fatal("it has new keys, and has not synced")
	}
	nas.Connect()
	w.eventually("it has its past", func() bool {
		plan, err := laptop.PlanRenewal(w.context(laptop))
		return err == nil && plan.Shortfall == ""
	})
	w.ok(laptop.Renew("", passphrase, false))
	w.converge(connect(laptop, nas)...)
	for _, d := range w.status(nas).Devices {
		if d.Name == "phone" && d.State != keystead.Paired {
			t.Errorf("the phone is %s", d.State)
		}
	}
}
