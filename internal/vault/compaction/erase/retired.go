package erase

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// A thief can ask to retire as well as the owner. So a request has an entry of its own in the ledger, which only the owner
// makes, on this device or on the one that paired it. Whatever vouches for a removal without him says nothing of the request.

var errNotRetired = errors.New("that device was not removed at its own request")

// IsRetired reports whether a device was removed at its own request, and the owner has said that this was his. m may be nil.
func (er *Eraser) IsRetired(m *membership.Member) bool {
	if m == nil {
		return false
	}
	var inherited []format.Digest
	if admission := er.trust.Self().Admission; admission != nil {
		inherited = admission.Op.Retired
	}
	return slices.ContainsFunc(er.trust.Roster().Retirement(m), func(request *format.Revision) bool {
		return er.ledger().Has(request.Hash) || slices.Contains(inherited, request.Hash.Short())
	})
}

// Retired names the requests of the devices that retired last, for a newcomer's admission.
func (er *Eraser) Retired() (names []format.Digest) {
	var requests []*format.Revision
	for _, m := range er.trust.Roster().Members {
		if er.IsRetired(m) {
			requests = append(requests, er.trust.Roster().Retirement(m)...)
		}
	}
	for _, a := range er.trust.LatestFirst(requests)[:min(len(requests), format.MaxRetired)] {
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
