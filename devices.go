package keystead

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/membership"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/store"
	"keystead.example/keystead/internal/words"
)

// shortID is the fewest digits of a device's ID that name it.
const shortID = 12

// findDevice resolves the start of an ID, or else a name. A name passes over removed devices.
func findDevice(c *core.Core, nameOrID string) (format.DeviceID, error) {
	return findDeviceAmong(c, nameOrID, func(m *membership.Member) bool { return m.Standing() != membership.Removed })
}

// findRemovable is findDevice, but a name may also be that of a device whose removal is unconfirmed.
func findRemovable(c *core.Core, nameOrID string) (format.DeviceID, error) {
	id, err := findDevice(c, nameOrID)
	if errors.Is(err, ErrNotFound) {
		return findDeviceAmong(c, nameOrID, c.AwaitsConfirming)
	}
	return id, err
}

func findDeviceAmong(c *core.Core, nameOrID string, byName func(*membership.Member) bool) (format.DeviceID, error) {
	matching := func(match func(*membership.Member) bool) []*membership.Member {
		return slices.DeleteFunc(c.Listed(), func(m *membership.Member) bool { return m.Paper || !match(m) })
	}
	found := matching(func(m *membership.Member) bool {
		return len(nameOrID) >= shortID && strings.HasPrefix(m.ID.String(), nameOrID)
	})
	if len(found) == 0 {
		found = matching(func(m *membership.Member) bool {
			return names.Same(m.Name, nameOrID) && byName(m)
		})
	}
	switch len(found) {
	case 0:
		return format.DeviceID{}, fmt.Errorf("device %q: %w", nameOrID, ErrNotFound)
	case 1:
		return found[0].ID, nil
	}
	ids := mapped(found, func(m *membership.Member) string { return m.ID.String() })
	return format.DeviceID{}, fmt.Errorf("%q names several devices; use an ID: %s", nameOrID, strings.Join(ids, ", "))
}

func (v *Vault) changeDevice(nameOrID string, change func(*core.Core, format.DeviceID) error) error {
	return v.do(func(c *core.Core) error {
		id, err := findDevice(c, nameOrID)
		if err != nil {
			return err
		}
		return change(c, id)
	})
}

// Removal says what removing a device would do.
type Removal struct {
	// ID names that device, whichever has its name later.
	ID   string `json:"id"`
	Name string `json:"name"`
	// Stays lists the other paired devices that it has paired, itself or through others. A removal leaves them paired.
	Stays []DeviceName `json:"stays"`
}

// DeviceName names a device.
type DeviceName struct {
	ID   string `json:"id"`
	Name string `json:"name"`
}

// PlanRemoval finds the device that RemoveDevice would remove, or with overrule, OverruleDevice. It changes nothing.
// By its ID, it also tells what stays paired after a device's removal.
func (v *Vault) PlanRemoval(nameOrID string, overrule bool) (plan Removal, err error) {
	err = v.view(func(c *core.Core) error {
		id, err := findRemovable(c, nameOrID)
		if overrule {
			id, err = findDeviceAmong(c, nameOrID, func(*membership.Member) bool { return true })
		}
		if err != nil {
			return err
		}
		listed := c.Listed()
		target := listed[slices.IndexFunc(listed, func(m *membership.Member) bool { return m.ID == id })]
		plan = Removal{ID: id.String(), Name: target.Name, Stays: []DeviceName{}}
		for _, m := range c.Roster().PairedThrough(target) {
			if m.ID != c.ID() {
				plan.Stays = append(plan.Stays, DeviceName{m.ID.String(), m.Name})
			}
		}
		return nil
	})
	return plan, err
}

// RemoveDevice removes another device for good, and moves the vault to a new content
// key and new addresses. Status shows the removal as pending until every peer has it.
// The devices that it is known to have paired stay paired: see PlanRemoval.
//
// Of its edits, only those apply that are stored here now. Do not sync first, which would let in what a thief has
// left waiting. Sync afterwards, and show the owner what is Held and who is Suspended.
func (v *Vault) RemoveDevice(nameOrID string) error {
	return v.do(func(c *core.Core) error {
		id, err := findRemovable(c, nameOrID)
		if err != nil {
			return err
		}
		return c.Remove(id)
	})
}

// OverruleDevice has the paper key remove a device, which may be removed already. Removals that the device
// signed after it was first removed, or signs from now on, are void, as are those of the devices that it paired
// since. It returns the names of the devices that are paired again, and works on such a device too.
func (v *Vault) OverruleDevice(nameOrID, paperKey string) (back []string, err error) {
	paper, err := paperDevice(paperKey)
	if err != nil {
		return nil, err
	}
	err = v.do(func(c *core.Core) error {
		id, err := findDeviceAmong(c, nameOrID, func(*membership.Member) bool { return true })
		if err != nil {
			return err
		}
		members, err := c.Overrule(paper, id)
		back = mapped(members, func(m *membership.Member) string { return m.Name })
		return err
	})
	if errors.Is(err, replica.ErrPaperKey) {
		err = kindError{err, ErrPassphrase}
	}
	return back, err
}

func paperDevice(paperKey string) (*crypt.Device, error) {
	secret, err := words.Decode(paperKey, len(crypt.Secret{}))
	if err != nil {
		return nil, kindError{fmt.Errorf("paper key: %w", err), ErrPassphrase}
	}
	return crypt.PaperDevice(crypt.Secret(secret)), nil
}

// ApproveDevice lifts the suspension of a device whose sponsor was removed, or that was paired after the backup
// from which the vault was recovered.
func (v *Vault) ApproveDevice(nameOrID string) error {
	return v.changeDevice(nameOrID, (*core.Core).Approve)
}

// Renew gives a restored or cloned device new keys under the same passphrase, and
// leaves it unlocked. An empty name keeps the old one. The old identity is removed
// unless keepOld, which is for a clone whose original is still in use. Otherwise call PlanRenewal
// first: any edit of the old identity's that is not stored here will be held.
func (v *Vault) Renew(name string, passphrase []byte, keepOld bool) error {
	author, still, err := v.unwrap(passphrase)
	if err != nil {
		return err
	}
	if name == "" {
		_ = v.view(func(c *core.Core) error { name = v.deviceName(c.ID()); return nil })
	}
	d, wrapped, err := v.newDevice(name, passphrase)
	if err != nil {
		return err
	}
	return v.view(func(c *core.Core) error {
		if err := still(c); err != nil {
			return err
		}
		if v.unlockAs(author); v.core != c {
			return v.fault
		}
		old := c.ID()
		c.WatchRecords()
		err := c.Renew(d, wrapped, keepOld)
		flushErr := v.flush()
		if flushErr != nil && !v.closed && v.core.ID() == old { // The old keys went with the core that was dropped.
			v.unlockAs(author)
		}
		return cmp.Or(flushErr, err)
	})
}

// Recovery says how to take a vault back with its paper key.
type Recovery struct {
	PaperKey   string
	Name       string
	Passphrase []byte
	// KeepOthers leaves the other devices paired, as after a forgotten passphrase.
	// By default all of them are removed. One that a backup lacks is Suspended when it turns up,
	// unless a paired device knows it: it may have been removed since.
	KeepOthers bool
	// TrustClock goes on although the clock is over five minutes behind the date of the backup or the folder.
	// Of two recoveries that have not seen each other the later time wins, so by default that is an ErrClock,
	// unless KeepOthers. Set it if the owner says that the clock is right: see journal/bugs/W5-slow-clock-voids-the-later-recovery.md.
	TrustClock bool
	// Signer, if set, is the ID of the device that must have signed the backup, as for BackupOrigin.CheckSigner.
	// Set it if the owner has noted that ID: a thief can imitate all else that a backup says of its origin.
	Signer string
	// CheckBackup, if set, is told where a backup came from before anything is made of it. An error ends the recovery.
	CheckBackup func(BackupOrigin) error
}

// Recover takes a vault back with its paper key, as a new device, unlocked and offline.
// With no backup it uses the copy in o.Dir and needs no passphrase of that copy. With
// one, o.Dir must hold no vault. A wrong paper key is an ErrPassphrase.
func Recover(ctx context.Context, o Options, r Recovery, backup io.Reader) (*Vault, error) {
	return start(ctx, o, backup != nil, func(v *Vault) error {
		if backup != nil && v.folder.HasVault() {
			return errVaultExists
		}
		if r.Signer != "" && backup == nil {
			return fmt.Errorf("a signer without a backup: %w", ErrInvalid)
		}
		paper, err := paperDevice(r.PaperKey)
		if err != nil {
			return err
		}
		d, wrapped, err := v.newDevice(r.Name, r.Passphrase)
		if err != nil {
			return err
		}
		recoverFrom := func(c *core.Core, signed time.Time) error {
			if err := c.CheckClock(signed); err != nil && !r.KeepOthers && !r.TrustClock {
				return err
			}
			return c.Recover(paper, d, wrapped, r.KeepOthers)
		}
		if backup == nil {
			v.guard.Optional = true // The paper key must work after the keystore is lost.
			recovery := func(c *core.Core) error { return recoverFrom(c, time.Time{}) }
			v.mu.Lock()
			if err = v.load(); err == nil {
				err = v.takeBackEarlier(recovery)
			}
			v.mu.Unlock()
			if err == nil {
				err = v.do(recovery)
			}
			if errors.Is(err, replica.ErrPaperKey) {
				return kindError{err, ErrPassphrase}
			}
			return err
		}
		return v.install(func(disk *store.Store) (*core.Core, error) {
			if err := readBackup(backup, paper.Author, disk.Commit); err != nil {
				return nil, err
			}
			c, err := core.OpenBackup(v.config(disk))
			if err != nil {
				return nil, err
			}
			origin, err := originOf(c)
			if err == nil && r.Signer != "" {
				err = origin.CheckSigner(r.Signer)
			}
			if err == nil && r.CheckBackup != nil {
				err = r.CheckBackup(origin)
			}
			if err != nil {
				return nil, err
			}
			return c, recoverFrom(c, origin.Time)
		}, nil)
	})
}
