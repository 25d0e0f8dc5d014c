package replica

import (
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/agreement"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/txn"
)

// Package agreement decides what may be erased. This file gives it the facts and stores its ledger, and sees to it that
// no later cut reaches under a checkpoint that was agreed.

var confirmedKey = []byte("confirmed removals")

// ledger reads the confirmed removals when they are first needed.
func (r *Replica) ledger() *agreement.Ledger {
	if r.confirmed != nil {
		return r.confirmed
	}
	var entries []format.Hash
	if data := r.tx.Optional(confirmedKey); data == nil {
		entries = agreement.Welcomed(r.trust.MembershipFacts())
	} else if format.DecodeStored(data, &entries) != nil {
		r.tx.Fail(kv.ErrDamaged)
	}
	r.confirmed = new(agreement.Ledger)
	r.confirmed.Confirm(entries...)
	return r.confirmed
}

// confirm enters some removals in the ledger, and stores it.
func (r *Replica) confirm(removals ...format.Hash) {
	r.ledger().Confirm(removals...)
	r.tx.Put(kv.Meta, confirmedKey, format.Encode(append([]format.Hash{}, r.ledger().Entries()...)))
}

// confirmIntroduced follows a short welcome, which names the devices that were paired and leaves out the removals.
func (r *Replica) confirmIntroduced(heeded []*membership.Member) {
	wasIn := func(m *membership.Member) bool {
		return slices.ContainsFunc(heeded, func(h *membership.Member) bool { return h.ID == m.ID })
	}
	var removals []format.Hash
	for _, u := range r.ledger().Unconfirmed(r.trust.MembershipFacts()) {
		if !slices.ContainsFunc(u.Out, wasIn) {
			removals = append(removals, u.Act.Hash)
		}
	}
	r.confirm(removals...)
}

// Unconfirmed returns the removals that the owner has to confirm here before this device erases anything.
func (r *Replica) Unconfirmed() []agreement.Removal {
	if r.state.Joining != nil || !r.trust.Self().Paired() {
		return nil
	}
	return r.ledger().Unconfirmed(r.trust.MembershipFacts())
}

// ConfirmRemoval notes that the owner vouches for a removal. That is never sent, and needs no key.
func (r *Replica) ConfirmRemoval(removal format.Hash) error {
	if a := r.trust.Get(removal); a == nil || a.Kind != format.Remove {
		return fmt.Errorf("removal: %w", ErrNotFound)
	}
	r.confirm(removal)
	r.tx.Mark(txn.Upkeep | txn.Status)
	return r.tx.Err()
}

// AwaitsConfirming reports whether a device is removed, but by no removal that is confirmed here. The owner may then
// remove it himself.
func (r *Replica) AwaitsConfirming(m *membership.Member) bool {
	return m.Standing() == membership.Removed && slices.ContainsFunc(r.Unconfirmed(), func(u agreement.Removal) bool { return slices.Contains(u.Out, m) })
}

// ErasingWait says which devices and removals hold up erasing.
func (r *Replica) ErasingWait() agreement.Wait {
	r.review()
	waiting := append(r.checkpoints.AgreementOn(r.erasedWithoutAgreement()), r.toErase()...)
	if r.state.Purge != 0 && r.trust.Self().Paired() {
		// No peer can have agreed to the checkpoint that is about to be written.
		due := agreement.Checkpoint{Stored: r.local.Wall}
		for _, p := range r.peers.All() {
			due.Silent = append(due.Silent, p.ID)
		}
		waiting = append(waiting, due)
	}
	return agreement.Decide(waiting, r.Unconfirmed()).Wait
}

// agreedNow returns the checkpoints that this device may erase to, and has not yet.
func (r *Replica) agreedNow() []format.Hash {
	if waiting := r.toErase(); waiting != nil {
		return agreement.Decide(waiting, r.Unconfirmed()).Agreed
	}
	return nil
}

// toErase returns the facts about the usable checkpoints that this device has not erased to. Beside an absent
// device there may be hundreds.
func (r *Replica) toErase() (waiting []agreement.Checkpoint) {
	if r.state.Joining != nil || !r.trust.Self().Paired() || !r.checkpoints.AnyUnerased() {
		return nil
	}
	unerased := slices.DeleteFunc(slices.Clone(r.checkpoints.Usable()), func(k *checkpoint.Checkpoint) bool { return k.Erased })
	for i, facts := range r.checkpoints.AgreementOn(unerased) {
		k := unerased[i]
		lacksOld := r.checkpoints.MayLackOldValues(k)
		if lacksOld && !slices.Contains(r.checkpoints.Active(), k) {
			continue // It goes with the one that supersedes it.
		}
		if r.state.Unreserved != nil || lacksOld {
			facts.Silent = append(facts.Silent, r.local.ID)
		}
		waiting = append(waiting, facts)
	}
	return waiting
}
