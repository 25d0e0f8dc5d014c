package keystead_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestASecondMoveKeepsTheStoreWithAnUnreadEdit(t *testing.T) {
	virtual(t, testASecondMoveKeepsTheStoreWithAnUnreadEdit)
}

func testASecondMoveKeepsTheStoreWithAnUnreadEdit(t *testing.T) {
	w := newWorld(t, 1, 0)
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

	move := func() error {
		err := mover.ReplacePaperKeyAnyway(w.context(mover), passphrase, func(string) error { return nil })
		w.reopen(mover)
		return err
	}
	w.ok(move())
	first, err := os.ReadFile(filepath.Join(w.status(mover).OldStore, "vault.db"))
	w.ok(err)
	isKept := func() error {
		wrong := errors.New("the store with the last copy of an edit is gone")
		w.ok(filepath.WalkDir(mover.options.Dir, func(path string, _ fs.DirEntry, err error) error {
			if data, _ := os.ReadFile(path); bytes.Equal(data, first) {
				wrong = nil
			}
			return err
		}))
		return wrong
	}
	w.reopen(mover)
	w.ok(isKept())

	_ = move() // A refusal would keep the store too.
	knownbug.Shows(t, "a-second-move-deletes-moved-from", isKept())
}
