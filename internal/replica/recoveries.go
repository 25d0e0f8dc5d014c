package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/membership"
)

// reportOutlived says that a removed device is paired under new keys. By the clocks, the owner had it back by then.
// Every device that learns of it says so, since the remover may be the paper key, or have other keys by now.
func (r *Replica) reportOutlived(before *membership.Roster) {
	for _, m := range r.roster.Members {
		if m.Outlived == nil || m.ID == r.id {
			continue
		}
		f := Finding{Kind: Contested, Devices: []format.DeviceID{m.ID}, Detail: Recovered}
		was := before.Get(m.ID)
		news := func(a *format.Revision) bool {
			return a.Author == r.id || r.state.Joining == nil && (!was.Paired() || !slices.Contains(was.Outlived, a))
		}
		switch known := r.finding(f.id()); {
		case known == nil && m.Paired() && slices.ContainsFunc(m.Outlived, news):
			r.Report(f)
		case known != nil && !known.Resolved && !m.Paired():
			known.Resolved = true
			r.saveFinding(known)
		}
	}
}
