package peers

import (
	"slices"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

// IsByOutsider reports whether a device was removed by another folder, which is paired under none of its keys.
func (pl *List) IsByOutsider(removal *format.Revision, m *membership.Member) bool {
	remover := pl.trust.Roster().Get(removal.Author)
	if remover.Paired() || pl.trust.Roster().Ancestry(remover)[m.ID] {
		return false
	}
	return !slices.ContainsFunc(pl.all, func(p *Peer) bool { return pl.trust.Roster().Ancestry(p.Member)[remover.ID] })
}

// IsSpent reports whether an earlier key is not to be kept. A peer that has more acts may have
// paired a device which is unknown here, and has not heard.
func (pl *List) IsSpent(key crypt.OpeningKey) bool {
	m := pl.trust.Roster().ByLinkKey(key.Public(), format.DeviceID{})
	if m == nil || m.Standing() != membership.Removed {
		return true
	}
	return !slices.ContainsFunc(pl.all, func(p *Peer) bool {
		heard := slices.ContainsFunc(m.Removals, func(a *format.Revision) bool { return pl.Confirmed(p, a) })
		return !heard || pl.LacksActsOf(p)
	})
}

func Vouches(a *format.Revision) bool { return a.Kind == format.Admit || a.Kind == format.Approve }

// FirstUnapproved returns the first admission or approval, of some acts and those that lead to them in roster, that is the word
// of a past which the backup lacks. It need not count: the paper key may have given its device new keys, and those do.
func (pl *List) FirstUnapproved(acts []*format.Revision, roster *membership.Roster) *format.Revision {
	recovered := pl.trust.BackupRecovery()
	if recovered == nil || roster.Rolls() != nil {
		return nil
	}
	for _, a := range roster.LeadingTo(func(*format.Revision) bool { return false }, acts...) {
		if !Vouches(a) || pl.trust.Get(a.Hash) != nil || roster.Get(VouchedFor(a)) == nil {
			continue
		}
		if earlier := roster.Predecessor(a); earlier != nil && names.Same(earlier.Name, a.Op.Device.Name) {
			continue // The owner knows it by that name already.
		}
		if !pl.wouldHearOfRemoval(a, roster, recovered) {
			return a
		}
	}
	return nil
}

// wouldHearOfRemoval reports whether an admission is the word of someone who is there to tell of a removal that followed it.
// The admissions that lead to it in roster have passed already.
func (pl *List) wouldHearOfRemoval(a *format.Revision, roster *membership.Roster, recovered *membership.Member) bool {
	sponsor := roster.Get(a.Author)
	if sponsor.Paper {
		sponsor = roster.Predecessor(a)
	}
	if sponsor == nil { // Another recovery from a backup. A later one is no past of this one's, and may be meant to end it.
		return a.Time > recovered.Admission.Time
	}
	sponsor = roster.Latest(sponsor, func(o *membership.Member) bool {
		return pl.trust.Roster().Get(o.ID) != nil || roster.Predecessor(o.Admission) == nil
	})
	switch {
	case sponsor == nil:
		return false
	case pl.trust.Roster().Get(sponsor.ID) == nil: // It is as good as its own sponsor, but the paper key tells of nothing.
		return sponsor.Admission.Author != roster.Paper.ID
	case pl.trust.CameAfter(pl.trust.Roster().Get(sponsor.ID), recovered):
		return true
	}
	p := pl.Get(sponsor.ID)
	return p != nil && p.HasEverEchoed()
}

func (p *Kept) HasEverEchoed() bool { return p.Echoed != 0 || p.EchoedEarlier }

func OutsiderName(key format.PublicKey) format.Digest { return format.Sum("outsider", key[:]).Short() }

func (pl *List) IsOutsider(key format.PublicKey) bool {
	name := OutsiderName(key)
	return slices.ContainsFunc(pl.all, func(p *Peer) bool {
		return slices.Contains(p.Outsiders.Seen, name) || slices.Contains(p.Outsiders.Told, name)
	})
}

// VouchedFor returns the device that an admission or approval is for.
func VouchedFor(a *format.Revision) format.DeviceID {
	if a.Kind == format.Approve {
		return *a.Op.Target
	}
	return a.Op.Device.ID()
}

func (pl *List) LinkedPeer(key format.PublicKey) *Peer {
	if m := pl.trust.Roster().ByLinkKey(key, format.DeviceID{}); m != nil {
		return pl.Get(m.ID)
	}
	return nil
}

// IsUnheard reports whether a link key is that of a peer of which no statement is held.
func (pl *List) IsUnheard(key format.PublicKey) bool {
	p := pl.LinkedPeer(key)
	return p != nil && p.Stated.Counter == 0
}
