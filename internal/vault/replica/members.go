package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
)

// ErrNameTaken refuses a device whose name a paired one has.
var ErrNameTaken = errors.New("a paired device has that name already")

var errRemovesItself = errors.New("a device cannot remove itself: do it from another one")

// CanAdmit says why a device with this name could not be admitted now.
func (r *Replica) CanAdmit(name string) error {
	if err := r.writable(); err != nil {
		return err
	}
	if len(r.peers)+1 >= format.MaxPaired {
		return fmt.Errorf("a vault has at most %d paired devices", format.MaxPaired)
	}
	if slices.ContainsFunc(r.roster.Members, func(m *membership.Member) bool { return m.Paired() && names.Same(m.Name, name) }) {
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
	if r.roster.Get(device.ID()) != nil {
		return errors.New("that device has been a member before")
	}
	was = slices.DeleteFunc(slices.Clone(was), func(id format.DeviceID) bool {
		return r.roster.Get(id) != nil && r.roster.Get(id).Standing() == membership.Removed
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
	if err := errors.Join(op.Device.Validate(), r.welcomes(r.signers, w.id, op)); err != nil {
		return err
	}
	op.After = hashesOf(r.rollsInForce())
	_, err := r.write(w, format.Header{Kind: format.Admit, Op: op}, nil)
	return err
}

// Approve lifts a device's suspension, and applies what it wrote under the keys that it has since renewed.
// Of one that is Unapproved it stores the admission, which is enough only in a vault that has no roll.
func (r *Replica) Approve(id format.DeviceID) error {
	if err := r.writable(); err != nil {
		return err
	}
	if r.takeIn(id) && r.roster.Get(id).Paired() {
		return r.shareKeys(false)
	}
	if err := r.canApprove(id); err != nil {
		return err
	}
	for _, h := range r.approvalsOf(id) {
		if _, err := r.write(r.asSelf(), h, nil); err != nil {
			return err
		}
	}
	return r.shareKeys(false)
}

// approvalsOf returns an approval of a device, and one of the identity from which its renewals began, if that needs one.
// That admits those between, unless a roll has missed them. They all stay removed, so their edits apply as far as each renewal had seen them.
func (r *Replica) approvalsOf(id format.DeviceID) (approvals []format.Header) {
	targets := idsOf(r.roster.Unadmitted(r.roster.Get(id)))
	if r.roster.Rolls() == nil {
		targets = slices.Compact([]format.DeviceID{id, targets[len(targets)-1]})
	}
	for _, target := range targets {
		approvals = append(approvals, format.Header{Kind: format.Approve, Author: r.local.ID, Op: &format.Op{Target: &target, After: hashesOf(r.rollsInForce())}})
	}
	return approvals
}

// canApprove refuses an approval that would undo a removal, or vouch for more than the one device.
func (r *Replica) canApprove(id format.DeviceID) error {
	switch m := r.roster.Get(id); {
	case m == nil || m.Standing() != membership.Suspended:
		return errors.New("that device is not suspended")
	case r.roster.RenewsRemoved(m):
		return errors.New("that device is a removed one under new keys: pair it again with `keystead invite` and `keystead join`, which holds its edits")
	}
	acts := slices.Clone(r.roster.Acts)
	for _, h := range r.approvalsOf(id) {
		acts = append(acts, &format.Revision{Header: h})
	}
	with := r.rosterOf(acts)
	var others []string
	for _, m := range with.Members {
		if m.ID != id && m.Paired() && !r.roster.Get(m.ID).Paired() {
			others = append(others, fmt.Sprintf("%q", m.Name))
		}
	}
	if others != nil {
		return fmt.Errorf("that device has paired %s, which would be paired with it: approve or remove each first", strings.Join(others, ", "))
	}
	return nil
}

// Remove removes another device for good, and moves the vault to new keys and addresses. It may be one whose
// removal is unconfirmed here.
func (r *Replica) Remove(id format.DeviceID) error {
	if err := r.writable(); err != nil {
		return err
	}
	r.takeIn(id)
	if err := r.Removable(r.roster.Get(id)); err != nil {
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
		return fmt.Errorf("device: %w", findings.ErrNotFound)
	case m.ID == r.local.ID:
		return errRemovesItself
	case m.Standing() == membership.Removed && !r.AwaitsConfirming(m):
		return errors.New("that device has been removed already")
	}
	return nil
}

// signRemoval completes a removal with its mark, the proof of its cuts, and a new address, which supersedes all that are stored.
func (r *Replica) signRemoval(w writer, op *format.Op) error {
	op.After = hashesOf(r.roster.Heads(format.Remove, (*format.Revision).Whole))
	op.Exact = true
	if w.id != r.roster.Paper.ID { // The roll that follows proves its own.
		r.proveCuts(op, op.Cuts)
	}
	r.state.VisitedHome = 0
	secret := crypt.NewSecret(r.cfg.Rand)
	_, err := r.write(w, format.Header{Kind: format.Remove, Op: op}, secret[:])
	return err
}
