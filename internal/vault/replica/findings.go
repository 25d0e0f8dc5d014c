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
	case r.state.Joining != nil, r.roster.IsRoll(rev):
	case rev.Kind == format.Admit:
		r.announceChange(rev, rev.Op.Device.ID())
	case rev.Kind == format.Servers:
		r.announceServers(rev)
	case rev.Kind == format.HandOver && len(rev.Op.Brought) > 0 && rev.Op.Salvaged:
		r.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{rev.Author}, Detail: findings.MadeUp})
	case rev.Kind == format.HandOver && len(rev.Op.Brought) > 0:
		r.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{rev.Author}, Detail: rev.Kind.String()})
	case rev.Kind == format.Approve:
		r.announceChange(rev, *rev.Op.Target)
	case rev.Kind == format.Keep && rev.Author != r.local.ID && !rev.Op.Late:
		// A stolen device can sign one while it is locked.
		for _, cut := range rev.Op.Cuts {
			if cut.Tips != nil {
				r.announceChange(rev, cut.Device)
			}
		}
	case rev.Kind == format.Remove && !r.roster.Void(rev) && rev.Op.Repeats == nil:
		r.announceRemoval(rev)
	}
}

func (r *Replica) announceRemoval(rev *format.Revision) {
	for _, cut := range rev.Op.Cuts {
		r.announceChange(rev, cut.Device)
	}
}

func (r *Replica) announceChange(rev *format.Revision, target format.DeviceID) {
	if r.roster.Get(target) != nil {
		r.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{rev.Author, target}, Detail: rev.Kind.String()})
	}
}

// standingChanged raises the alarms that a new roster calls for, and ends those that it settles.
func (r *Replica) standingChanged(before *membership.Roster) {
	for _, m := range r.roster.Members {
		if m.Standing() == membership.Removed {
			r.findings.Resolve(findings.Stale, m.ID)
			r.findings.Resolve(findings.Equivocation, m.ID)
			r.findings.Resolve(findings.Disputed, m.ID)
		}
		for _, a := range r.roster.Contested(m) {
			f := findings.Finding{Kind: findings.Contested, Devices: []format.DeviceID{a.Author, m.ID}}
			if (m.ID == r.local.ID || r.roster.SignedByFolderOf(m.ID, r.roster.Get(a.Author).Removals)) && r.state.Joining == nil && r.findings.Get(f.Name()) == nil {
				r.findings.Report(f)
			}
		}
	}
	r.announceRepeats(before)
	r.rollsChanged(before)
	switch was, is := before.Get(r.local.ID), r.Self(); {
	case was == nil || was.Standing() == is.Standing():
	case is.Paired():
		r.findings.EndUnpaired()
		r.cfg.Observer.Readmitted()
	default:
		r.findings.Report(r.unpairedFinding())
	}
}
