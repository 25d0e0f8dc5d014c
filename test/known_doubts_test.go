package keystead_test

import (
	"errors"
	"io"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func backupPassesForWhole(d *device) error {
	if d.Backup(io.Discard) == nil {
		return errors.New("its backup passes for whole")
	}
	return nil
}

func TestARenewalWithAPeerAwayKeepsTheDoubt(t *testing.T) {
	t.Parallel()
	w, laptop, _ := putBackLaptop(t)
	w.ok(laptop.RenewAnyway("", passphrase))
	w.ok(laptop.RemoveDevice("d1"))
	knownbug.Shows(t, "renew-with-a-peer-away-ends-the-doubt", backupPassesForWhole(laptop))
}

func TestANewcomerHasItsSponsorsLaterDoubt(t *testing.T) {
	t.Parallel()
	w, laptop, _ := putBackLaptop(t)
	laptop.Connect()
	newcomer := w.blank()
	w.pair(laptop, newcomer, "tablet")
	w.ok(laptop.RemoveDevice("d1"))
	w.agreeByBundles(laptop, newcomer)
	knownbug.Shows(t, "a-newcomer-misses-its-sponsors-later-doubt", backupPassesForWhole(newcomer))
}
