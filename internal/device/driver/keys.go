package driver

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"sync"

	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/device/naming"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/replica"
)

func (d *Driver) wrap(author *crypt.Author, passphrase []byte) (wrapping func() crypt.Wrapped, err error) {
	cost := crypt.DefaultCost
	if d.hooks.CheapKDF {
		cost = crypt.CheapCost
	}
	if len(passphrase) == 0 {
		return nil, errs.Also(errors.New("the passphrase is empty"), records.ErrInvalid)
	}
	return sync.OnceValue(func() crypt.Wrapped { return author.Wrap(rand.Reader, passphrase, cost) }), nil
}

// NewDevice makes a device's keys, and wraps them under a passphrase.
func (d *Driver) NewDevice(name string, passphrase []byte) (*crypt.Device, crypt.Wrapped, error) {
	fresh, wrapping, err := d.StartDevice(name, passphrase)
	if err != nil {
		return nil, crypt.Wrapped{}, err
	}
	return fresh, wrapping(), nil
}

// StartDevice leaves the slow hashing of the passphrase to the first call of wrapping.
func (d *Driver) StartDevice(name string, passphrase []byte) (fresh *crypt.Device, wrapping func() crypt.Wrapped, err error) {
	if err := format.CheckName(name); err != nil {
		return nil, nil, errs.Also(err, records.ErrInvalid)
	}
	fresh = crypt.NewDevice(rand.Reader, name)
	fresh.Identity.Browser = d.options.Browser
	if err := fresh.Identity.Validate(); err != nil {
		return nil, nil, errs.Also(err, records.ErrInvalid)
	}
	wrapping, err = d.wrap(fresh.Author, passphrase)
	return fresh, wrapping, err
}

// unwrap checks a passphrase. The hashing runs outside the lock, so sync goes on.
// Whatever rests on the check must first call still, under the lock.
func (d *Driver) unwrap(passphrase []byte) (author *crypt.Author, still func(*core.Core) error, err error) {
	var wrapped crypt.Wrapped
	if err := d.View(func(c *core.Core) error { wrapped = c.Replica.Keys.WrappedAuthor(); return nil }); err != nil {
		return nil, nil, err
	}
	author, err = Unwrap(wrapped, passphrase)
	return author, func(c *core.Core) error {
		if c.Replica.Keys.WrappedAuthor().Salt != wrapped.Salt { // Each wrapping has its own.
			return errRewrapped
		}
		return nil
	}, err
}

// Unwrap opens wrapped keys, or fails with ErrPassphrase.
func Unwrap(wrapped crypt.Wrapped, passphrase []byte) (*crypt.Author, error) {
	author, err := wrapped.Unwrap(passphrase)
	if errors.Is(err, crypt.ErrOpen) {
		return nil, errs.ErrPassphrase
	}
	return author, err
}

var errRewrapped = errors.New("the device's passphrase or keys were replaced meanwhile, so nothing was done: try again")

// Unlock takes the keys out of their wrapping.
func (d *Driver) Unlock(passphrase []byte) error {
	author, still, err := d.unwrap(passphrase)
	if err != nil {
		return err
	}
	return d.View(func(c *core.Core) error {
		if err := still(c); err != nil {
			return err
		}
		d.unlockAs(author)
		return nil
	})
}

// Lock forgets the keys and records, and waits for any work that has plaintext.
func (d *Driver) Lock() {
	var working chan struct{}
	defer func() {
		if working != nil {
			<-working // It may have plaintext, and stops at its next turn.
		}
	}()
	_ = d.Do(func(c *core.Core) error {
		c.Scheduler.Settle()
		if _ = d.Flush(); d.closed {
			return errs.ErrClosed
		}
		d.merging.Wait()
		working = d.aside.ended
		d.core.Replica.Lock()
		return d.store.Trim()
	})
}

// ChangePassphrase wraps the keys anew, and leaves nothing in the folder that the old passphrase opens.
func (d *Driver) ChangePassphrase(old, next []byte) error {
	author, still, err := d.unwrap(old)
	if err != nil {
		return err
	}
	wrapping, err := d.wrap(author, next)
	if err != nil {
		return err
	}
	wrapped := wrapping()
	return d.Do(func(c *core.Core) error {
		if err := still(c); err != nil {
			return err
		}
		if err := d.endEarlierPassphrase(); err != nil {
			return err
		}
		if err := d.changeOldStoresPassphrase(old, next); err != nil {
			return err
		}
		c.Replica.Keys.Rewrap(wrapped)
		return nil
	})
}

// SetUnlockKey stores the author keys under a second secret, beside the passphrase.
func (d *Driver) SetUnlockKey(key crypt.Secret) error {
	return d.Do(func(c *core.Core) error {
		if c.Replica.Author() == nil {
			return replica.ErrLocked
		}
		c.Replica.Keys.SetUnlockKey(c.Replica.Author(), key)
		return nil
	})
}

// RemoveUnlockKey erases what SetUnlockKey stored.
func (d *Driver) RemoveUnlockKey() error {
	return d.Do(func(c *core.Core) error {
		c.Replica.Keys.RemoveUnlockKey()
		return errors.Join(d.disarmDamaged(), d.guardEarlier())
	})
}

var errUnlockKey = errs.Also(errors.New("that key does not unlock this device: use the passphrase"), errs.ErrPassphrase)

// UnlockWithKey is Unlock with the unlock key.
func (d *Driver) UnlockWithKey(key []byte) error {
	if len(key) != len(crypt.Secret{}) {
		return errUnlockKey
	}
	return d.View(func(c *core.Core) error {
		author, err := c.Replica.Keys.AuthorByKey(crypt.Secret(key))
		if author == nil {
			return cmp.Or(err, errUnlockKey)
		}
		d.unlockAs(author)
		return nil
	})
}

// unlockAs needs the lock.
func (d *Driver) unlockAs(author *crypt.Author) {
	if d.core.Replica.Author() == nil {
		d.core.Replica.Unlock(author)
		_ = d.Flush()
	}
}

var errUnplannedRenewal = errors.New("this device has not synced since it was opened, and may lack some of its own past: sync with another device first")

// NoteOwnPastSought says that a round has fetched what this device's keys had signed, or that the owner has been told why not.
func (d *Driver) NoteOwnPastSought() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.soughtOwnPast = true
}

// SetOwnServers is as in package replica. A Renew repeats the offer under the new keys.
func (d *Driver) SetOwnServers(list []byte) error {
	return d.Do(func(c *core.Core) error {
		err := c.Replica.SetOwnServers(list)
		if err == nil {
			d.offered = bytes.Clone(list)
		}
		return err
	})
}

// Renew gives the device new keys under the same passphrase. With anyway, a restored device need not have caught up.
func (d *Driver) Renew(name string, passphrase []byte, keepOld, anyway bool) error {
	author, still, err := d.unwrap(passphrase)
	if err != nil {
		return err
	}
	if name == "" {
		_ = d.View(func(c *core.Core) error { name = naming.NameOrID(c, c.Replica.ID()); return nil })
	}
	fresh, wrapped, err := d.NewDevice(name, passphrase)
	if err != nil {
		return err
	}
	return d.View(func(c *core.Core) error {
		if err := still(c); err != nil {
			return err
		}
		if d.unlockAs(author); d.core != c {
			return d.fault
		}
		if !keepOld && !anyway && !d.soughtOwnPast && !c.Replica.Rollback.IsAnswered() && c.Replica.Self().Paired() && !c.Replica.Joining() && !c.Replica.IsRestored() { // Those have their own errors.
			return errUnplannedRenewal
		}
		old := c.Replica.ID()
		c.Replica.Current.WatchRecords()
		renew := c.Replica.Renew
		if anyway {
			renew = c.Replica.RenewAnyway
		}
		err := renew(fresh, wrapped, keepOld)
		if err == nil && !keepOld && len(d.offered) > 0 {
			// A peer that heard of the new keys alone would leave what may be its only server. The history's
			// offer will not do, since a thief of the old keys may have made it. The renewal stands without one.
			_ = c.Replica.SetOwnServers(d.offered)
		}
		flushErr := d.Flush()
		d.soughtOwnPast = d.soughtOwnPast || err == nil && flushErr == nil // New keys have no past.
		if flushErr != nil && !d.closed && d.core.Replica.ID() == old {    // The old keys went with the core that was dropped.
			d.unlockAs(author)
		}
		return cmp.Or(flushErr, err)
	})
}
