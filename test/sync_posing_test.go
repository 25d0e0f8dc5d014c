package keystead_test

import (
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

// No device in use can open the deposit, so it looks like that of one which was paired unknown to the newcomer.
func TestAThiefsUnopenedDepositFailsASyncAndHoldsUpNoEdit(t *testing.T) {
	virtual(t, testAThiefsUnopenedDepositFailsASyncAndHoldsUpNoEdit)
}

func testAThiefsUnopenedDepositFailsASyncAndHoldsUpNoEdit(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	phone.Disconnect()
	w.ok(laptop.RemoveDevice("d1"))
	newcomer := w.pair(laptop, w.blank(), "new")
	w.converge(laptop, newcomer)
	w.reopen(newcomer)
	w.set(laptop, "bank", "later")
	_ = laptop.Sync(w.context(laptop)) // It leaves the edit in the mailbox.
	w.ok(laptop.Close())
	w.ok(phone.Renew("", passphrase, false))
	_ = phone.Sync(w.context(phone)) // It hears of its removal.
	w.ok(phone.Close())
	failure := newcomer.Sync(w.context(newcomer))
	knownbug.Shows(t, "a-thief-poses-as-a-stranger", failure)
	w.is(failure, keystead.ErrBehind)
	if r, err := newcomer.Get("bank"); err != nil || r.Fields["password"] != "later" || len(r.Doubts) > 0 {
		t.Errorf("the record is %+v (%v)", r, err)
	}
}
