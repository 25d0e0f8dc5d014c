package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// A roll suspends the devices that were paired without its knowledge. The sponsor of one may be gone, as after a recovery
// from a backup, and then no peer ever passes its admission on. So a stranger's own word for that is set aside, where the
// owner can see it and approve the device.

var unapprovedKey = []byte("unapproved")

// notesUnapproved sets aside the admissions of a letter's sender, if it is not paired only because a roll has missed it.
func (r *Replica) notesUnapproved(m *Mail) {
	if r.trust.Roster().Rolls() == nil || !r.meetsStrangers() {
		return
	}
	acts, roster := r.trial(m, isIntact)
	sender := roster.ByLinkKey(m.Key, m.claimed())
	if sender == nil || r.trust.Roster().Get(sender.ID) != nil {
		return
	}
	if len(roster.Reaching(sender)) > 0 {
		r.setAside(sender.ID, nil) // It has passed on its own removal.
		return
	}
	// Of the letter's removals only those count that ended its earlier keys. Their addresses are not for this vault.
	chain := roster.Chain(sender)
	for earlier := roster.Replaced(sender); earlier != nil && len(chain) < maxTrial; earlier = roster.Replaced(earlier) {
		for i, a := range earlier.Removals {
			if slices.Contains(acts, a) && len(a.Op.Cuts) == 1 && roster.Replaces(a, earlier.CutOf(i)) {
				bare := *a
				bare.Raw.Body, chain = nil, append(chain, &bare)
			}
		}
	}
	if _, waits := r.candidateIn(chain, sender.ID); waits {
		r.setAside(sender.ID, chain)
	}
}

// isIntact reports whether an act has its body, or is a removal that travels without its address.
func isIntact(a *format.Revision) bool {
	return a.Whole() || a.Kind == format.Remove && len(a.Raw.Body) == 0
}

// A candidate is a device whose admission is set aside, with the acts that lead to it and are not stored.
type candidate struct {
	*membership.Member
	chain []*format.Revision
}

// candidateIn checks some acts, and reports whether the owner has to decide on a device that they admit.
func (r *Replica) candidateIn(offered []*format.Revision, id format.DeviceID) (c candidate, waits bool) {
	acts, roster := r.trial(&Mail{acts: offered}, isIntact)
	m := roster.Get(id)
	if len(acts) == 0 || m == nil || r.trust.Roster().Get(id).Paired() || len(roster.Reaching(m)) > 0 || r.WasOwnKey(m.LinkDH) {
		return c, false
	}
	return candidate{m, acts}, roster.Rolls() == nil || slices.Contains(roster.Missed(), m)
}

// setAside notes the acts that lead to a device, in place of those of its earlier keys. With none, it forgets the device.
func (r *Replica) setAside(id format.DeviceID, chain []*format.Revision) {
	waiting := r.unapproved()
	noted := slices.ContainsFunc(waiting, func(c candidate) bool { return c.ID == id })
	if noted == (chain != nil) {
		return
	}
	waiting = slices.DeleteFunc(waiting, func(c candidate) bool {
		ends := func(a *format.Revision) bool { return a.Kind == format.Remove && a.Op.Cuts[0].Device == c.ID }
		return c.ID == id || slices.ContainsFunc(chain, ends)
	})
	if len(waiting) >= format.MaxPaired {
		return
	}
	if chain != nil {
		waiting = append(waiting, candidate{chain: chain})
	}
	var chains [][]format.Signed
	for _, c := range waiting {
		var signed []format.Signed
		for _, a := range c.chain {
			if r.trust.Get(a.Hash) == nil {
				signed = append(signed, a.Raw)
			}
		}
		chains = append(chains, signed)
	}
	r.tx.Put(kv.Meta, unapprovedKey, format.Encode(chains))
	r.tx.Mark(txn.Status)
}

// unapproved returns those that still wait. Their acts are checked anew, since a backup may have brought them.
func (r *Replica) unapproved() (waiting []candidate) {
	var chains [][]format.Signed
	if r.trust.Roster().Rolls() == nil && r.trust.BackupRecovery() == nil {
		return nil
	}
	if data := r.tx.Optional(unapprovedKey); data == nil || format.Decode(data, &chains) != nil {
		return nil
	}
	for _, signed := range chains[:min(len(chains), format.MaxPaired)] {
		offered, _ := parseRevisions(r.self.Vault, signed) // Its device would show them again.
		for _, a := range slices.Backward(offered) {
			if !peers.Vouches(a) {
				continue
			}
			if c, waits := r.candidateIn(offered, peers.VouchedFor(a)); waits {
				waiting = append(waiting, c)
			}
			break
		}
	}
	return waiting
}

// Unapproved returns the devices that wait for the owner to approve or remove them, as suspended members.
// The roster may not have them.
func (r *Replica) Unapproved() (members []*membership.Member) {
	// Where the paper key was used, the owner is also asked about those that a peer has passed on.
	if slices.ContainsFunc(r.trust.Roster().Rolls(), func(a *format.Revision) bool { return r.trust.Roster().Folder(r.trust.Self())[*a.Op.Target] }) {
		members = slices.DeleteFunc(r.trust.Roster().Missed(), func(m *membership.Member) bool { return r.WasOwnKey(m.LinkDH) })
	}
	for _, c := range r.unapproved() {
		if !slices.ContainsFunc(members, func(m *membership.Member) bool { return m.ID == c.ID }) {
			members = append(members, &membership.Member{Identity: c.Identity, ID: c.ID, Admission: c.Admission})
		}
	}
	return members
}

// AwaitsApproval reports whether this device is suspended only because a roll has missed it. Its peers may never have heard of it.
func (r *Replica) AwaitsApproval() bool {
	return r.trust.Self().Standing() == membership.Suspended && slices.Contains(r.trust.Roster().Missed(), r.trust.Self())
}

// takeIn stores the acts of a device that waits, and reports whether id is one. Each verdict on a device begins
// with it, since an act can name only a member.
func (r *Replica) takeIn(id format.DeviceID) bool {
	for _, c := range r.unapproved() {
		if c.ID == id {
			r.enact(c.chain...)
			return true
		}
	}
	return false
}

// Listed returns the members, and then the Unapproved that are none, in a new slice.
func (r *Replica) Listed() []*membership.Member {
	return slices.Concat(r.trust.Roster().Members, slices.DeleteFunc(r.Unapproved(), func(m *membership.Member) bool { return r.trust.Roster().Get(m.ID) != nil }))
}

// listed returns one of those, or nil.
func (r *Replica) listed(id format.DeviceID) *membership.Member {
	all := r.Listed()
	if i := slices.IndexFunc(all, func(m *membership.Member) bool { return m.ID == id }); i >= 0 {
		return all[i]
	}
	return nil
}
