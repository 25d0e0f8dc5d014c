package replica

import (
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

// An earlier release's recovery from a backup signed no roll, so a device that was paired after the backup counts, although
// it may have been removed since. Until such a vault has a roll, a stranger's own word for that admission is set aside.

// NeedsRoll reports whether a device waits in such a vault. A peer that has not heard of the recovery would let it in.
func (r *Replica) NeedsRoll() bool { return r.trust.Roster().Rolls() == nil && r.unapproved() != nil }

// setsAside reports whether the checked acts of a stranger's must wait for the owner.
// It notes the device on which he has to decide. Those that it has paired are asked about in their turn.
func (r *Replica) setsAside(acts []*format.Revision, roster *membership.Roster) bool {
	first := r.firstUnapproved(acts, roster)
	if first != nil {
		r.setAside(vouchedFor(first), roster.LeadingTo(func(*format.Revision) bool { return false }, first))
	}
	return first != nil
}

// firstUnapproved returns the first admission or approval, of some acts and those that lead to them in roster, that is the word
// of a past which the backup lacks. It need not count: the paper key may have given its device new keys, and those do.
func (r *Replica) firstUnapproved(acts []*format.Revision, roster *membership.Roster) *format.Revision {
	recovered := r.trust.BackupRecovery()
	if recovered == nil || roster.Rolls() != nil {
		return nil
	}
	for _, a := range roster.LeadingTo(func(*format.Revision) bool { return false }, acts...) {
		if !vouches(a) || r.trust.Get(a.Hash) != nil || roster.Get(vouchedFor(a)) == nil {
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
		return r.trust.Roster().Get(o.ID) != nil || roster.Predecessor(o.Admission) == nil
	})
	switch {
	case sponsor == nil:
		return false
	case r.trust.Roster().Get(sponsor.ID) == nil: // It is as good as its own sponsor, but the paper key tells of nothing.
		return sponsor.Admission.Author != roster.Paper.ID
	case r.trust.CameAfter(r.trust.Roster().Get(sponsor.ID), recovered):
		return true
	}
	p := r.peer(sponsor.ID)
	return p != nil && p.hasEverEchoed()
}

func (p *peerState) hasEverEchoed() bool { return p.Echoed != 0 || p.EchoedEarlier }
