package erase

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/txn"
)

// A thief who swaps two names can have the owner remove the wrong device. So the ledger has the renames that he has confirmed.
// Their notices would not do, since a flood of others pushes those out.

// NamesInDoubt returns every name that a device has had, if the owner has yet to confirm here one of its renames.
func (er *Eraser) NamesInDoubt(m *membership.Member) (all []string) {
	renames := er.trust.Roster().Renames(m)
	if !slices.ContainsFunc(renames, func(a *format.Revision) bool { return !er.IsConfirmed(a) }) {
		return nil
	}
	all = []string{m.Identity.Name}
	for _, a := range renames {
		all = append(all, a.Op.Name)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// ConfirmRenames notes that the owner knows of some renames.
func (er *Eraser) ConfirmRenames(renames ...format.Hash) {
	er.Confirm(renames...)
	er.findings.AnswerRenames(renames)
	er.tx.Mark(txn.Status)
}
