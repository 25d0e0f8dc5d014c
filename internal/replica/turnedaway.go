package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/membership"
)

// A device that has heard the thief first takes the owner's device for the removed one, and turns its removal
// away. It sets that aside all the same: if the paper key sides with the owner, only that says where to cut.
// If the owner's device has had new keys since, the admissions that lead to those are set aside with it.

var turnedAwayKey = []byte("turned away")

// A removed device can sign any number of removals and renewals, so each gets a share of the room.
const (
	turnedAwayRemovals   = 8
	turnedAwayAdmissions = 32
	turnedAwayBytes      = 1 << 20
)

// turnedAway returns what is set aside, and not stored as acts.
func (r *Replica) turnedAway() (acts []*format.Revision) {
	var signed []format.Signed
	if !r.state.TurnedAway || format.Decode(r.get(kv.Meta, turnedAwayKey), &signed) != nil {
		return nil
	}
	for _, s := range signed {
		rev, err := format.ParseRevision(r.self.Vault, s)
		if err == nil && r.acts[rev.Hash] == nil {
			acts = append(acts, rev)
		}
	}
	return acts
}

// turnAway sets aside a removal that has come from its signer's folder, which is removed, and is known here as from.
// roster has the checked admissions that lead to the signer.
func (r *Replica) turnAway(rev *format.Revision, roster *membership.Roster, from format.DeviceID) {
	unpairs := func(c format.Cut) bool { return r.roster.Get(c.Device) != nil }
	if !slices.ContainsFunc(rev.Op.Cuts, unpairs) || !rev.Whole() && len(rev.Raw.Body) > 0 {
		return
	}
	aside := r.turnedAway()
	held := func(a *format.Revision) bool {
		return r.acts[a.Hash] != nil || slices.ContainsFunc(aside, func(o *format.Revision) bool { return o.Hash == a.Hash })
	}
	if held(rev) || r.authentic(roster, rev) != nil {
		return
	}
	aside = append(aside, roster.LeadingTo(held, rev)...)
	with := r.rosterOf(slices.Concat(r.roster.Acts, aside))
	var signed []format.Signed
	size, all, share := 0, map[format.Kind]int{}, map[format.Kind]int{}
	for _, a := range aside {
		signed, size = append(signed, a.Raw), size+a.Raw.Size()
		if all[a.Kind]++; with.Folder(with.Get(a.Author))[from] {
			share[a.Kind]++
		}
	}
	if share[format.Remove] <= turnedAwayRemovals && share[format.Admit] <= turnedAwayAdmissions && all[format.Remove] <= maxTrial && size <= turnedAwayBytes {
		r.state.TurnedAway = true
		r.put(kv.Meta, turnedAwayKey, format.Encode(signed))
	}
}

// turnedAwayAgainst returns the removals that are set aside and would shut a device out, and all the admissions that are set aside.
func (r *Replica) turnedAwayAgainst(m *membership.Member) (removals, admissions []*format.Revision) {
	aside, folder := r.turnedAway(), r.roster.Folder(m)
	admissions = slices.DeleteFunc(slices.Clone(aside), func(a *format.Revision) bool { return a.Kind == format.Remove })
	for _, a := range aside {
		if a.Kind != format.Remove || !slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool { return folder[c.Device] }) {
			continue
		}
		with := r.rosterOf(slices.Concat(r.roster.Acts, admissions, []*format.Revision{a}))
		if slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool { return c.Device == m.ID }) || slices.Contains(with.Reaching(with.Get(m.ID)), a) {
			removals = append(removals, a)
		}
	}
	return removals, admissions
}
