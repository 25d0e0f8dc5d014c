package peering

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
)

// An agreed checkpoint, or a keep that says there was one, makes edits apply past a removal's cut. They are the owner's if
// the remover had been put back before it signed, and a thief's if after. They cannot be held, since they may be erased.
// So every value is in doubt until the owner has looked. His word travels in a settle, which needs an unlocked key.

// NotePastCuts brings those alarms up to date.
func (al *Alarms) NotePastCuts() {
	if al.local.Joining != nil || !al.trust.Self().Paired() {
		return
	}
	open := al.pastTheirCuts()
	for _, id := range open {
		al.raisePastCut(id)
	}
	al.findings.ResolveAll(func(f *findings.Finding) bool { return findings.IsPastCut(f) && !slices.Contains(open, f.Devices[0]) })
}

// pastTheirCuts returns the devices of which such edits apply, and no settle has accepted them.
func (al *Alarms) pastTheirCuts() (ids []format.DeviceID) {
	roster := al.trust.Roster()
	var inRolls []format.Ref
	for _, a := range roster.Of(format.Approve) {
		if roster.IsRoll(a) {
			inRolls = append(inRolls, a.Op.Unreviewed...)
		}
	}
	reviewed := al.reviewed(inRolls)
	for _, m := range roster.Members {
		if m.Paired() {
			continue
		}
		marked := history.Of(inRolls, m.ID)
		if al.appliesPastCut(m, reviewed) || len(marked) > 0 && al.local.Graph.ContentBetween(m.ID, reviewed, al.local.Graph.Meet(m.ID, marked, al.checkpoints.Kept(m))) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// UnreviewedIn returns the tips that a roll must mark. Its cuts take in whatever applies, which is no sign that the owner has looked.
func (al *Alarms) UnreviewedIn(roll *format.Roll) (tips []format.Ref) {
	for _, id := range al.pastTheirCuts() {
		if !slices.Contains(roll.Members, id) {
			tips = append(tips, al.applied(id)...)
		}
	}
	return tips[:min(len(tips), format.MaxTips)]
}

// applied returns the tips of what is held here of an unpaired device's, and applies.
func (al *Alarms) applied(id format.DeviceID) []format.Ref {
	return al.local.Graph.Meet(id, al.checkpoints.Kept(al.trust.Roster().Get(id)), al.local.Graph.Tips(id))
}

// raisePastCut raises the alarm for all that applies of an unpaired device's, unless the owner has been told of that.
func (al *Alarms) raisePastCut(id format.DeviceID) {
	f := findings.PastCutOf(id)
	f.Tips = al.applied(id)
	if told := al.findings.Get(f.ID); told == nil || told.Resolved || al.local.Graph.ContentBetween(id, told.Tips, f.Tips) {
		al.findings.Report(f)
	}
}

// appliesPastCut passes over the removals of releases before 0.6.0, which keeps extended as a matter of course.
func (al *Alarms) appliesPastCut(m *membership.Member, reviewed []format.Ref) bool {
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

// reviewed returns the tips up to which the owner has accepted such edits, on any unlocked device. A thief could sign
// that too, so it does not count of the signer's own edits, nor if the settle is itself past a cut or marked in a roll.
func (al *Alarms) reviewed(marked []format.Ref) (tips []format.Ref) {
	for _, a := range al.trust.Roster().Of(format.Settle) {
		signer, graph := al.trust.Roster().Get(a.Author), al.local.Graph
		leavesOut := func(b *membership.Bound) bool {
			return !graph.Under(graph.Reach(b.Meant, b.Below)).Has(a.Ref()) || graph.Under(marked).Has(a.Ref())
		}
		if a.Op.Reviewed != nil && !slices.ContainsFunc(signer.Bounds, leavesOut) {
			tips = append(tips, slices.DeleteFunc(slices.Clone(a.Op.Reviewed), func(t format.Ref) bool { return t.Author == a.Author })...)
		}
	}
	return tips
}

// ReviewedHere returns the tips that the owner has accepted on this device, and that no settle has yet.
func (al *Alarms) ReviewedHere() (tips []format.Ref) {
	for _, f := range al.findings.That(findings.IsPastCut) {
		if f.Acknowledged {
			tips = append(tips, f.Tips...)
		}
	}
	return tips[:min(len(tips), format.MaxMembers)]
}
