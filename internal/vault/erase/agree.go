package erase

import (
	"cmp"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/agreement"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// Package agreement decides what may be erased. This file gives it the facts and stores its ledger.

// ledger reads the confirmed removals when they are first needed.
func (er *Eraser) ledger() *agreement.Ledger {
	if er.confirmed != nil {
		return er.confirmed
	}
	var entries []format.Hash
	if data := er.tx.Optional(agreement.LedgerKey); data == nil {
		entries = agreement.Welcomed(er.trust.MembershipFacts())
	} else if format.DecodeStored(data, &entries) != nil {
		er.tx.Fail(kv.ErrDamaged)
	}
	er.confirmed = new(agreement.Ledger)
	er.confirmed.Confirm(entries...)
	return er.confirmed
}

// Confirm enters some removals in the ledger, and stores it.
func (er *Eraser) Confirm(removals ...format.Hash) {
	er.ledger().Confirm(removals...)
	er.tx.Put(kv.Meta, agreement.LedgerKey, format.Encode(append([]format.Hash{}, er.ledger().Entries()...)))
}

// ConfirmIntroduced follows a short welcome, which names the devices that were paired and leaves out the removals.
func (er *Eraser) ConfirmIntroduced(heeded []*membership.Member) {
	wasIn := func(m *membership.Member) bool {
		return slices.ContainsFunc(heeded, func(h *membership.Member) bool { return h.ID == m.ID })
	}
	var removals []format.Hash
	for _, u := range er.ledger().Unconfirmed(er.trust.MembershipFacts()) {
		if !slices.ContainsFunc(u.Out, wasIn) {
			removals = append(removals, u.Act.Hash)
		}
	}
	er.Confirm(removals...)
}

// Unconfirmed returns the removals that the owner has to confirm here before this device erases anything.
func (er *Eraser) Unconfirmed() []agreement.Removal {
	if er.local.Joining != nil || !er.trust.Self().Paired() {
		return nil
	}
	return er.ledger().Unconfirmed(er.trust.MembershipFacts())
}

// ConfirmRemoval notes that the owner vouches for a removal. That is never sent, and needs no key.
func (er *Eraser) ConfirmRemoval(removal format.Hash) error {
	if a := er.trust.Get(removal); a == nil || a.Kind != format.Remove {
		return fmt.Errorf("removal: %w", records.ErrNotFound)
	}
	er.Confirm(removal)
	er.tx.Mark(txn.Upkeep | txn.Status)
	return er.tx.Err()
}

// AwaitsConfirming reports whether a device is removed, but by no removal that is confirmed here. The owner may then
// remove it himself.
func (er *Eraser) AwaitsConfirming(m *membership.Member) bool {
	return m.Standing() == membership.Removed && slices.ContainsFunc(er.Unconfirmed(), func(u agreement.Removal) bool { return slices.Contains(u.Out, m) })
}

// ErasingWait says which devices and removals hold up erasing.
func (er *Eraser) ErasingWait() agreement.Wait {
	er.replica.Review()
	waiting := append(er.checkpoints.AgreementOn(er.erasedWithoutAgreement()), er.toErase()...)
	if er.local.Purge != 0 && er.trust.Self().Paired() {
		// No peer can have agreed to the checkpoint that is about to be written.
		due := agreement.Checkpoint{Stored: er.local.Wall}
		for _, p := range er.peers.All() {
			due.Silent = append(due.Silent, p.ID)
		}
		waiting = append(waiting, due)
	}
	plan := agreement.Decide(waiting, er.Unconfirmed())
	for _, id := range plan.Agreed {
		if k := er.checkpoints.Get(id); k != nil && !k.Erased && er.awaitsRepair(k) {
			plan.Wait.Since, plan.Wait.Rot = cmp.Or(plan.Wait.Since, k.Stored), true
		}
	}
	return plan.Wait
}

// agreedNow returns the checkpoints that this device may erase to, and has not yet.
func (er *Eraser) agreedNow() []format.Hash {
	if waiting := er.toErase(); waiting != nil {
		return agreement.Decide(waiting, er.Unconfirmed()).Agreed
	}
	return nil
}

// toErase returns the facts about the usable checkpoints that this device has not erased to. Beside an absent
// device there may be hundreds.
func (er *Eraser) toErase() (waiting []agreement.Checkpoint) {
	if er.local.Joining != nil || !er.trust.Self().Paired() || !er.checkpoints.AnyUnerased() {
		return nil
	}
	unerased := slices.DeleteFunc(slices.Clone(er.checkpoints.Usable()), func(k *checkpoint.Checkpoint) bool { return k.Erased })
	for i, facts := range er.checkpoints.AgreementOn(unerased) {
		k := unerased[i]
		lacksOld := er.checkpoints.MayLackOldValues(k)
		if lacksOld && !slices.Contains(er.checkpoints.Active(), k) {
			continue // It goes with the one that supersedes it.
		}
		if er.basis.Unreserved() != nil || lacksOld {
			facts.Silent = append(facts.Silent, er.local.ID)
		}
		waiting = append(waiting, facts)
	}
	return waiting
}
