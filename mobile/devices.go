package mobile

import (
	"strings"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// JoinListener hears how a Join goes. The owner compares check with the inviting device's. missing counts
// what is still to come. brought is JSON: what the folder handed over if it had been in the vault, or null.
type JoinListener interface {
	OnProgress(check string, missing int32, brought string)
}

// Join pairs a new device with the one that showed the code, and returns once it holds the whole vault,
// unlocked and connected. servers is nil unless the code names none. listener may be nil.
func Join(task *Task, o *Options, name string, passphrase, servers []byte, code string, listener JoinListener) (*Vault, error) {
	setup := keystead.Setup{Name: name, Passphrase: passphrase, Servers: servers}
	if o != nil {
		setup.DropRemovals, setup.Follow, setup.LeaveUnread = o.DropRemovals, o.Follow, o.LeaveUnread
	}
	return opened(keystead.Join(task.context(), o.convert(), setup, code, func(p keystead.JoinProgress) {
		if brought, err := asJSON(p.Brought, nil); listener != nil && err == nil {
			listener.OnProgress(p.Check, int32(p.Missing), brought)
		}
	}))
}

// Invitation is an open offer to pair one device.
type Invitation struct{ invitation *keystead.Invitation }

// Invite opens an invitation.
func (v *Vault) Invite() (*Invitation, error) {
	i, err := v.vault.Invite()
	if err != nil {
		return nil, coded(err)
	}
	return &Invitation{i}, nil
}

// Code returns the text to show as a QR code. It names the servers at which the two devices meet.
func (i *Invitation) Code() string { return i.invitation.Code }

// Words returns the start of the code, which is enough on one local network.
func (i *Invitation) Words() string { return i.invitation.Words }

// Confirmer asks the owner whether the new device shows the same check words. returning says that its
// folder has been in the vault before, and will hand over edits.
type Confirmer interface {
	Confirm(name, check string, returning bool) bool
}

// Await is the library's Wait, a name that Java's objects have already. It returns the newcomer, as JSON.
func (i *Invitation) Await(task *Task, confirmer Confirmer) (string, error) {
	return asJSON(i.invitation.Wait(task.context(), func(n keystead.Newcomer) bool {
		return confirmer != nil && confirmer.Confirm(n.Name, n.Check, n.Returning)
	}))
}

// Close withdraws the code.
func (i *Invitation) Close() { i.invitation.Close() }

// PlanRemoval returns, as JSON, the device that a removal would remove, and those that it has paired.
func (v *Vault) PlanRemoval(nameOrID string, overrule bool) (string, error) {
	return show(v, ops.PlanRemoval, ops.Planning{Device: nameOrID, Overrule: overrule})
}

// RemoveDevice removes another device for good.
func (v *Vault) RemoveDevice(nameOrID string) error { return coded(v.vault.RemoveDevice(nameOrID)) }

// RemoveDevices removes several, one on each line: all of them or none.
func (v *Vault) RemoveDevices(namesOrIDs string) error {
	return coded(v.vault.RemoveDevices(lines(namesOrIDs)))
}

// RemoveDevicesKeeping is RemoveDevices, but spares the hosted browsers in keep, one on each line.
func (v *Vault) RemoveDevicesKeeping(namesOrIDs, keep string) error {
	return coded(v.vault.RemoveDevicesKeeping(lines(namesOrIDs), lines(keep)))
}

// RecentChanges returns, as JSON, what some devices, one to a line, have changed since a time in Unix milliseconds, or if that is 0, lately.
func (v *Vault) RecentChanges(namesOrIDs string, sinceMillis int64) (string, error) {
	in := ops.Reviewing{Devices: lines(namesOrIDs)}
	if sinceMillis != 0 {
		in.Since = time.UnixMilli(sinceMillis)
	}
	return show(v, ops.RecentChanges, in)
}

// PlanOverruling is PlanRemoval for OverruleDeviceKeeping. Show the owner its roll.
func (v *Vault) PlanOverruling(nameOrID, keep string) (string, error) {
	return show(v, ops.PlanRemoval, ops.Planning{Device: nameOrID, Overrule: true, Keep: lines(keep)})
}

// OverruleDevice is OverruleDeviceKeeping with no keep: the other paired devices stay.
func (v *Vault) OverruleDevice(nameOrID, paperKey string) (string, error) {
	return v.OverruleDeviceKeeping(nameOrID, paperKey, "")
}

// OverruleDeviceKeeping has the paper key remove a device and list the members: this one, and those in keep, one to a line.
// It returns a JSON array of the devices that are paired again.
func (v *Vault) OverruleDeviceKeeping(nameOrID, paperKey, keep string) (string, error) {
	return show(v, ops.OverruleDevice, ops.Overruling{Device: nameOrID, PaperKey: paperKey, Keep: lines(keep)})
}

func lines(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return r == '\n' || r == '\r' })
}

// ConfirmRemoval takes the owner's word that one of the status's unconfirmed removals was his doing.
func (v *Vault) ConfirmRemoval(id string) error { return coded(v.vault.ConfirmRemoval(id)) }

// ApproveDevice lifts the suspension of a device whose sponsor was removed, or ends the doubt "unvouched" about one that is paired.
func (v *Vault) ApproveDevice(nameOrID string) error { return coded(v.vault.ApproveDevice(nameOrID)) }

// Renew gives new keys to a clone, or to a device whose keys may be in other hands. A mere restore needs none.
func (v *Vault) Renew(name string, passphrase []byte, keepOld bool) error {
	return coded(v.vault.Renew(name, passphrase, keepOld))
}

// RenewAnyway is a Renew that removes the old identity, even on a restored device that no other has refilled.
// Tell the owner first that what the old identity signed since the copy will be held.
func (v *Vault) RenewAnyway(name string, passphrase []byte) error {
	return coded(v.vault.RenewAnyway(name, passphrase))
}

// RenameDevice gives a paired device another name.
func (v *Vault) RenameDevice(nameOrID, name string) error {
	return coded(v.vault.RenameDevice(nameOrID, name))
}

// Retire hands this device's part over, leaves the vault and erases the folder. It returns, as JSON, the device that has taken over.
func (v *Vault) Retire(task *Task) (string, error) { return asJSON(v.vault.Retire(task.context())) }

// CancelRetiring takes back the request of a Retire that has not been answered.
func (v *Vault) CancelRetiring() error { return coded(v.vault.CancelRetiring()) }

// ConfirmRetirement takes the owner's word that he retired a device himself.
func (v *Vault) ConfirmRetirement(nameOrID string) error {
	return coded(v.vault.ConfirmRetirement(nameOrID))
}
