package letters

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// A roll suspends the devices that were paired without its knowledge. The sponsor of one may be gone, as after a recovery
// from a backup, and then no peer ever passes its admission on. So a stranger's own word for that is set aside, where the
// owner can see it and approve the device.

var unapprovedKey = []byte("unapproved")

// NotesUnapproved sets aside the admissions of a letter's sender, if it is not paired only because a roll or a renewal has missed it.
func (sl *Strangers) NotesUnapproved(m *mail.Mail) {
	if sl.trust.Roster().Rolls() == nil && !sl.RenewedAlone() || !sl.gate.MeetsStrangers() {
		return
	}
	acts, roster := sl.gate.Trial(m, mail.IsIntact)
	sender := roster.ByLinkKey(m.Key, m.Claimed())
	if sender == nil || sl.trust.Roster().Get(sender.ID) != nil {
		return
	}
	if len(roster.Reaching(sender)) > 0 {
		sl.setAside(sender.ID, nil) // It has passed on its own removal.
		return
	}
	// Of the letter's removals only those count that ended its earlier keys. Their addresses are not for this vault.
	chain := roster.Chain(sender)
	for earlier := roster.Replaced(sender); earlier != nil && len(chain) < mail.MaxTrial; earlier = roster.Replaced(earlier) {
		for i, a := range earlier.Removals {
			if slices.Contains(acts, a) && len(a.Op.Cuts) == 1 && roster.Replaces(a, earlier.CutOf(i)) {
				bare := *a
				bare.Raw.Body, chain = nil, append(chain, &bare)
			}
		}
	}
	if _, waits := sl.candidateIn(chain, sender.ID); waits {
		sl.setAside(sender.ID, chain)
	}
}

// RenewedAlone reports whether this device has replaced its keys, without the paper key, and has no peer. If its disk was
// put back first, nobody else can tell it of a device that it had paired. But so can a thief with the old keys, any number
// of times, so such a device is only listed, and casts no doubt.
func (sl *Strangers) RenewedAlone() bool {
	return len(sl.peers.All()) == 0 && sl.trust.Roster().Rolls() == nil && sl.trust.BackupRecovery() == nil && sl.trust.Self().Paired() && len(sl.trust.OwnIdentities()) > 1
}

// A candidate is a device whose admission is set aside, with the acts that lead to it and are not stored.
type Candidate struct {
	*membership.Member
	Chain []*format.Revision
}

// candidateIn checks some acts, and reports whether the owner has to decide on a device that they admit.
func (sl *Strangers) candidateIn(offered []*format.Revision, id format.DeviceID) (c Candidate, waits bool) {
	acts, roster := sl.gate.Trial(&mail.Mail{ParsedActs: offered}, mail.IsIntact)
	m := roster.Get(id)
	if len(acts) == 0 || m == nil || sl.trust.Roster().Get(id).Paired() || len(roster.Reaching(m)) > 0 || sl.unread.WasOwnKey(m.LinkDH) {
		return c, false
	}
	return Candidate{m, acts}, roster.Rolls() == nil || slices.Contains(roster.Missed(), m)
}

// setAside notes the acts that lead to a device, in place of those of its earlier keys. With none, it forgets the device.
func (sl *Strangers) setAside(id format.DeviceID, chain []*format.Revision) {
	waiting := sl.Candidates()
	noted := slices.ContainsFunc(waiting, func(c Candidate) bool { return c.ID == id })
	if noted == (chain != nil) {
		return
	}
	waiting = slices.DeleteFunc(waiting, func(c Candidate) bool {
		ends := func(a *format.Revision) bool { return a.Kind == format.Remove && a.Op.Cuts[0].Device == c.ID }
		return c.ID == id || slices.ContainsFunc(chain, ends)
	})
	if len(waiting) >= format.MaxPaired {
		return
	}
	if chain != nil {
		waiting = append(waiting, Candidate{Chain: chain})
	}
	var chains [][]format.Signed
	for _, c := range waiting {
		var signed []format.Signed
		for _, a := range c.Chain {
			if sl.trust.Get(a.Hash) == nil {
				signed = append(signed, a.Raw)
			}
		}
		chains = append(chains, signed)
	}
	sl.tx.Put(kv.Meta, unapprovedKey, format.Encode(chains))
	sl.tx.Mark(txn.Status)
}

// Candidates returns those that still wait. Their acts are checked anew, since a backup may have brought them.
func (sl *Strangers) Candidates() (waiting []Candidate) {
	var chains [][]format.Signed
	if sl.trust.Roster().Rolls() == nil && sl.trust.BackupRecovery() == nil && !sl.RenewedAlone() {
		return nil
	}
	if data := sl.tx.Optional(unapprovedKey); data == nil || format.Decode(data, &chains) != nil {
		return nil
	}
	for _, signed := range chains[:min(len(chains), format.MaxPaired)] {
		offered, _ := mail.ParseRevisions(sl.local.Vault, signed) // Its device would show them again.
		for _, a := range slices.Backward(offered) {
			if !peers.Vouches(a) {
				continue
			}
			if c, waits := sl.candidateIn(offered, peers.VouchedFor(a)); waits {
				waiting = append(waiting, c)
			}
			break
		}
	}
	return waiting
}

// Unapproved returns the devices that wait for the owner to approve or remove them, as suspended members.
// The roster may not have them.
func (sl *Strangers) Unapproved() (members []*membership.Member) {
	// Where the paper key was used, the owner is also asked about those that a peer has passed on.
	if slices.ContainsFunc(sl.trust.Roster().Rolls(), func(a *format.Revision) bool { return sl.trust.Roster().Ancestry(sl.trust.Self())[*a.Op.Target] }) {
		members = slices.DeleteFunc(sl.trust.Roster().Missed(), func(m *membership.Member) bool { return sl.unread.WasOwnKey(m.LinkDH) })
	}
	for _, c := range sl.Candidates() {
		if !slices.ContainsFunc(members, func(m *membership.Member) bool { return m.ID == c.ID }) {
			members = append(members, &membership.Member{Identity: c.Identity, ID: c.ID, Name: c.Identity.Name, Admission: c.Admission})
		}
	}
	return members
}

// AwaitsApproval reports whether this device is suspended only because a roll has missed it. Its peers may never have heard of it.
func (sl *Strangers) AwaitsApproval() bool {
	return sl.trust.Self().Standing() == membership.Suspended && slices.Contains(sl.trust.Roster().Missed(), sl.trust.Self())
}

// Listed returns the members, and then the Unapproved that are none, in a new slice.
func (sl *Strangers) Listed() []*membership.Member {
	return slices.Concat(sl.trust.Roster().Members, slices.DeleteFunc(sl.Unapproved(), func(m *membership.Member) bool { return sl.trust.Roster().Get(m.ID) != nil }))
}

// Find returns one of those, or nil.
func (sl *Strangers) Find(id format.DeviceID) *membership.Member {
	all := sl.Listed()
	if i := slices.IndexFunc(all, func(m *membership.Member) bool { return m.ID == id }); i >= 0 {
		return all[i]
	}
	return nil
}

// NeedsRoll reports whether a device waits in such a vault. A peer that has not heard of the recovery would let it in.
func (sl *Strangers) NeedsRoll() bool {
	return sl.trust.Roster().Rolls() == nil && !sl.RenewedAlone() && sl.Candidates() != nil
}

// SetsAside reports whether the checked acts of a stranger's must wait for the owner.
// It notes the device on which he has to decide. Those that it has paired are asked about in their turn.
func (sl *Strangers) SetsAside(acts []*format.Revision, roster *membership.Roster) bool {
	first := sl.peers.FirstUnapproved(acts, roster)
	if first != nil {
		sl.setAside(peers.VouchedFor(first), roster.LeadingTo(func(*format.Revision) bool { return false }, first))
	}
	return first != nil
}
