package keystead_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"keystead.example/keystead"
)

// leftBy returns options for the vault that a device has left, with no keystore.
func (w *world) leftBy(d *device) keystead.Options {
	w.Helper()
	dir := w.status(d).OldStore
	if dir == "" {
		w.Fatal("the vault that was left is gone")
	}
	return keystead.Options{Dir: dir, StateDir: w.TempDir()}
}

func (w *world) readLeft(o keystead.Options, read func(*keystead.Reader)) {
	w.Helper()
	left, err := keystead.OpenReader(w.Context(), o)
	w.ok(err)
	defer left.Close()
	read(left)
}

func TestTheAtticOfTheOldVaultGoesWithIt(t *testing.T) {
	virtual(t, testTheAtticOfTheOldVaultGoesWithIt)
}

func testTheAtticOfTheOldVaultGoesWithIt(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.twoWithABank()
	w.purgeAndErase([]*device{laptop, phone}, "bank")
	key := w.replace(laptop)
	if kept, _ := filepath.Glob(filepath.Join(w.leftBy(laptop).Dir, "attic-*")); len(kept) == 0 {
		t.Error("the vault that was left has no attic")
	}
	laptop.Connect()
	w.ok(w.tryToFollow(laptop, phone, "d1", true))
	w.converge(laptop, phone)
	for _, d := range []*device{laptop, phone} {
		w.reopen(d)
		if got, err := d.Unpurge(keystead.Unpurging{PaperKey: key}); err != nil || got.Paths != nil {
			t.Errorf("%+v came back (%v)", got, err)
		}
	}
}

func TestTheUnlockKeyDoesNotOpenTheVaultThatWasLeft(t *testing.T) {
	virtual(t, testTheUnlockKeyDoesNotOpenTheVaultThatWasLeft)
}

func testTheUnlockKeyDoesNotOpenTheVaultThatWasLeft(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("phone")
	w.set(d, "bank", "secret")
	key, err := d.NewUnlockKey()
	w.ok(err)
	w.ok(d.ReplacePaperKey(w.context(d), passphrase, func(string) error { return nil }))
	// The folder has not been opened since.
	w.readLeft(keystead.Options{Dir: filepath.Join(d.options.Dir, "moved-from"), StateDir: t.TempDir()}, func(left *keystead.Reader) {
		w.is(left.UnlockWithKey(key), keystead.ErrPassphrase)
		w.ok(left.Unlock(passphrase))
	})
}

func TestAKeystoreThatComesAfterAMoveGuardsTheVaultThatWasLeft(t *testing.T) {
	virtual(t, testAKeystoreThatComesAfterAMoveGuardsTheVaultThatWasLeft)
}

func testAKeystoreThatComesAfterAMoveGuardsTheVaultThatWasLeft(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("phone")
	w.replace(d)
	d.options.Keystore = newChip()
	w.reopen(d)
	left, err := keystead.Open(t.Context(), w.leftBy(d))
	if err == nil {
		w.ok(left.Close())
	}
	w.is(err, keystead.ErrKeystore)
}

func TestTheVaultThatWasLeftTakesANewPassphrase(t *testing.T) {
	virtual(t, testTheVaultThatWasLeftTakesANewPassphrase)
}

func testTheVaultThatWasLeftTakesANewPassphrase(t *testing.T) {
	w, laptop, _ := offlinePair(t)
	w.replace(laptop)
	next := []byte("another passphrase")
	w.ok(laptop.ChangePassphrase(passphrase, next))
	w.readLeft(w.leftBy(laptop), func(left *keystead.Reader) {
		w.is(left.Unlock(passphrase), keystead.ErrPassphrase)
		w.ok(left.Unlock(next))
		_, err := left.Get("bank")
		w.ok(err)
	})
}

func TestAFolderFollowsAMoveWithoutItsKeystore(t *testing.T) {
	virtual(t, testAFolderFollowsAMoveWithoutItsKeystore)
}

func testAFolderFollowsAMoveWithoutItsKeystore(t *testing.T) {
	w, laptop, phone := offlinePair(t)
	w.followWithoutKeystore(laptop, phone)
}

func TestAFolderWithoutItsKeystoreWaitsForNoMailbox(t *testing.T) {
	virtual(t, testAFolderWithoutItsKeystoreWaitsForNoMailbox)
}

func testAFolderWithoutItsKeystoreWaitsForNoMailbox(t *testing.T) {
	w := newWorld(t, 1, 1)
	w.followWithoutKeystore(w.takingTurns())
}

func (w *world) followWithoutKeystore(laptop, phone *device) {
	t := w.TB
	phone.options.Keystore = newChip()
	w.reopen(phone)
	w.set(phone, "bank", "unsynced")
	w.ok(phone.Close())
	phone.options.Keystore = newChip()
	w.replace(laptop)
	laptop.Connect()
	invitation, err := laptop.Invite()
	w.ok(err)
	go func() { _, _ = invitation.Wait(t.Context(), func(keystead.Newcomer) bool { return true }) }()
	setup := w.setup("d1")
	setup.Follow = true
	phone.Vault, err = keystead.Join(w.context(phone), phone.options, setup, invitation.Code, nil)
	w.ok(err)
	w.converge(laptop, phone)
	if held := w.heldTexts(laptop); !slices.Contains(held, "bank password unsynced by d1") {
		t.Errorf("the laptop holds %q", held)
	}
}

// tiringChip is a keystore that wraps one secret, and then fails.
type tiringChip struct {
	*chip
	used atomic.Bool
}

var errChipBusy = errors.New("the keystore is busy")

func (c *tiringChip) Wrap(secret []byte) ([]byte, error) {
	if c.used.Swap(true) {
		return nil, errChipBusy
	}
	return c.chip.Wrap(secret)
}

func TestOpenFailsIfItLeavesAnEarlierStoresKeyBare(t *testing.T) {
	virtual(t, testOpenFailsIfItLeavesAnEarlierStoresKeyBare)
}

func testOpenFailsIfItLeavesAnEarlierStoresKeyBare(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.twoWithABank()
	w.ok(phone.Close())
	w.cutShort(laptop, phone, "again")
	keystore := &tiringChip{chip: newChip()}
	phone.options.Keystore = keystore
	open := func() error {
		v, err := keystead.Open(w.context(phone), phone.options)
		if err != nil {
			return err
		}
		return v.Close()
	}
	w.is(open(), errChipBusy)
	keystore.used.Store(false)
	w.ok(open())
	w.is(w.openKept(phone), keystead.ErrKeystore)
}

func TestAFolderPutBackToBeforeItFollowedIsRestored(t *testing.T) {
	virtual(t, testAFolderPutBackToBeforeItFollowedIsRestored)
}

func testAFolderPutBackToBeforeItFollowedIsRestored(t *testing.T) {
	w, laptop, phone := offlinePair(t)
	before := w.snapshot(phone)
	w.replace(laptop)
	laptop.Connect()
	w.ok(w.tryToFollow(laptop, phone, "d1", true))
	w.quiet(phone)
	if w.restore(phone, before); !w.alarmedOnRead(phone) {
		t.Error("there is no alarm")
	}
}

func TestARecoveryEndsThePassphraseOfTheVaultThatWasLeft(t *testing.T) {
	virtual(t, testARecoveryEndsThePassphraseOfTheVaultThatWasLeft)
}

func testARecoveryEndsThePassphraseOfTheVaultThatWasLeft(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("phone")
	key, left := w.replace(d), w.leftBy(d)
	w.ok(d.Close())
	var err error
	d.Vault, err = keystead.Recover(w.context(d), d.options, keystead.Recovery{PaperKey: key, Name: "rescued", Passphrase: []byte("second")}, nil)
	w.ok(err)
	w.readLeft(left, func(left *keystead.Reader) { w.is(left.Unlock(passphrase), keystead.ErrPassphrase) })
	w.ok(d.ChangePassphrase([]byte("second"), []byte("third")))
}

func TestAChangeThatWasCutShortLeavesNoPassphraseBehindTheNext(t *testing.T) {
	virtual(t, testAChangeThatWasCutShortLeavesNoPassphraseBehindTheNext)
}

func testAChangeThatWasCutShortLeavesNoPassphraseBehindTheNext(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("phone")
	w.replace(d)
	left, cutShort := w.leftBy(d).Dir, t.TempDir()
	w.ok(d.ChangePassphrase(passphrase, []byte("second")))
	w.ok(os.CopyFS(cutShort, os.DirFS(left)))
	w.ok(d.ChangePassphrase([]byte("second"), passphrase))
	w.ok(errors.Join(os.RemoveAll(left), os.Rename(cutShort, left)))
	w.ok(d.ChangePassphrase(passphrase, []byte("third")))
	if w.status(d).OldStore != "" {
		t.Error("the second passphrase still opens the vault that was left")
	}
}

func TestAMoveKeepsTheDoubtOfARestoredFolder(t *testing.T) {
	virtual(t, testAMoveKeepsTheDoubtOfARestoredFolder)
}

func testAMoveKeepsTheDoubtOfARestoredFolder(t *testing.T) {
	w, laptop, _ := offlinePair(t)
	before := w.snapshot(laptop)
	w.set(laptop, "bank", "newer")
	w.restore(laptop, before)
	w.reopen(laptop)
	w.is(laptop.Backup(io.Discard), keystead.ErrPartial)
	w.replace(laptop)
	w.is(laptop.Backup(io.Discard), keystead.ErrPartial)
	w.ok(laptop.RenewAnyway("", passphrase))
	w.is(laptop.Backup(io.Discard), keystead.ErrPartial)
	w.ok(laptop.Acknowledge(found(laptop, keystead.FindingRestored).ID))
	w.ok(laptop.Backup(io.Discard))
}
