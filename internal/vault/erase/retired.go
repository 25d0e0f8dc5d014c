package erase

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// A thief can ask to retire as well as the owner. So a request has an entry of its own in the ledger, which only the owner
// makes, on this device or on the one that paired it. Whatever vouches for a removal without him says nothing of the request.

var errNotRetired = errors.New("that device was not removed at its own request")

// IsRetired reports whether a device was removed at its own request, and the owner has said that this was his. m may be nil.
func (er *Eraser) IsRetired(m *membership.Member) bool {
	return m != nil && slices.ContainsFunc(er.trust.Roster().Retirement(m), er.IsConfirmed)
}

// IsConfirmed reports whether the owner has said that a request or a rename was his, here or on the signer of this device's admission.
func (er *Eraser) IsConfirmed(act *format.Revision) bool {
	admission := er.trust.Self().Admission
	return er.ledger().Has(act.Hash) || admission != nil && slices.Contains(admission.Op.Confirmed, act.Hash.Short())
}

// ToPassOn names the latest of those, for a newcomer's admission.
func (er *Eraser) ToPassOn() (names []format.Digest) {
	acts := slices.DeleteFunc(er.trust.Roster().Of(format.Rename), func(a *format.Revision) bool { return !er.IsConfirmed(a) })
	for _, m := range er.trust.Roster().Members {
		if er.IsRetired(m) {
			acts = append(acts, er.trust.Roster().Retirement(m)...)
		}
	}
	for _, a := range er.trust.LatestFirst(acts)[:min(len(acts), format.MaxConfirmed)] {
		names = append(names, a.Hash.Short())
	}
	return names
}

// ConfirmRetirement notes that the owner has retired a device himself. That confirms its removals too.
func (er *Eraser) ConfirmRetirement(m *membership.Member) error {
	requests := er.trust.Roster().Retirement(m)
	if requests == nil {
		return errNotRetired
	}
	er.Confirm(trust.HashesOfAll(slices.Concat(requests, m.Removals))...)
	er.findings.AnswerRemovalsOf(m.ID)
	er.tx.Mark(txn.Upkeep | txn.Status)
	return er.tx.Err()
}
