package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
)

// announceAct tells the owner of a newly stored act. What happened before a device
// joined is not news to it.
func (r *Replica) announceAct(rev *format.Revision) {
	switch {
	case r.state.Joining != nil, r.trust.Roster().IsRoll(rev):
	case rev.Kind == format.Admit:
		r.trust.AnnounceChange(rev, rev.Op.Device.ID())
	case rev.Kind == format.Servers:
		r.announceServers(rev)
	case rev.Kind == format.HandOver && len(rev.Op.Brought) > 0 && rev.Op.Salvaged:
		r.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{rev.Author}, Detail: findings.MadeUp})
	case rev.Kind == format.HandOver && len(rev.Op.Brought) > 0:
		r.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{rev.Author}, Detail: rev.Kind.String()})
	case rev.Kind == format.Approve:
		r.trust.AnnounceChange(rev, *rev.Op.Target)
	case rev.Kind == format.Keep && rev.Author != r.local.ID && !rev.Op.Late:
		// A stolen device can sign one while it is locked.
		for _, cut := range rev.Op.Cuts {
			if cut.Tips != nil {
				r.trust.AnnounceChange(rev, cut.Device)
			}
		}
	case rev.Kind == format.Remove && !r.trust.Roster().Void(rev) && rev.Op.Repeats == nil:
		r.trust.AnnounceRemoval(rev)
	}
}

// standingChanged raises the alarms that a new roster calls for, and ends those that it settles.
func (r *Replica) standingChanged(before *membership.Roster) {
	for _, m := range r.trust.Roster().Members {
		if m.Standing() == membership.Removed {
			r.findings.Resolve(findings.Stale, m.ID)
			r.findings.Resolve(findings.Equivocation, m.ID)
			r.findings.Resolve(findings.Disputed, m.ID)
		}
		for _, a := range r.trust.Roster().Contested(m) {
			f := findings.Finding{Kind: findings.Contested, Devices: []format.DeviceID{a.Author, m.ID}}
			if (m.ID == r.local.ID || r.trust.Roster().SignedByFolderOf(m.ID, r.trust.Roster().Get(a.Author).Removals)) && r.state.Joining == nil && r.findings.Get(f.Name()) == nil {
				r.findings.Report(f)
			}
		}
	}
	r.announceRepeats(before)
	r.rollsChanged(before)
	switch was, is := before.Get(r.local.ID), r.trust.Self(); {
	case was == nil || was.Standing() == is.Standing():
	case is.Paired():
		r.findings.EndUnpaired()
		r.cfg.Observer.Readmitted()
	default:
		r.findings.Report(r.trust.UnpairedFinding())
	}
}
