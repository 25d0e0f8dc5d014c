package keystead

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/members/membership"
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
		return findDeviceAmong(c, nameOrID, c.Replica.Eraser.AwaitsConfirming)
	}
	return id, err
}

func findDeviceAmong(c *core.Core, nameOrID string, byName func(*membership.Member) bool) (format.DeviceID, error) {
	matching := func(match func(*membership.Member) bool) []*membership.Member {
		return slices.DeleteFunc(c.Replica.Strangers.Listed(), func(m *membership.Member) bool { return m.Paper || !match(m) })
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

// Removal says what removing a device would do.
type Removal struct {
	// ID names that device, whichever has its name later.
	ID   string `json:"id"`
	Name string `json:"name"`
	// Stays lists the other paired devices that it has paired, itself or through others. A removal leaves them paired.
	Stays []DeviceName `json:"stays"`
	// Roll is what the paper key would sign, and nil for a plain removal.
	Roll *Roll `json:"roll,omitempty"`
	// Refusal says why RemoveDevice would refuse the device, which is this one or is removed already.
	Refusal string `json:"refusal,omitempty"`
}

// DeviceName names a device.
type DeviceName struct {
	ID   string `json:"id"`
	Name string `json:"name"`
}

// PlanRemoval finds the device that RemoveDevice would remove, or with overrule, OverruleDevice with keep. It changes nothing.
// By its ID, it also tells what stays paired after a device's removal.
func (v *Vault) PlanRemoval(nameOrID string, overrule bool, keep ...string) (plan Removal, err error) {
	err = v.view(func(c *core.Core) error {
		id, err := findRemovable(c, nameOrID)
		if overrule {
			id, err = findAny(c, nameOrID)
		}
		if err != nil {
			return err
		}
		listed := c.Replica.Strangers.Listed()
		target := listed[slices.IndexFunc(listed, func(m *membership.Member) bool { return m.ID == id })]
		plan = Removal{ID: id.String(), Name: target.Name, Stays: []DeviceName{}}
		for _, m := range c.Replica.Roster().PairedThrough(target) {
			if m.ID != c.Replica.ID() {
				plan.Stays = append(plan.Stays, DeviceName{m.ID.String(), m.Name})
			}
		}
		if overrule {
			plan.Roll, err = planOverruling(c, id, keep)
		} else if refusal := c.Replica.Removable(target); refusal != nil {
			plan.Refusal = refusal.Error()
		}
		if plan.Roll != nil {
			plan.Stays = slices.DeleteFunc(plan.Stays, func(d DeviceName) bool { return slices.Contains(plan.Roll.Removed, d) })
		}
		return err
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

// ApproveDevice lifts the suspension of a device whose sponsor was removed, or that was paired without
// the knowledge of a device on which the paper key was used.
func (v *Vault) ApproveDevice(nameOrID string) error {
	return v.do(func(c *core.Core) error {
		// New keys that wait have the name of their earlier ones, which are paired until the approval.
		id, err := findDeviceAmong(c, nameOrID, func(m *membership.Member) bool { return m.Standing() == membership.Suspended })
		if errors.Is(err, ErrNotFound) {
			id, err = findDevice(c, nameOrID)
		}
		if err != nil {
			return err
		}
		return c.Replica.Approve(id)
	})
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
		_ = v.view(func(c *core.Core) error { name = v.deviceName(c.Replica.ID()); return nil })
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
		old := c.Replica.ID()
		c.Replica.Current.WatchRecords()
		err := c.Replica.Renew(d, wrapped, keepOld)
		flushErr := v.flush()
		if flushErr != nil && !v.closed && v.core.Replica.ID() == old { // The old keys went with the core that was dropped.
			v.unlockAs(author)
		}
		return cmp.Or(flushErr, err)
	})
}
