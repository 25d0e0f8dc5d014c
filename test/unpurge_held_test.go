package keystead_test

import (
	"slices"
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
	remover.Connect()
	w.set(author, "bank", "good")
	w.set(author, "bank", "evil")
	w.converge(all...)
	w.syncAndPurgeHistory(purger, "bank", remover)
	w.ok(author.Close())
	purger.Disconnect()
	w.restore(remover, before) // The purge has waited for it, so only an old disk can hold those saves.
	w.reopen(remover)
	w.ok(remover.RemoveDevice("d1"))
	purger.Connect()
	remover.Connect()
	w.converge(remover, purger)
	_, err := purger.Unpurge(keystead.Unpurging{PaperKey: w.paper})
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
	w.set(away, "bank", "first")
	w.set(away, "mail", "first")
	w.converge(all...)
	away.Disconnect()
	w.set(author, "bank", "second")
	w.set(purger, "mail", "second")
	w.eventuallyShows(purger, "bank", "second")
	w.is(w.tryToPurgeHistory(purger, "bank"), keystead.ErrUnconfirmed)
	w.ok(w.tryToPurgeHistory(purger, "mail"))
	away.Connect()
	w.syncAndPurgeHistory(purger, "bank", away)
}

func (w *world) tryToPurgeHistory(d *device, path string) error {
	w.Helper()
	r, err := d.Get(path)
	w.ok(err)
	_, err = d.PurgeHistory(r.Version)
	return err
}

// syncAndPurgeHistory first does what a refusal would say.
func (w *world) syncAndPurgeHistory(d *device, path string, others ...*device) {
	w.Helper()
	for _, each := range slices.Concat([]*device{d}, others, []*device{d}) {
		w.ok(each.Sync(w.context(each)))
	}
	w.ok(w.tryToPurgeHistory(d, path))
}
