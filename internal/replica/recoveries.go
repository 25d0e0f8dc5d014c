package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/membership"
)

// reportOutlived says that a removed device is paired under new keys. By the clocks, the owner had it back by then.
// Every device that learns of it says so, since the remover may be the paper key, or have other keys by now.
// A thief must not end the alarm by renewing those keys, or by handing on to a machine of his own.
func (r *Replica) reportOutlived(before *membership.Roster) {
	for _, m := range r.roster.Members {
		if m.Outlived == nil || r.roster.Folder(r.Self())[m.ID] {
			continue
		}
		f := Finding{Kind: Contested, Devices: []format.DeviceID{m.ID}, Detail: Recovered}
		lives, lived := r.roster.LivesOn(m.ID), before.LivesOn(m.ID)
		news := func(a *format.Revision) bool {
			return a.Author == r.id || r.state.Joining == nil && (!lived || !slices.Contains(before.Get(m.ID).Outlived, a))
		}
		switch known := r.finding(f.id()); {
		case known == nil && lives && slices.ContainsFunc(m.Outlived, news):
			r.Report(f)
		case known != nil && !known.Resolved && !lives:
			known.Resolved = true
			r.saveFinding(known)
		}
	}
}

// recoveriesAfter returns the admissions by which the paper key has given new keys to a device, or to a later identity of its.
func (r *Replica) recoveriesAfter(id format.DeviceID) []*format.Revision {
	return r.actsBy(r.roster.Paper.ID, func(a *act) bool { return r.roster.Folder(r.roster.Predecessor(a.Revision))[id] })
}
