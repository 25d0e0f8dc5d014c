package keystead_test

import (
	"errors"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

func TestAThiefsNewKeysDoNotFailANewcomersSync(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	phone.Disconnect()
	laptop.Disconnect()
	w.ok(phone.Renew("", passphrase, false))
	_ = phone.Sync(w.context(phone)) // It leaves a deposit, which no peer confirms.
	w.ok(phone.Close())
	w.ok(laptop.RemoveDevice("d1"))
	laptop.Connect()
	newcomer := w.pair(laptop, w.blank(), "new")
	w.converge(laptop, newcomer)
	w.reopen(newcomer)
	err := newcomer.Sync(w.context(newcomer))
	if !errors.Is(err, keystead.ErrBehind) {
		w.ok(err)
	}
	knownbug.Shows(t, "W-a-thiefs-new-keys-fail-a-newcomers-sync", err)
}
