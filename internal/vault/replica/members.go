package replica

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/trust"
)

// ErrNameTaken refuses a device whose name a paired one has.
var ErrNameTaken = errors.New("a paired device has that name already")

var errRemovesItself = errors.New("a device cannot remove itself: do it from another one")

// CanAdmit says why a device with this name could not be admitted now.
func (r *Replica) CanAdmit(name string) error {
	if err := r.writable(); err != nil {
		return err
	}
	if len(r.peers.All())+1 >= format.MaxPaired {
		return fmt.Errorf("a vault has at most %d paired devices", format.MaxPaired)
	}
	if slices.ContainsFunc(r.trust.Roster().Members, func(m *membership.Member) bool { return m.Paired() && names.Same(m.Name, name) }) {
		return fmt.Errorf("%q: %w", name, ErrNameTaken)
	}
	return nil
}

// maxWas bounds the earlier identities that an admission names, since it has a size limit.
const maxWas = 8

// Admit adds a device and grants it the content keys. was lists the devices that its folder has been, the latest first.
func (r *Replica) Admit(device *format.Identity, consent *format.Consent, was ...format.DeviceID) error {
	if err := r.CanAdmit(device.Name); err != nil {
		return err
	}
	if r.trust.Roster().Get(device.ID()) != nil {
		return errors.New("that device has been a member before")
	}
	was = slices.DeleteFunc(slices.Clone(was), func(id format.DeviceID) bool {
		return r.trust.Roster().Get(id) != nil && r.trust.Roster().Get(id).Standing() == membership.Removed
	})
	if err := r.signAdmission(r.asSelf(), &format.Op{Device: device, Consent: consent, Was: was[:min(len(was), maxWas)]}); err != nil {
		return err
	}
	r.noteNewcomer(device.ID())
	return r.shareKeys(false)
}

// admit has w admit the device that this replica is about to become.
func (r *Replica) admit(w writer, op *format.Op) error {
	if w.id == r.local.ID {
		op.Renewal = max(r.counter, r.state.Lease, 1)
	}
	return r.signAdmission(w, op)
}

func (r *Replica) signAdmission(w writer, op *format.Op) error {
	if err := errors.Join(op.Device.Validate(), r.welcomes(r.trust.Signers(), w.id, op)); err != nil {
		return err
	}
	op.After = trust.HashesOf(r.trust.RollsInForce())
	_, err := r.write(w, format.Header{Kind: format.Admit, Op: op}, nil)
	return err
}

// Approve lifts a device's suspension, and applies what it wrote under the keys that it has since renewed.
// Of one that is Unapproved it stores the admission, which is enough only in a vault that has no roll.
func (r *Replica) Approve(id format.DeviceID) error {
	if err := r.writable(); err != nil {
		return err
	}
	if r.takeIn(id) && r.trust.Roster().Get(id).Paired() {
		return r.shareKeys(false)
	}
	if err := r.trust.CanApprove(id); err != nil {
		return err
	}
	for _, h := range r.trust.ApprovalsOf(id) {
		if _, err := r.write(r.asSelf(), h, nil); err != nil {
			return err
		}
	}
	return r.shareKeys(false)
}

// Remove removes another device for good, and moves the vault to new keys and addresses. It may be one whose
// removal is unconfirmed here.
func (r *Replica) Remove(id format.DeviceID) error {
	if err := r.writable(); err != nil {
		return err
	}
	r.takeIn(id)
	if err := r.Removable(r.trust.Roster().Get(id)); err != nil {
		return err
	}
	if err := r.remove(r.asSelf(), format.Op{}, id); err != nil {
		return err
	}
	return r.shareKeys(true)
}

// Removable says why Remove would refuse a device.
func (r *Replica) Removable(m *membership.Member) error {
	switch {
	case m == nil || m.Paper:
		return fmt.Errorf("device: %w", ErrNotFound)
	case m.ID == r.local.ID:
		return errRemovesItself
	case m.Standing() == membership.Removed && !r.AwaitsConfirming(m):
		return errors.New("that device has been removed already")
	}
	return nil
}

// signRemoval completes a removal with its mark, the proof of its cuts, and a new address, which supersedes all that are stored.
func (r *Replica) signRemoval(w writer, op *format.Op) error {
	op.After = trust.HashesOf(r.trust.Roster().Heads(format.Remove, (*format.Revision).Whole))
	op.Exact = true
	if w.id != r.trust.Roster().Paper.ID { // The roll that follows proves its own.
		r.proveCuts(op, op.Cuts)
	}
	r.state.VisitedHome = 0
	secret := crypt.NewSecret(r.cfg.Rand)
	_, err := r.write(w, format.Header{Kind: format.Remove, Op: op}, secret[:])
	return err
}
