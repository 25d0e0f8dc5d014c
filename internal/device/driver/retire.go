package driver

import (
	"cmp"
	"errors"

	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/replica"
)

// errKeepsOthers refuses to retire a folder with stores or files that have been set aside, of which no other device has a copy.
var errKeepsOthers = errs.Also(errors.New("this folder keeps an earlier or damaged vault, which may have values that no other device has"), replica.ErrSolePurges)

// ErrSlotsUnread puts off a request. A disk that is put back whole has no doubt, and its slots may have the only copy of an
// edit. Nobody reads those once it is removed and erased.
var ErrSlotsUnread = errs.Also(errors.New("this device has read too few mailboxes, which may have edits that it left there; "+
	"if they are gone for good, set a list of servers without them"), errs.ErrUnreached)

// ErrStays ends the wait for a request that has been taken back.
var ErrStays = errors.New("the request was taken back, so this device stays")

// AskToRetire signs this device's request to be removed. It must follow a round.
// If stood says that the caller has seen a request stand, and there is none now, the owner has taken it back.
func (d *Driver) AskToRetire(stood bool) error {
	return d.Do(func(c *core.Core) error {
		if stood && !c.Replica.Retiring() {
			return ErrStays
		}
		if err := d.checkNothingAside(); err != nil {
			return err
		}
		if !c.Replica.Retiring() && !c.HasReadSlots() {
			return cmp.Or(c.Replica.CannotRetire(), ErrSlotsUnread)
		}
		return c.Replica.AskToRetire()
	})
}

// checkNothingAside needs the lock.
func (d *Driver) checkNothingAside() error {
	kept := false
	d.folder.Expire(func(stamps []string) []string { kept = len(stamps) > 0; return nil })
	if kept || d.folder.OldDir() != "" {
		return errKeepsOthers
	}
	return nil
}

// EraseRetired closes the device and erases its folder, if it holds the proof that another has taken over. It returns that one.
// The lock is held from the proof to the end, so nothing arrives in between.
func (d *Driver) EraseRetired() (heir *membership.Member, err error) {
	erased := false
	err = d.View(func(c *core.Core) error {
		if heir, err = c.Replica.Heir(); err != nil {
			return err
		}
		if err := errors.Join(d.CurrentFault(), d.checkNothingAside(), d.store.Check()); err != nil {
			return err
		}
		erased, d.closedBy = true, storage.ErrErased
		err := d.store.Close()
		if d.store = nil; err == nil {
			err = d.folder.Erase()
		}
		if err != nil {
			d.closedBy = err
		}
		return errors.Join(err, d.closeFiles())
	})
	if erased {
		d.Abort()
	}
	return heir, err
}
