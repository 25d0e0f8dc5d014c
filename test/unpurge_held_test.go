package keystead_test

import (
	"errors"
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
	remover.Disconnect()
	w.set(author, "bank", "good")
	w.set(author, "bank", "evil")
	w.eventuallyShows(purger, "bank", "evil")
	w.ok(author.Close())
	r, err := purger.Get("bank")
	w.ok(err)
	_, err = purger.PurgeHistory(r.Version)
	w.ok(errors.Join(err, remover.RemoveDevice("d1")))
	remover.Connect()
	w.converge(remover, purger)
	_, err = purger.Unpurge(keystead.Unpurging{PaperKey: w.paper})
	w.ok(err)
	w.ok(w.findable(purger, "bank (2)", "good"))
	w.expect(purger, "bank (2)", "first")
}
