package keystead_test

import (
	"errors"
	"testing"

	"keystead.example/keystead"
)

func TestTheAtticOfTheOldVaultIsNoDamage(t *testing.T) {
	t.Parallel()
	showsIfTriggered(t, "a-move-leaves-the-old-vaults-attic", func(purged bool) error {
		w := newWorld(t, 1, 0)
		laptop, phone := w.twoWithABank()
		if purged {
			w.purgeAndErase([]*device{laptop, phone}, "bank")
		}
		key := w.replace(laptop)
		laptop.Connect()
		w.ok(w.tryToFollow(laptop, phone, "d1", true))
		w.converge(laptop, phone)
		w.reopen(laptop)
		if _, err := laptop.Unpurge(keystead.Unpurging{PaperKey: key}); !errors.Is(err, keystead.ErrNotFound) {
			return err
		}
		return nil
	})
}

func TestALockedDeviceCountsWhatAFollowerBringsAsHeld(t *testing.T) {
	t.Parallel()
	showsIfTriggered(t, "a-locked-device-misses-values-held-by-a-move", func(locked bool) error {
		w, laptop, phone := offlinePair(t)
		w.set(phone, "bank", "new")
		w.replace(laptop)
		laptop.Connect()
		nas := w.pair(laptop, w.blank(), "nas")
		if w.converge(laptop, nas); locked {
			nas.Lock()
		}
		w.ok(w.tryToFollow(laptop, phone, "d1", true))
		w.converge(laptop, phone, nas)
		if len(w.heldTexts(laptop)) == 0 {
			t.Fatal("the phone's edit is not held")
		}
		if w.status(nas).Held == 0 {
			return errors.New("the NAS stores a held password, and counts none")
		}
		return nil
	})
}

func TestAnEndedUnlockKeyDoesNotOpenTheVaultThatWasLeft(t *testing.T) {
	t.Parallel()
	showsIfTriggered(t, "an-ended-unlock-key-opens-the-vault-that-was-left", func(keptUntilTheMove bool) error {
		w := newWorld(t, 0, 0)
		d := w.create("phone")
		w.set(d, "bank", "secret")
		key, err := d.NewUnlockKey()
		if w.ok(err); !keptUntilTheMove {
			w.ok(d.RemoveUnlockKey())
		}
		w.replace(d)
		w.ok(d.RemoveUnlockKey())
		left, err := keystead.OpenReader(t.Context(), keystead.Options{Dir: w.status(d).OldStore, StateDir: t.TempDir()})
		w.ok(err)
		defer left.Close()
		if err := left.UnlockWithKey(key); err != nil {
			w.is(err, keystead.ErrPassphrase)
			return nil
		}
		return errors.New("the ended key unlocks the vault that was left")
	})
}

func TestTheVaultThatWasLeftOutlivesAChangeOfPassphrase(t *testing.T) {
	t.Parallel()
	showsIfTriggered(t, "a-new-passphrase-deletes-the-vault-that-was-left", func(changed bool) error {
		w, laptop, _ := offlinePair(t)
		if w.replace(laptop); changed {
			w.ok(laptop.ChangePassphrase(passphrase, []byte("another passphrase")))
		}
		if w.status(laptop).OldStore == "" {
			return errors.New("the old vault is gone, and no device has followed")
		}
		return nil
	})
}

func TestAFolderFollowsAMoveWithoutItsKeystore(t *testing.T) {
	t.Parallel()
	showsIfTriggered(t, "a-folder-cannot-follow-without-its-keystore", func(lost bool) error {
		w, laptop, phone := offlinePair(t)
		phone.options.Keystore = newChip()
		w.reopen(phone)
		if w.ok(phone.Close()); lost {
			phone.options.Keystore = newChip()
		}
		w.replace(laptop)
		laptop.Connect()
		invitation, err := laptop.Invite()
		w.ok(err)
		go func() { _, _ = invitation.Wait(t.Context(), func(keystead.Newcomer) bool { return true }) }()
		setup := w.setup("d1")
		setup.Follow = true
		phone.Vault, err = keystead.Join(w.context(phone), phone.options, setup, invitation.Code, nil)
		if !errors.Is(err, keystead.ErrKeystore) {
			w.ok(err)
		}
		return err
	})
}
