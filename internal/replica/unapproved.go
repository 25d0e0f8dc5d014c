package replica

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/membership"
	"keystead.example/keystead/internal/names"
)

// A backup lacks what its devices did afterwards. One of them may have paired a device and removed it again, and that
// device would show only its admission. So after a recovery that keeps the others, a stranger's own word for such an
// admission is set aside, until a peer passes it on or the owner decides.

var unapprovedKey = []byte("unapproved")

// backupRecovery returns the device from which this one descends, if a recovery made that from a backup and kept the others.
func (r *Replica) backupRecovery() (recovered *membership.Member) {
	r.roster.Descends(r.Self(), func(m *membership.Member) bool {
		a := m.Admission
		if a.Author != r.roster.Paper.ID || a.Op.Target != nil {
			return false
		}
		if !slices.ContainsFunc(r.roster.Of(format.Remove), func(o *format.Revision) bool {
			return o.Author == a.Author && slices.Contains(o.Op.Takeover, a.Hash)
		}) {
			recovered = m
		}
		return recovered != nil
	})
	return recovered
}

// firstUnapproved returns the first admission or approval, of some acts and those that lead to them in roster, that is the word
// of a past which the backup lacks. It need not count: the paper key may have given its device new keys, and those do.
func (r *Replica) firstUnapproved(acts []*format.Revision, roster *membership.Roster) *format.Revision {
	recovered := r.backupRecovery()
	if recovered == nil {
		return nil
	}
	for _, a := range roster.LeadingTo(func(*format.Revision) bool { return false }, acts...) {
		if !vouches(a) || r.acts[a.Hash] != nil || vouchedBy(a, roster) == nil {
			continue
		}
		if earlier := roster.Predecessor(a); earlier != nil && names.Same(earlier.Name, a.Op.Device.Name) {
			continue // The owner knows it by that name already.
		}
		if !r.wouldHearOfRemoval(a, roster, recovered) {
			return a
		}
	}
	return nil
}

// wouldHearOfRemoval reports whether an admission is the word of someone who is there to tell of a removal that followed it.
// The admissions that lead to it in roster have passed already.
func (r *Replica) wouldHearOfRemoval(a *format.Revision, roster *membership.Roster, recovered *membership.Member) bool {
	sponsor := roster.Get(a.Author)
	if sponsor.Paper {
		sponsor = roster.Predecessor(a)
	}
	if sponsor == nil { // Another recovery from a backup. A later one is no past of this one's, and may be meant to end it.
		return a.Time > recovered.Admission.Time
	}
	sponsor = roster.Latest(sponsor, func(o *membership.Member) bool {
		return r.roster.Get(o.ID) != nil || roster.Predecessor(o.Admission) == nil
	})
	switch {
	case sponsor == nil:
		return false
	case r.roster.Get(sponsor.ID) == nil: // It is as good as its own sponsor, but the paper key tells of nothing.
		return sponsor.Admission.Author != roster.Paper.ID
	case r.cameAfter(r.roster.Get(sponsor.ID), recovered):
		return true
	}
	p := r.peer(sponsor.ID)
	return p != nil && p.hasEverEchoed()
}

// cameAfter reports whether admissions alone lead from the recovered device to m. One that it has only approved has a past of its own.
func (r *Replica) cameAfter(m, recovered *membership.Member) bool {
	for range r.roster.Members { // Admissions could form a ring.
		if m == nil || m == recovered {
			break
		}
		m = cmp.Or(r.roster.Predecessor(m.Admission), r.roster.Get(m.Admission.Author))
	}
	return m == recovered
}

func (p *peerState) hasEverEchoed() bool { return p.Echoed != 0 || p.EchoedEarlier }

// setsAside reports whether the checked acts of a stranger's must wait for the owner.
// It notes the device on which he has to decide. Those that it has paired are asked about in their turn.
func (r *Replica) setsAside(acts []*format.Revision, roster *membership.Roster) bool {
	first := r.firstUnapproved(acts, roster)
	if first == nil {
		return false
	}
	m, waiting := vouchedBy(first, roster), r.unapproved()
	if len(waiting) >= format.MaxPaired || slices.ContainsFunc(waiting, func(o candidate) bool { return o.ID == m.ID }) {
		return true
	}
	var chains [][]format.Signed
	for _, c := range append(waiting, candidate{m, roster.LeadingTo(func(*format.Revision) bool { return false }, first)}) {
		var chain []format.Signed
		for _, a := range c.chain {
			if r.acts[a.Hash] == nil {
				chain = append(chain, a.Raw)
			}
		}
		chains = append(chains, chain)
	}
	r.put(kv.Meta, unapprovedKey, format.Encode(chains))
	r.out.StatusChanged = true
	return true
}

// notesSuspended lists a stranger that would wait for the owner, had he not removed its sponsor first. sender may be nil.
// A removed device can make up any number of those, and each fails a sync, so this ends some time after the recovery.
func (r *Replica) notesSuspended(sender *membership.Member, roster *membership.Roster) {
	if sender == nil || sender.Standing() != membership.Suspended || len(roster.Reaching(sender)) > 0 || !r.meetsStrangers() {
		return
	}
	if recovered := r.backupRecovery(); recovered != nil && !r.isLongStored(recovered.Admission) {
		r.setsAside(roster.Chain(sender), roster)
	}
}

// A candidate is a device whose admission is set aside, with the acts that would pair it.
type candidate struct {
	*membership.Member
	chain []*format.Revision
}

// unapproved returns those that still wait. Their acts are checked anew, since a backup may have brought them.
func (r *Replica) unapproved() (waiting []candidate) {
	if r.backupRecovery() == nil {
		return nil
	}
	var chains [][]format.Signed
	if data := r.optional(unapprovedKey); data == nil || format.Decode(data, &chains) != nil {
		return nil
	}
	for _, signed := range chains[:min(len(chains), format.MaxPaired)] {
		offered, _ := parseRevisions(r.self.Vault, signed) // Its device would show them again.
		acts, roster := r.trial(&Mail{acts: offered}, func(a *format.Revision) bool { return vouches(a) && a.Whole() })
		if len(acts) == 0 {
			continue
		}
		// A removal of its sponsor is no verdict on it.
		if m := vouchedBy(acts[len(acts)-1], roster); m != nil && len(roster.Reaching(m)) == 0 && !r.roster.Get(m.ID).Paired() {
			waiting = append(waiting, candidate{m, acts})
		}
	}
	return waiting
}

// vouchedBy returns the member that an admission or approval is for, or nil.
func vouchedBy(a *format.Revision, roster *membership.Roster) *membership.Member {
	if a.Kind == format.Approve {
		return roster.Get(*a.Op.Target)
	}
	return roster.Get(a.Op.Device.ID())
}

// Unapproved returns the devices that wait for the owner to approve or remove them, as suspended members.
// The roster may not have them.
func (r *Replica) Unapproved() (members []*membership.Member) {
	for _, c := range r.unapproved() {
		members = append(members, &membership.Member{Identity: c.Identity, ID: c.ID, Admission: c.Admission})
	}
	return members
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
	return slices.Concat(r.roster.Members, slices.DeleteFunc(r.Unapproved(), func(m *membership.Member) bool { return r.roster.Get(m.ID) != nil }))
}
