package removal

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/trust"
)

// Pairing a folder again drops its removals, since they may be a thief's. They may also be the owner's, and then the thief
// would read all that the folder has saved since. Only the owner can tell, so the sponsor looks before it admits the folder.

// Verdicts returns what this folder thinks of the other devices.
func (dr *Drafter) Verdicts() *format.Verdicts {
	v := &format.Verdicts{Own: dr.trust.OwnIdentities()}
	for _, m := range dr.trust.Roster().Members {
		if m.Paired() && len(v.Paired) < format.MaxVerdicts {
			v.Paired = append(v.Paired, m.ID)
		}
		for i, a := range m.Removals {
			if !slices.Contains(v.Own, m.ID) && !dr.trust.Roster().Replaces(a, m.CutOf(i)) {
				v.Removed = append(v.Removed, format.Verdict{Device: m.ID, Removal: a.Hash})
			}
		}
	}
	slices.SortStableFunc(v.Removed, func(a, b format.Verdict) int {
		return trust.ByArrival(dr.trust.Get(b.Removal), dr.trust.Get(a.Removal))
	})
	v.Removed = v.Removed[:min(len(v.Removed), format.MaxVerdicts)]
	return v
}

// Dropped returns the other paired devices that a returning folder has shut out, by removals that are not stored here.
// blamed says that a device which is beyond those has removed the folder: the owner has taken it for the stolen one.
func (dr *Drafter) Dropped(v *format.Verdicts) (members []*membership.Member, blamed bool) {
	if v == nil {
		return nil, false
	}
	unheard := map[format.DeviceID]bool{}
	for _, o := range v.Removed {
		unheard[o.Device] = unheard[o.Device] || dr.trust.Get(o.Removal) == nil
	}
	// What a device that the folder trusts has paired owes nothing to that device's own sponsor.
	trusted := slices.Concat(v.Paired, v.Own)
	shutOut := func(m *membership.Member) bool {
		return m.ID != dr.local.ID && dr.trust.Roster().DescendsAround(m, trusted, func(o *membership.Member) bool { return unheard[o.ID] })
	}
	independent := func(a *format.Revision) bool {
		signer := dr.trust.Roster().Get(a.Author)
		return a.Op.Repeats == nil && !slices.Contains(v.Own, a.Author) && !shutOut(signer) && (!signer.Paper || a.Op.Takeover != nil || a.Op.Overrules || a.Op.Ousts)
	}
	for _, m := range dr.trust.Roster().Members {
		if m.Paired() && shutOut(m) {
			members = append(members, m)
		}
		blamed = blamed || slices.Contains(v.Own, m.ID) && slices.ContainsFunc(m.Removals, independent)
	}
	return members, blamed
}
