package keystead_test

import (
	"testing"

	"keystead.example/keystead"
)

func TestAPurgedPasswordOfARemovedAuthorCanReturn(t *testing.T) {
	virtual(t, testAPurgedPasswordOfARemovedAuthorCanReturn)
}

func testAPurgedPasswordOfARemovedAuthorCanReturn(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	remover, author, purger := all[0], all[1], all[2]
	w.set(remover, "bank", "first")
	w.converge(all...)
	before := w.snapshot(remover)
	w.set(author, "bank", "good")
	w.set(author, "bank", "evil")
	w.converge(all...)
	w.ok(author.Close())
	r, err := purger.Get("bank")
	w.ok(err)
	_, err = purger.PurgeHistory(r.Version)
	w.ok(err)
	purger.Disconnect()
	w.restore(remover, before) // The purge has waited for it, so only an old disk can hold those saves.
	w.ok(remover.RemoveDevice("d1"))
	purger.Connect()
	remover.Connect()
	w.converge(remover, purger)
	_, err = purger.Unpurge(keystead.Unpurging{PaperKey: w.paper})
	w.ok(err)
	w.ok(w.findable(purger, "bank (2)", "good"))
	w.expect(purger, "bank (2)", "first")
}

func TestAPurgeOfTheHistoryWaitsForOtherDevicesSaves(t *testing.T) {
	virtual(t, testAPurgeOfTheHistoryWaitsForOtherDevicesSaves)
}

func testAPurgeOfTheHistoryWaitsForOtherDevicesSaves(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	away, author, purger := all[0], all[1], all[2]
	purge := func(path string) error {
		r, err := purger.Get(path)
		w.ok(err)
		_, err = purger.PurgeHistory(r.Version)
		return err
	}
	w.set(away, "bank", "first")
	w.set(away, "mail", "first")
	w.converge(all...)
	away.Disconnect()
	w.set(author, "bank", "second")
	w.set(purger, "mail", "second")
	w.eventuallyShows(purger, "bank", "second")
	w.is(purge("bank"), keystead.ErrUnconfirmed)
	w.ok(purge("mail"))
	away.Connect()
	w.converge(all...)
	w.ok(purge("bank"))
}
