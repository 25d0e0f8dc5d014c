package keystead_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead"
)

func TestLaterMovesKeepTheStoreWithAnUnreadEdit(t *testing.T) {
	hurry := func(w *world, d *device) {
		w.ok(d.ReplacePaperKeyAnyway(w.context(d), passphrase, func(string) error { return nil }))
		w.reopen(d)
	}
	follow := func(w *world, d *device) {
		d.Connect()
		other := w.pair(d, w.blank(), "other")
		w.converge(d, other)
		hurry(w, other)
		other.Connect()
		w.ok(w.tryToFollow(other, d, "mover", true))
		w.converge(d, other)
	}
	for name, again := range map[string]func(*world, *device){"in a hurry": hurry, "waiting": func(w *world, d *device) { w.replace(d) }, "following": follow} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			mover := w.withAnUnreadEdit()
			hurry(w, mover)
			again(w, mover)
			next := []byte("another passphrase")
			w.ok(mover.ChangePassphrase(passphrase, next))
			first := w.leftBy(mover)
			first.Dir = filepath.Join(first.Dir, "moved-from")
			w.readLeft(first, func(left *keystead.Reader) {
				w.is(left.Unlock(passphrase), keystead.ErrPassphrase)
				w.ok(left.Unlock(next))
			})

			copied := w.blank()
			w.ok(os.CopyFS(copied.options.Dir, os.DirFS(first.Dir)))
			var err error
			copied.Vault, err = keystead.Recover(w.context(copied), copied.options, vouched(keystead.Recovery{PaperKey: w.paper, Name: "rescued", Passphrase: passphrase}), nil)
			w.ok(err)
			w.expect(copied, "bank", "new")

			if !w.status(mover).OldStoreStays {
				t.Error("the status does not say that the old store stays")
			}
			if w.ok(mover.ForgetPurged()); w.status(mover).OldStore != "" {
				t.Error("a final purge leaves the old stores")
			}
		})
	}
}

func TestASecondMoveDeletesAStoreWithNothingUnread(t *testing.T) {
	subtest(t, "alone", func(t *testing.T) {
		w := newWorld(t, 0, 0)
		d := w.create("phone")
		w.replace(d)
		w.replace(d)
		_, err := os.Stat(filepath.Join(w.leftBy(d).Dir, "moved-from"))
		w.is(err, os.ErrNotExist)
	})
}

// withAnUnreadEdit returns a device that has the last copy of an edit, and not its key.
func (w *world) withAnUnreadEdit() *device {
	all := w.fleet(3)
	laptop, nas := all[0], all[1]
	laptop.Disconnect()
	w.ok(all[2].Close())
	mover := w.pair(nas, w.blank(), "mover")
	w.converge(nas, mover)
	w.ok(laptop.RemoveDevice("d2")) // The new key is not for the mover, of which the laptop has not heard.
	w.set(laptop, "bank", "new")
	laptop.Lock()
	nas.Lock()
	laptop.Connect()
	w.eventually("the edit has arrived", func() bool { return w.status(mover).Unreadable > 0 })
	w.ok(errors.Join(laptop.Close(), nas.Close()))
	return mover
}
