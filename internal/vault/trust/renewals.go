package trust

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
)

func IsRenewal(a *format.Revision) bool { return a.Kind == format.Admit && a.Op.Renewal != 0 }

func (ac *Acts) RenewalsBy(author format.DeviceID) (renewals []*format.Revision) {
	for _, a := range ac.roster.Acts {
		if a.Author == author && IsRenewal(a) {
			renewals = append(renewals, a)
		}
	}
	return renewals
}

// RenewedUpTo returns the highest counter that a renewed copy of this device can have used.
func (ac *Acts) RenewedUpTo() (counter uint64) {
	for _, a := range ac.RenewalsBy(ac.local.ID) {
		counter = max(counter, a.Op.Renewal)
	}
	return counter
}

// LeftByCopy reports whether a revision leads to a renewal, or may lead to one whose branch is still arriving.
func (ac *Acts) LeftByCopy(t format.Ref) bool {
	return slices.ContainsFunc(ac.RenewalsBy(t.Author), func(a *format.Revision) bool {
		if !ac.local.Graph.Holds(a.Ref()) {
			return t.Seq < a.Seq
		}
		return ac.local.Graph.Under([]format.Ref{a.Ref()}).Has(t)
	})
}

// openTips leaves out the tips that are renewals.
func (ac *Acts) openTips(tips []format.Ref) []format.Ref {
	return slices.DeleteFunc(slices.Clone(tips), func(t format.Ref) bool {
		a := ac.stored[t.Hash]
		return a != nil && IsRenewal(a.Revision)
	})
}

// ForkedBesideRenewals reports whether an author has a second branch that leads to no renewal, even if it has merged since.
func (ac *Acts) ForkedBesideRenewals(author format.DeviceID) bool {
	tips, used := ac.local.Graph.Tips(author), map[uint64]bool{}
	if len(ac.openTips(tips)) > 1 {
		return true
	}
	var renewed []format.Ref
	for _, a := range ac.RenewalsBy(author) {
		renewed = append(renewed, a.Ref())
	}
	for l := range ac.local.Graph.Between(author, renewed, tips) {
		if used[l.Seq] {
			return true
		}
		used[l.Seq] = true
	}
	return false
}

// ForkExplained reports whether all branches of an author's chain but one end in renewals. claimed
// lists the tips that the author says it has. While such a branch is arriving, nothing can be told yet.
func (ac *Acts) ForkExplained(author format.DeviceID, claimed []format.Ref) bool {
	renewals := ac.RenewalsBy(author)
	if len(renewals) == 0 {
		return false
	}
	open, claimed := ac.openTips(ac.local.Graph.Tips(author)), ac.openTips(claimed)
	arriving := func(a *format.Revision) bool { return !ac.local.Graph.Holds(a.Ref()) }
	beside := func(t format.Ref) bool { return !ac.local.Graph.Holds(t) && t.Seq <= history.TopOf(open, author) }
	return slices.ContainsFunc(renewals, arriving) || !ac.ForkedBesideRenewals(author) && len(claimed) <= 1 && !slices.ContainsFunc(claimed, beside)
}

// Identities returns this device, and then the latest of those that its folder has been.
func (ac *Acts) Identities() (ids []format.DeviceID) {
	for m := ac.Self(); m != nil && len(ids) < format.MaxVerdicts; m = ac.roster.Predecessor(m.Admission) {
		ids = append(ids, m.ID)
	}
	return ids
}

// OwnIdentities is identities without those that a renewal has left in use on another machine.
func (ac *Acts) OwnIdentities() []format.DeviceID {
	all := ac.Identities()
	own := []format.DeviceID{ac.local.ID}
	for i, id := range all[1:] {
		replaces := func(a *format.Revision) bool {
			return (a.Author == all[i] || a.Author == ac.roster.Paper.ID) && ac.roster.Replaces(a, format.Cut{Device: id})
		}
		if slices.ContainsFunc(ac.roster.Get(id).Removals, replaces) {
			own = append(own, id)
		}
	}
	return own
}

// Renewed reports whether an admission gave its signer's own store new keys. Only a pairing has a code, and so a token.
func (ac *Acts) Renewed(admission *format.Revision) bool {
	return admission.Kind == format.Admit && admission.Op.Consent.Token == format.Hash{} && admission.Author != ac.roster.Paper.ID
}

// SourceOf returns the device from which a member got the vault: its folder's earlier keys, or else its sponsor.
func (ac *Acts) SourceOf(m *membership.Member) *membership.Member {
	return cmp.Or(ac.roster.Predecessor(m.Admission), ac.roster.Get(m.Admission.Author))
}
