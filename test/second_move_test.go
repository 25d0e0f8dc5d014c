package keystead_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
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

func TestAMoveKeepsAnEditThatOnlyASweepHasFound(t *testing.T) {
	for _, doubt := range []keystead.DoubtReason{keystead.DoubtNoKey, keystead.DoubtSealed} {
		subtest(t, string(doubt), func(t *testing.T) {
			w := newWorld(t, 1, 1)
			all := w.fleet(3)
			laptop, phone := all[0], all[1]
			var backup bytes.Buffer
			w.ok(errors.Join(laptop.Backup(&backup), all[2].Close()))
			if doubt == keystead.DoubtSealed {
				w.ok(laptop.RenewAnyway("", passphrase))
				w.converge(laptop, phone)
			}
			w.ok(errors.Join(laptop.Close(), phone.RemoveDevice("d2")))
			w.leaveNews(phone)

			recovered := func(d *device, from io.Reader) {
				var err error
				d.Vault, err = keystead.Recover(w.context(d), d.options, vouched(keystead.Recovery{PaperKey: w.paper, Name: filepath.Base(d.options.Dir), Passphrase: passphrase}), from)
				w.ok(err)
			}
			mover, copied := w.blank(), w.blank()
			recovered(mover, &backup)
			mover.Connect()
			w.eventually("the sweep has found the edit", func() bool {
				_ = mover.Sync(w.context(mover))
				return slices.ContainsFunc(w.status(mover).Doubts, func(d keystead.Doubt) bool { return d.Reason == doubt })
			})
			w.ok(mover.ReplacePaperKeyAnyway(w.context(mover), passphrase, func(string) error { return nil }))
			w.reopen(mover)
			mover.Connect()
			w.converge(mover, w.pair(mover, w.blank(), "second"))
			w.reopen(mover)

			w.ok(os.CopyFS(copied.options.Dir, os.DirFS(w.leftBy(mover).Dir)))
			recovered(copied, nil)
			if held := w.heldTexts(copied); !slices.ContainsFunc(held, func(text string) bool { return strings.HasPrefix(text, "bank password new ") }) {
				t.Errorf("the old paper key finds %q", held)
			}
		})
	}
}

func TestADeviceThatMissesAMoveCallsNothingLeft(t *testing.T) {
	subtest(t, "for eight days", func(t *testing.T) {
		w, passed := &world{TB: t}, new(atomic.Int64)
		now := func() time.Time { return time.Now().Add(time.Duration(passed.Load())) }
		options := servercmd.Options{Role: wire.Mailbox, Now: now}
		w.list = (&serverlist.List{Serial: 1, Relays: []wire.Server{w.serve(wire.Relay)}, Mailboxes: []wire.Server{w.serveWith(options)}}).Marshal()
		laptop, tablet := w.takingTurns()
		w.ok(tablet.Close())
		w.replace(laptop)
		w.ok(laptop.Close())
		passed.Store(int64(8 * 24 * time.Hour))
		tablet.options.Now = now
		w.reopen(tablet)
		_ = tablet.Sync(w.context(tablet))
		var wrong error
		if _, err := tablet.Put(keystead.Change{Path: "mail", Set: map[string]string{"password": "unseen"}}); err == nil {
			_ = tablet.Sync(w.context(tablet))
			if left := tablet.LastSync().Left; left != nil && left.Mailboxes >= left.Needed {
				wrong = errors.New("an edit is called left in a vault that every other device has left")
			}
		}
		knownbug.Shows(t, "a-device-that-misses-a-move-calls-an-edit-left", wrong)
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
