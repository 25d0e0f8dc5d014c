package keystead_test

import "testing"

func TestAThiefsUnopenedDepositFailsNoSync(t *testing.T) {
	virtual(t, testAThiefsUnopenedDepositFailsNoSync)
}

func testAThiefsUnopenedDepositFailsNoSync(t *testing.T) {
	showsIfTriggered(t, "a-thief-poses-as-a-stranger", func(renews bool) error {
		w := newWorld(t, 1, 1)
		all := w.fleet(2)
		laptop, phone := all[0], all[1]
		phone.Disconnect()
		w.ok(laptop.RemoveDevice("d1"))
		newcomer := w.pair(laptop, w.blank(), "new")
		w.converge(laptop, newcomer)
		w.reopen(newcomer)
		w.ok(laptop.Close())
		if renews {
			w.ok(phone.Renew("", passphrase, false))
		}
		_ = phone.Sync(w.context(phone)) // It hears of its removal.
		w.ok(phone.Close())
		return newcomer.Sync(w.context(newcomer))
	})
}
