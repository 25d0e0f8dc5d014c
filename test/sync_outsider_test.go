package keystead_test

import (
	"strings"
	"testing"
)

// afterAThiefsRenewals returns a device that has removed a phone, whose thief had left deposits under new keys.
func afterAThiefsRenewals(t *testing.T, renewals int) (*world, *device) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	phone.Disconnect()
	laptop.Disconnect()
	for range renewals {
		w.ok(phone.Renew("", passphrase, false))
		_ = phone.Sync(w.context(phone)) // It leaves a deposit, which no peer confirms.
	}
	w.ok(phone.Close())
	w.ok(laptop.RemoveDevice("d1"))
	// Only the laptop can open those deposits, and a pairing by relay does not wait until it has read them.
	w.ok(laptop.ConnectAndSync(w.context(laptop)))
	return w, laptop
}

func TestAThiefsNewKeysDoNotFailANewcomersSync(t *testing.T) {
	virtual(t, testAThiefsNewKeysDoNotFailANewcomersSync)
}

func testAThiefsNewKeysDoNotFailANewcomersSync(t *testing.T) {
	w, laptop := afterAThiefsRenewals(t, 1)
	newcomer := w.pair(laptop, w.blank(), "new")
	w.converge(laptop, newcomer)
	w.reopen(newcomer)
	w.ok(newcomer.Sync(w.context(newcomer)))
}

func TestANewcomerPassesOnWordOfAThiefsNewKeys(t *testing.T) {
	virtual(t, testANewcomerPassesOnWordOfAThiefsNewKeys)
}

func testANewcomerPassesOnWordOfAThiefsNewKeys(t *testing.T) {
	w, laptop := afterAThiefsRenewals(t, 2)
	first := w.pair(laptop, w.blank(), "first")
	w.converge(laptop, first)
	w.ok(laptop.Close())
	second := w.pair(first, w.blank(), "second")
	w.converge(first, second)
	w.reopen(second)
	// It may rightly wait for the laptop, whose last deposit it cannot open either.
	if err := second.Sync(w.context(second)); err != nil && (strings.Contains(err.Error(), "yet to meet") || !strings.Contains(err.Error(), `"d0"`)) {
		t.Error(err)
	}
}

func TestWordOfAThiefsLaterKeysComesByMailbox(t *testing.T) {
	virtual(t, testWordOfAThiefsLaterKeysComesByMailbox)
}

func testWordOfAThiefsLaterKeysComesByMailbox(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	phone.Disconnect()
	w.ok(laptop.RemoveDevice("d1"))
	newcomer := w.pair(laptop, w.blank(), "new")
	w.converge(laptop, newcomer)
	w.reopen(laptop)
	w.reopen(newcomer)
	w.ok(phone.Renew("", passphrase, false))
	_ = phone.Sync(w.context(phone)) // It hears of its removal.
	w.ok(phone.Close())
	w.ok(laptop.Sync(w.context(laptop)))
	w.ok(laptop.Close())
	w.ok(newcomer.Sync(w.context(newcomer)))
}
