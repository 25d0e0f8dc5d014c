package keystead_test

import (
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

// findable fails unless a value is in a record's history, or held.
func (w *world) findable(d *device, path, value string) error {
	past, err := d.History(path)
	w.ok(err)
	held, err := d.Held()
	w.ok(err)
	if !slices.ContainsFunc(slices.Concat(past, held), func(v keystead.Value) bool { return v.Value == value }) {
		return errors.New("the value is neither in the history nor held")
	}
	return nil
}

func TestAPurgedPasswordOfARemovedAuthorCanReturn(t *testing.T) {
	t.Parallel()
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
	wrong := w.findable(purger, "bank", "good")
	done, _ := purger.Unpurge(keystead.Unpurging{PaperKey: w.paper}) // Finding nothing is the bug.
	if slices.ContainsFunc(done.Paths, func(path string) bool { return w.findable(purger, path, "good") == nil }) {
		wrong = nil
	}
	knownbug.Shows(t, "a-purged-password-of-a-removed-author-cannot-return", wrong)
}
