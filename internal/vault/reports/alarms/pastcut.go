package alarms

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/reports/findings"
)

// An agreed checkpoint, or a keep that says there was one, makes edits apply past a removal's cut. They are the owner's if
// the remover had been put back before it signed, and a thief's if after. They cannot be held, since they may be erased.
// So every value is in doubt until the owner has looked. His word travels in a settle, which needs an unlocked key.

// NotePastCuts brings those alarms up to date.
func (al *Raiser) NotePastCuts() {
	if al.local.Joining != nil || !al.trust.Self().Paired() {
		return
	}
	reviewed, open := al.reviewed(), map[format.DeviceID]bool{}
	for _, m := range al.trust.Roster().Members {
		if open[m.ID] = !m.Paired() && al.appliesPastCut(m, reviewed); open[m.ID] {
			al.RaisePastCut(m.ID)
		}
	}
	// A roll takes into its cuts whatever applied, which is no sign that the owner has looked.
	al.findings.ResolveAll(func(f *findings.Finding) bool {
		if !findings.IsPastCut(f) || open[f.Devices[0]] {
			return false
		}
		m := al.trust.Roster().Get(f.Devices[0])
		return m == nil || m.Paired() || !history.AllApply(f.Tips, al.checkpoints.Applier()) || !al.local.Graph.ContentBetween(m.ID, reviewed, f.Tips)
	})
}

// RaisePastCut raises the alarm for all that applies of an unpaired device's, unless the owner has been told of that.
func (al *Raiser) RaisePastCut(id format.DeviceID) {
	m := al.trust.Roster().Get(id)
	if m == nil || m.Paired() {
		return
	}
	f := findings.PastCutOf(id)
	f.Tips = al.local.Graph.Meet(id, al.checkpoints.Kept(m), al.local.Graph.Tips(id))
	if told := al.findings.Get(f.ID); told == nil || told.Resolved || al.local.Graph.ContentBetween(id, told.Tips, f.Tips) {
		al.findings.Report(f)
	}
}

// appliesPastCut passes over the removals of releases before 0.6.0, which keeps extended as a matter of course.
func (al *Raiser) appliesPastCut(m *membership.Member, reviewed []format.Ref) bool {
	kept := al.checkpoints.Kept(m)
	return len(kept) > 0 && slices.ContainsFunc(m.Bounds, func(b *membership.Bound) bool {
		// A tip of the cut that is yet to come may lead to all that is kept.
		if !al.local.Graph.HoldsAll(b.Meant) && history.TopOf(b.Meant, m.ID) > al.local.Graph.Top(m.ID) {
			return false
		}
		meant := slices.Concat(al.local.Graph.Reach(b.Meant, b.Below), reviewed)
		return al.local.Graph.ContentBetween(m.ID, meant, kept) && al.trust.Roster().IsExact(m, b)
	})
}

// reviewed returns the tips up to which the owner has accepted such edits, on any unlocked device.
func (al *Raiser) reviewed() (tips []format.Ref) {
	applies := al.checkpoints.Applier()
	for _, a := range al.trust.Roster().Of(format.Settle) {
		if a.Op.Reviewed != nil && applies(a.Ref()) {
			tips = append(tips, a.Op.Reviewed...)
		}
	}
	return tips
}

// ReviewedHere returns the tips that the owner has accepted on this device, and that no settle has yet.
func (al *Raiser) ReviewedHere() (tips []format.Ref) {
	for _, f := range al.findings.That(findings.IsPastCut) {
		if f.Acknowledged {
			tips = append(tips, f.Tips...)
		}
	}
	return tips[:min(len(tips), format.MaxMembers)]
}
