package keystead

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/device/naming"
	"keystead.example/keystead/internal/device/rounds"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/replica"
)

// Retirement says how far a device has got in leaving at its own request.
type Retirement string

// The stages. A device that is paired and has not asked, or was removed for another reason, has none.
const (
	// RetirementAsked: it is still paired. An unlocked device removes it unasked, once it has all that this one holds.
	RetirementAsked Retirement = "asked"
	// RetirementUnconfirmed: it is removed, and counts as lost, since a thief could have asked. See ConfirmRetirement.
	RetirementUnconfirmed Retirement = "unconfirmed"
	// RetirementConfirmed: the owner has said that he retired it.
	RetirementConfirmed Retirement = "confirmed"
)

var errLeaverUnread = errs.Also(errors.New("this device has read too few mailboxes, which may have edits that the other left there"), errs.ErrUnreached)

// Retire hands this device's part over, asks to be removed, waits for another device to sign that, and erases the folder.
// It returns the device that has taken over, and the vault is then closed. Ask the owner first. It needs the vault unlocked.
//
// The other device must be unlocked, reach the mailboxes, and be no browser. If it has not answered when ctx ends, the error is ErrRetiring: the request
// stands, and saves are refused until CancelRetiring. It is safe to interrupt at any point, and to call again. If a crash
// comes while the folder is being erased, the next Open finishes that, and fails with ErrNoVault.
//
// It refuses with ErrLocalOnly, ErrDoubt or ErrSolePurges, and with ErrUnreached if it has read too few mailboxes. It does not overwrite the disk.
func (v *Vault) Retire(ctx context.Context) (DeviceName, error) {
	heir, err := rounds.Retire(ctx, v.driver)
	if errors.Is(err, replica.ErrRetireInDoubt) {
		err = errs.Also(err, ErrDoubt)
	}
	if err != nil {
		return DeviceName{}, err
	}
	return DeviceName(naming.Of(heir)), nil
}

// CancelRetiring takes back the request of a Retire that has not been answered. A Retire that is waiting then fails. An answer that is on its way still removes the device.
func (v *Vault) CancelRetiring() error {
	return v.driver.Do(func(c *core.Core) error { return c.Replica.CancelRetiring() })
}

// ConfirmRetirement takes the owner's word that he retired a device himself, so that nothing counts as known to it. Ask him first, and
// default to no. It confirms the removal too, and works while locked. It holds on this device, and on those that this one pairs later.
// RemoveDevice takes it back, on all devices. For a device that is still paired, the error says why this one has not removed it:
// ErrUnreached if it has yet to read the mailboxes, as a Sync does while it is unlocked.
func (v *Vault) ConfirmRetirement(nameOrID string) error {
	if err := v.driver.Do(func(*core.Core) error { return nil }); err != nil { // The step signs a removal that is due.
		return err
	}
	return v.driver.Do(func(c *core.Core) error {
		id, err := naming.FindAmong(c, nameOrID, func(m *membership.Member) bool { return v.retirementOf(m) != "" })
		if err != nil {
			return err
		}
		m := c.Replica.Strangers.Find(id)
		if m.Paired() {
			return cmp.Or(c.Replica.CannotTakeOver(m), errLeaverUnread)
		}
		return c.Replica.Eraser.ConfirmRetirement(m)
	})
}

// retirementOf must be called under the lock.
func (v *Vault) retirementOf(m *membership.Member) Retirement {
	switch r := v.driver.Replica(); {
	case m.Paired() && r.Roster().Request(m) != nil:
		return RetirementAsked
	case r.Eraser.IsRetired(m):
		return RetirementConfirmed
	case r.Roster().Retirement(m) != nil:
		return RetirementUnconfirmed
	}
	return ""
}

// withoutRetired leaves the removed devices that may be in other hands. It must be called under the lock.
func (v *Vault) withoutRetired(readers []transfer.Reader) []transfer.Reader {
	r := v.driver.Replica()
	return slices.DeleteFunc(readers, func(reader transfer.Reader) bool { return r.Eraser.IsRetired(r.Roster().Get(reader.ID)) })
}
