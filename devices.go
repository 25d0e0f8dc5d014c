package keystead

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"

	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/device/naming"
	"keystead.example/keystead/internal/device/rounds"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/removal"
)

// DeviceName names a device.
type DeviceName struct {
	ID   string `json:"id"`
	Name string `json:"name"`
}

func deviceNames(all []naming.Device) []DeviceName {
	return lists.Map(all, func(d naming.Device) DeviceName { return DeviceName(d) })
}

// deviceName must be called under the lock.
func (v *Vault) deviceName(id format.DeviceID) string {
	return naming.NameOrID(v.driver.Core(), id)
}

// Removal says what removing a device would do.
type Removal struct {
	// ID names that device, whichever has its name later.
	ID   string `json:"id"`
	Name string `json:"name"`
	// Stays lists the other paired devices that it has paired, itself or through others. A removal leaves them paired.
	Stays []DeviceName `json:"stays"`
	// Hosted lists the browsers that may get their code from it. They are removed with it, unless they are kept by name.
	Hosted []DeviceName `json:"hosted,omitempty"`
	// HostUnknown lists those of them that name a host which has since been removed or paired again, and so could be any computer.
	HostUnknown []DeviceName `json:"host_unknown,omitempty"`
	// HostsThis says that this device is such a browser. It should not be unlocked again, and another device should remove it.
	HostsThis bool `json:"hosts_this,omitempty"`
	// Roll is what the paper key would sign, and nil for a plain removal.
	Roll *Roll `json:"roll,omitempty"`
	// Refusal says why RemoveDevice would refuse the device, which is this one or is removed already.
	Refusal string `json:"refusal,omitempty"`
}

// PlanRemoval finds the device that RemoveDevice would remove, or with overrule, OverruleDevice with keep. It changes nothing.
// By its ID, it also tells what stays paired after a device's removal.
func (v *Vault) PlanRemoval(nameOrID string, overrule bool, keep ...string) (plan Removal, err error) {
	err = v.driver.View(func(c *core.Core) error {
		id, err := naming.FindRemovable(c, nameOrID)
		if overrule {
			id, err = naming.FindAny(c, nameOrID)
		}
		if err != nil {
			return err
		}
		listed := c.Replica.Strangers.Listed()
		target := listed[slices.IndexFunc(listed, func(m *membership.Member) bool { return m.ID == id })]
		plan = Removal{ID: id.String(), Name: target.Name, Stays: []DeviceName{}}
		for _, m := range c.Replica.Roster().HostedBy(target) {
			if m.ID == c.Replica.ID() {
				plan.HostsThis = true
				continue
			}
			plan.Hosted = append(plan.Hosted, DeviceName{m.ID.String(), m.Name})
			if c.Replica.Roster().HostUnknown(m) {
				plan.HostUnknown = append(plan.HostUnknown, DeviceName{m.ID.String(), m.Name})
			}
		}
		for _, m := range c.Replica.Roster().PairedThrough(target, naming.Suspected(c, target)) {
			if m.ID != c.Replica.ID() && !slices.Contains(plan.Hosted, DeviceName{m.ID.String(), m.Name}) {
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
// The browsers that it may host are removed with it. The other devices that it is known to have paired stay paired, and may be a thief's. Ask the owner about each
// that PlanRemoval lists, and pass those that are not his to RemoveDevices with it. Each of the others is a DoubtUnvouched until ApproveDevice.
//
// Of its edits, only those apply that are stored here now. Do not sync first, which would let in what a thief has
// left waiting. Sync afterwards, which holds that, and show the owner its RecentChanges, what is Held and who is Suspended.
func (v *Vault) RemoveDevice(nameOrID string) error { return v.RemoveDevices([]string{nameOrID}) }

// RemoveDevices is RemoveDevice for several, in one write: all are removed or none is, and nothing arrives in between.
func (v *Vault) RemoveDevices(namesOrIDs []string) error {
	return v.RemoveDevicesKeeping(namesOrIDs, nil)
}

// RemoveDevicesKeeping is RemoveDevices, but spares those of Removal.Hosted that the owner names.
func (v *Vault) RemoveDevicesKeeping(namesOrIDs, keep []string) error {
	return v.driver.Do(func(c *core.Core) error {
		kept, err := naming.FindAll(c, keep)
		if err != nil {
			return err
		}
		var ids []format.DeviceID
		for _, name := range namesOrIDs {
			id, err := naming.FindRemovable(c, name)
			if err != nil {
				return err
			}
			if !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
		if ids == nil {
			return errs.Also(errors.New("no device is named"), ErrInvalid)
		}
		if slices.ContainsFunc(kept, func(id format.DeviceID) bool { return slices.Contains(ids, id) }) {
			return errs.Also(errors.New("a device cannot be both removed and kept"), ErrInvalid)
		}
		for _, host := range slices.Clone(ids) {
			for _, m := range c.Replica.Roster().HostedBy(c.Replica.Roster().Get(host)) {
				if m.ID != c.Replica.ID() && !slices.Contains(ids, m.ID) && !slices.Contains(kept, m.ID) {
					ids = append(ids, m.ID)
				}
			}
		}
		if err := c.Remove(ids...); err != nil {
			return err
		}
		noteDisowned(c, ids...)
		c.Replica.Strangers.Vouch(kept...)
		return nil
	})
}

// noteDisowned follows the owner's removal of some devices. That answers the notices of their pairing, and casts doubt on those that they paired.
func noteDisowned(c *core.Core, ids ...format.DeviceID) {
	c.Replica.Findings.AnswerAbout(ids...)
	suspected := map[format.DeviceID]bool{}
	for _, id := range ids {
		maps.Copy(suspected, naming.Suspected(c, c.Replica.Roster().Get(id)))
	}
	c.Replica.Strangers.DoubtPairedBy(slices.Collect(maps.Keys(suspected))...)
}

// ApproveDevice lifts the suspension of a device whose sponsor was removed, or that was paired without
// the knowledge of a device on which the paper key was used. For a paired device it ends a DoubtUnvouched, on this device alone.
func (v *Vault) ApproveDevice(nameOrID string) error {
	return v.driver.Do(func(c *core.Core) error {
		// New keys that wait have the name of their earlier ones, which are paired until the approval.
		id, err := naming.FindAmong(c, nameOrID, func(m *membership.Member) bool { return m.Standing() == membership.Suspended })
		if errors.Is(err, ErrNotFound) {
			id, err = naming.Find(c, nameOrID)
		}
		if err != nil {
			return err
		}
		if c.Replica.Strangers.Vouch(id) {
			return nil
		}
		err = c.Replica.Approve(id)
		c.Replica.Strangers.Vouch(id) // It may be paired only now.
		return err
	})
}

// RenameDevice gives a paired device, which may be this one, another name. The other devices announce that, and until
// the owner has acknowledged it there, they take neither name for it. To give a device the name that it has does as much here.
func (v *Vault) RenameDevice(nameOrID, name string) error {
	return v.driver.Do(func(c *core.Core) error {
		id, err := naming.Find(c, nameOrID)
		if err != nil {
			return err
		}
		return c.Replica.Rename(id, names.Normal(name))
	})
}

// ConfirmRemoval takes the owner's word that one of Status.Unconfirmed was his doing. Ask him first, and default to no.
// It holds for this device only, and works while locked. RemoveDevice on the removed device does as much.
func (v *Vault) ConfirmRemoval(id string) error {
	return v.driver.Do(func(c *core.Core) error {
		act, err := hex.DecodeString(id)
		if err != nil || len(act) != len(format.Hash{}) {
			return fmt.Errorf("removal %q: %w", id, ErrNotFound)
		}
		if err := c.Replica.Eraser.ConfirmRemoval(format.Hash(act)); err != nil {
			return err
		}
		for _, a := range c.Replica.Roster().Of(format.Remove) {
			if a.Hash == format.Hash(act) {
				c.Replica.Findings.AnswerRemoval(a)
			}
		}
		return nil
	})
}

// Roll is the list of members that the paper key is about to sign. Show it to the owner first: only he knows which
// devices are in his hands.
type Roll struct {
	// Self is the device that signs, which is always a member.
	Self DeviceName `json:"self"`
	// Members are the others that will be paired. Returning are those of them that are out now.
	Members   []DeviceName `json:"members"`
	Returning []DeviceName `json:"returning"`
	// Removed will be removed for good.
	Removed []DeviceName `json:"removed"`
	// Out stay out unless he names them: the suspended devices, and those whose remover will not be paired.
	Out []DeviceName `json:"out"`
}

func describeRoll(c *core.Core, self *format.Identity, plan removal.RollPlan) Roll {
	named := func(members []*membership.Member) []DeviceName {
		return append([]DeviceName{}, lists.Map(members, func(m *membership.Member) DeviceName { return DeviceName{m.ID.String(), m.Name} })...)
	}
	returning := slices.DeleteFunc(slices.Clone(plan.Stay), (*membership.Member).Paired)
	return Roll{
		Self:    DeviceName{self.ID().String(), self.Name},
		Members: named(plan.Stay), Returning: named(returning), Removed: named(plan.Leave), Out: named(naming.StayOut(c, plan)),
	}
}

// planOverruling returns what OverruleDevice would sign.
func planOverruling(c *core.Core, id format.DeviceID, keep []string) (*Roll, error) {
	ids, err := naming.FindAll(c, keep)
	if err != nil {
		return nil, err
	}
	plan, err := c.Replica.Removals.PlanOverruling(id, ids...)
	if err != nil {
		return nil, err
	}
	return new(describeRoll(c, c.Replica.Self().Identity, plan)), nil
}

// OverruleDevice has the paper key remove a device, which may be removed already, and sign the list of members. That is
// this device and those in keep, by name or ID, and all others are removed. With no keep, it is this device and those that are
// paired here, and those that it had paired are in doubt, as after RemoveDevice. No device that is off the list can then undo that. PlanRemoval shows the list first.
// It returns the names of the devices that are paired again, and works on such a device too.
func (v *Vault) OverruleDevice(nameOrID, paperKey string, keep ...string) (back []string, err error) {
	paper, err := paperDevice(paperKey)
	if err != nil {
		return nil, err
	}
	err = v.driver.Do(func(c *core.Core) error {
		ids, err := naming.FindAll(c, append([]string{nameOrID}, keep...))
		if err != nil {
			return err
		}
		members, err := c.Replica.Overrule(paper, ids[0], ids[1:]...)
		if err == nil {
			noteDisowned(c, ids[0])
			c.Replica.Strangers.Vouch(ids[1:]...)
		}
		back = lists.Map(members, func(m *membership.Member) string { return m.Name })
		return err
	})
	if errors.Is(err, erase.ErrPaperKey) {
		err = errs.Also(err, ErrPassphrase)
	}
	return back, err
}

// RenewalPlan says what a round has shown of the identity that Renew is about to remove.
type RenewalPlan struct {
	// Paired lists the devices of which the round brought word. Edits lists the changes and purges that it brought,
	// by those devices or under this device's keys, newest first. After a restore they are the owner's own. If a copy
	// of the folder is in other hands they may be a thief's, and a renewal leaves them in force.
	Paired []Device   `json:"paired"`
	Edits  []LogEntry `json:"edits"`
	// Shortfall is empty, or says why the device may lack some of its own past. What it lacks would be held, and a device
	// that it has paired and forgotten would be suspended. Ask the owner before renewing.
	Shortfall string `json:"shortfall"`
}

// PlanRenewal syncs, so that a Renew which removes the old identity covers what that did after this disk was copied
// or backed up. It needs the vault unlocked. A clone whose original stays in use should not call it: nothing
// is removed then, and a sync under the shared keys would only raise alarms.
func (v *Vault) PlanRenewal(ctx context.Context) (RenewalPlan, error) {
	devices, log, err := v.devicesAndLog()
	if err != nil {
		return RenewalPlan{}, err
	}
	var plan RenewalPlan
	if plan.Shortfall, err = rounds.FetchOwnPast(ctx, v.driver); err != nil {
		return RenewalPlan{}, err
	}
	known, seen := map[string]bool{}, map[Edit]bool{}
	for _, d := range devices {
		known[d.ID] = !d.Self
	}
	for _, e := range log {
		seen[e.Edit] = true
	}
	now, log, err := v.devicesAndLog()
	if err != nil {
		return RenewalPlan{}, err
	}
	plan.Paired = pairedSince(devices, now)
	plan.Edits = slices.DeleteFunc(log, func(e LogEntry) bool { return seen[e.Edit] || known[e.DeviceID] })
	slices.SortStableFunc(plan.Edits, func(a, b LogEntry) int { return b.Time.Compare(a.Time) })
	return plan, nil
}

func (v *Vault) devicesAndLog() ([]Device, []LogEntry, error) {
	log, err := v.Log(0)
	if err != nil {
		return nil, nil, err
	}
	purges, purgesErr := v.Purges()
	status, err := v.Status()
	return status.Devices, append(append([]LogEntry{}, log...), purges...), errors.Join(purgesErr, err)
}

// pairedSince returns those of some devices that are paired, and are not in an earlier list.
func pairedSince(before, now []Device) []Device {
	known := map[string]bool{}
	for _, d := range before {
		known[d.ID] = true
	}
	return slices.DeleteFunc(now, func(d Device) bool { return known[d.ID] || d.State != Paired })
}

// Renew is for a clone, or for keys in other hands. A mere restore needs only Sync and Acknowledge.
// It gives the device new keys under the same passphrase, and
// leaves it unlocked. An empty name keeps the old one. The old identity is removed
// unless keepOld, which is for a clone whose original is still in use. Otherwise call PlanRenewal
// first: any edit of the old identity's that is not stored here will be held. Without that, it is refused
// unless the device has synced since it was opened, or has no peer.
func (v *Vault) Renew(name string, passphrase []byte, keepOld bool) error {
	return v.driver.Renew(name, passphrase, keepOld, false)
}

// RenewAnyway is a Renew that removes the old identity, even on a device that has not synced, or is restored.
// It ends DoubtRestored. Tell the owner first that what the old identity signed since the copy will be held.
func (v *Vault) RenewAnyway(name string, passphrase []byte) error {
	return v.driver.Renew(name, passphrase, false, true)
}
