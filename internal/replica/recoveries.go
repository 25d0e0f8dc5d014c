package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
)

// This file has what a recovery says of its place in time, and the alarms for one that has crossed something.

// clockIsBehind reports whether this copy has stored something at a time that is yet to come. It goes by
// the copy's own notes, since a thief chooses the times of his revisions.
func (r *Replica) clockIsBehind() bool {
	latest := r.wall
	for _, a := range r.acts {
		latest = max(latest, a.stored)
	}
	for _, n := range r.graph.Log() {
		latest = max(latest, n.Stored)
	}
	return latest-r.wall > skewLimit.Milliseconds()
}

// reportOutlived tells a remover that its target is paired under new keys. By the clocks, the owner had it back by then.
func (r *Replica) reportOutlived() {
	for _, m := range r.roster.Members {
		if m.Outlived == nil {
			continue
		}
		f := Finding{Kind: Contested, Devices: []format.DeviceID{m.ID}, Detail: Recovered}
		ours := func(a *format.Revision) bool { return a.Author == r.id }
		switch known := r.finding(f.id()); {
		case known == nil && m.Paired() && slices.ContainsFunc(m.Outlived, ours):
			r.Report(f)
		case known != nil && !known.Resolved && !m.Paired():
			known.Resolved = true
			r.saveFinding(known)
		}
	}
}

// contestRecovery raises an alarm if the acts of a stranger's letter show a recovery that cannot be put before or after
// this device's. Each then leaves the other out, and only the owner can say which is to go on.
func (r *Replica) contestRecovery(m *Mail) {
	f := Finding{Kind: Contested, Detail: TwoRecoveries}
	if !r.Self().Paired() || r.state.Joining != nil || r.finding(f.id()) != nil {
		return
	}
	if i := slices.IndexFunc(m.acts[:min(len(m.acts), maxTrial)], r.crossesUndated); i >= 0 && m.acts[i].SignedBy(r.roster.Paper.Identity) {
		r.Report(f)
	}
}

// crossesUndated reports whether an act is a new takeover that is undated, or knows nothing of a stored one that is.
func (r *Replica) crossesUndated(a *format.Revision) bool {
	if a.Author != r.roster.Paper.ID || r.acts[a.Hash] != nil || a.Kind != format.Remove || a.Op.Takeover == nil {
		return false
	}
	unknown := func(h format.Hash) bool { return !slices.Contains(a.Op.Takeover, h) }
	return a.Op.Undated != nil || slices.ContainsFunc(r.roster.Undated(), unknown)
}
