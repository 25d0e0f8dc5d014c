package driver

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/recovery"
)

// GiveWayTo closes both devices, and puts the next one's store in this one's place. It needs this one's lock.
func (d *Driver) GiveWayTo(next *Driver) error {
	if err := errors.Join(d.disarmDamaged(), d.noteUnmoved(), d.shutPaperOutOfDamaged()); err != nil {
		return err
	}
	if !d.OldStoreHasMore() { // The store that takes its place has all that it had.
		if err := d.folder.DropOld(); err != nil {
			return err
		}
		d.hasOldStore = false
	}
	return next.View(func(*core.Core) error {
		err := d.store.Supplant(next.store)
		if err == nil { // If the old store is ever put back here, it finds a successor that it does not know.
			_ = d.marks.NameTenant(d.core, next.core.Replica.Rollback.Mark())
		}
		// Supplant has made durable all that matters, and the next Open repeats the rest.
		_, _, _, _ = next.closeFiles(), d.folder.SettleMove(), d.guardOldStore(false), d.closeFiles()
		return err
	})
}

// unmovedKey marks the store of a vault that was left with edits which the device could not read, and so did not move.
var unmovedKey = []byte("left with unread edits")

// noteUnmoved puts that mark in the store that is being left, where it outlasts any change of the next one. It needs the lock.
func (d *Driver) noteUnmoved() error {
	mark := kv.Write{Table: kv.Meta, Key: unmovedKey}
	if unread := d.core.Replica.Reporter.Unread(); unread.Unreadable > unread.Absent || d.core.Replica.HasUnopenedFinds() {
		mark.Value = []byte{1}
	}
	return d.store.Commit([]kv.Write{mark})
}

// OldStoreHasMore reports whether the store of a vault that was left may have the last copy of an edit. It needs the lock.
func (d *Driver) OldStoreHasMore() bool {
	if d.oldStoreStays {
		return true
	}
	err := d.amendOld(func(disk kv.Disk) ([]kv.Write, error) {
		mark, err := disk.Get(kv.Meta, unmovedKey)
		d.oldStoreStays = d.oldStoreStays || mark != nil
		return nil, err
	})
	return d.oldStoreStays || err != nil
}

// amendOld passes over the stores that will never load.
func (d *Driver) amendOld(plan func(kv.Disk) ([]kv.Write, error)) error {
	return errors.Join(slices.DeleteFunc(d.folder.AmendOld(plan), isUseless)...)
}

// shutPaperOutOfDamaged takes out of the damaged files the grants that guardOldStore will take out of the store. It needs the lock.
func (d *Driver) shutPaperOutOfDamaged() error {
	_, sealed, err := shutOutPaper(d.store)
	if err == nil {
		err = d.folder.BlotFromDamaged(sealed...)
	}
	if err != nil {
		return fmt.Errorf("cannot take the old paper key's grants out of kept-*.damaged: %w", err)
	}
	return nil
}

// OldStore returns the folder with the vault that this device has left, if it still has that. It needs the lock.
func (d *Driver) OldStore() string {
	if !d.hasOldStore {
		return ""
	}
	return d.folder.OldDir()
}

// tendOldStore follows each step, and deletes the store of the vault that was left once no edit is only here or in browsers.
// One with edits that were not moved stays until the owner makes his purges final. It needs the lock.
func (d *Driver) tendOldStore() {
	r := d.core.Replica
	if d.hasOldStore && !d.oldStoreShut && !d.store.ReadOnly() && d.wasRecovered() {
		d.oldStoreShut = d.guardOldStore(true) == nil
	}
	if !d.hasOldStore || d.store.ReadOnly() || r.Joining() || r.IsRestored() || len(r.Peers.All()) == 0 || r.Newcomers.Missing() > 0 || r.Acks.WithoutBrowsers().LocalOnly() > 0 {
		return
	}
	if d.oldStoreStays = d.OldStoreHasMore(); d.oldStoreStays {
		return
	}
	d.hasOldStore = false
	if err := d.folder.DropOld(); err != nil {
		d.options.Logger.Warn("cannot delete the store of the vault that this device has left", "error", err)
	}
}

// wasRecovered reports whether the paper key has given the device its present keys.
func (d *Driver) wasRecovered() bool {
	admission := d.core.Replica.Self().Admission
	return admission != nil && admission.Author == d.core.Replica.Roster().Paper.ID
}

// guardOldStore leaves the passphrase as the only way into the vault that was left, and has any keystore wrap its link key.
// After a recovery, which replaces the passphrase without knowing it, not even that is left. It needs the lock.
func (d *Driver) guardOldStore(recovered bool) error {
	return d.amendOld(func(disk kv.Disk) ([]kv.Write, error) {
		own, err := d.guard.Disarm(disk, recovered)
		if err != nil {
			return nil, err
		}
		grants, _, err := shutOutPaper(disk)
		if isUseless(err) {
			err = nil // Damage to its history must not keep the device's own keys in it.
		}
		return append(own, recovery.WithSpares(grants)...), err
	})
}

// shutOutPaper leaves a marked store whole. Only a recovery can read its unmoved edits, and that takes no store which lacks a grant.
func shutOutPaper(disk kv.Disk) (writes []kv.Write, sealed [][]byte, err error) {
	mark, err := disk.Get(kv.Meta, unmovedKey)
	if err != nil || mark != nil {
		return nil, nil, err
	}
	return keys.ShutOutPaper(disk)
}

// changeOldStoresPassphrase fails if a vault that was left would still open with the old passphrase. It needs the lock.
func (d *Driver) changeOldStoresPassphrase(old, next []byte) error {
	hasMore := d.OldStoreHasMore()
	results := d.folder.AmendOld(func(disk kv.Disk) ([]kv.Write, error) {
		writes, err := keys.RewrapIn(disk, func(wrapped crypt.Wrapped) (crypt.Wrapped, error) {
			author, err := Unwrap(wrapped, old)
			if err != nil {
				return wrapped, err
			}
			wrapping, err := d.wrap(author, next)
			if err != nil {
				return wrapped, err
			}
			return wrapping(), nil
		})
		if hasMore && errors.Is(err, errs.ErrPassphrase) {
			return d.guard.Disarm(disk, true) // The paper key needs no passphrase.
		}
		return writes, err
	})
	// A damaged store may yet give up its keys, and so may one with a third passphrase, from a change that was cut short.
	err := errors.Join(results...)
	if !hasMore && (isUseless(err) || errors.Is(err, errs.ErrPassphrase)) {
		err = d.folder.DropOld() // The present one has all that they had.
	}
	if err != nil {
		return fmt.Errorf("the old passphrase would still open the vault that this device has left: %w", err)
	}
	return nil
}
