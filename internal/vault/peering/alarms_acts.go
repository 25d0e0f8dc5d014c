package peering

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/membership"
)

// Contest looks in a letter from a removed folder for a removal that contradicts ours, under whichever of its keys.
// Such a removal is reported, and has no effect. roster may have admissions that only the letter has.
func (al *Alarms) Contest(m *mail.Mail, roster *membership.Roster, sender *membership.Member) {
	if sender == nil {
		return
	}
	against, folder := roster.Reaching(sender), roster.Ancestry(sender)
	known := roster.Latest(sender, func(o *membership.Member) bool { return al.trust.Roster().Get(o.ID) != nil })
	if len(against) == 0 || known == nil || known.LeftOut() {
		return
	}
	offered := slices.Concat(m.ParsedActs, m.ParsedRevisions)
	for _, rev := range offered[:min(len(offered), mail.MaxTrial)] {
		if rev.Kind != format.Remove || !folder[rev.Author] || al.trust.Get(rev.Hash) != nil || roster.Get(rev.Author).Paired() {
			continue
		}
		if len(rev.Op.Cuts) == 1 && folder[rev.Op.Cuts[0].Device] && roster.Replaces(rev, rev.Op.Cuts[0]) {
			continue
		}
		strikes := func(cut format.Cut) bool {
			return cut.Device == al.local.ID || al.trust.Roster().Get(cut.Device) != nil && !folder[cut.Device] && roster.SignedByFolderOf(cut.Device, against)
		}
		i := slices.IndexFunc(rev.Op.Cuts, strikes)
		if i < 0 {
			continue
		}
		f := findings.Finding{Kind: findings.Contested, Devices: []format.DeviceID{known.ID, rev.Op.Cuts[i].Device}}
		if al.findings.Get(f.Name()) == nil && rev.SignedBy(roster.Get(rev.Author).Identity) {
			al.findings.Report(f)
		}
	}
}

// AnnounceAct tells the owner of a newly stored act. What happened before a device
// joined is not news to it.
func (al *Alarms) AnnounceAct(rev *format.Revision) {
	if rev.Kind == format.Approve {
		al.forgetAsks()
	}
	switch {
	case al.local.Joining != nil, al.trust.Roster().IsRoll(rev):
	case rev.Kind == format.Admit:
		al.trust.AnnounceChange(rev, rev.Op.Device.ID())
	case rev.Kind == format.Serve:
		al.places.AnnounceOwn(rev)
	case rev.Kind == format.Servers:
		al.places.AnnounceServers(rev)
	case rev.Kind == format.HandOver && len(rev.Op.Brought) > 0 && rev.Op.Salvaged:
		al.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{rev.Author}, Detail: findings.MadeUp})
	case rev.Kind == format.HandOver && len(rev.Op.Brought) > 0:
		al.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{rev.Author}, Detail: rev.Kind.String()})
	case rev.Kind == format.Rename && al.trust.Roster().Get(*rev.Op.Target) != nil:
		al.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{rev.Author, *rev.Op.Target}, Detail: findings.OfRename(rev.Hash)})
	case rev.Kind == format.Approve:
		al.trust.AnnounceChange(rev, *rev.Op.Target)
	case rev.Kind == format.Keep && rev.Author != al.local.ID && !rev.Op.Late:
		al.endFalseKeeps(rev.Author)
		// A stolen device can sign one while it is locked.
		for _, cut := range rev.Op.Cuts {
			if cut.Tips != nil {
				al.trust.AnnounceChange(rev, cut.Device)
			}
		}
	case rev.Kind == format.Remove && !al.trust.Roster().Void(rev) && rev.Op.Repeats == nil:
		al.trust.AnnounceRemoval(rev)
	}
}

// StandingChanged raises the alarms that a new roster calls for, and ends those that it settles.
func (al *Alarms) StandingChanged(before *membership.Roster) {
	for _, m := range al.trust.Roster().Members {
		if m.Standing() == membership.Removed {
			al.findings.Resolve(findings.Stale, m.ID)
			al.findings.Resolve(findings.Copied, m.ID)
			al.findings.Resolve(findings.Equivocation, m.ID)
			al.findings.Resolve(findings.Disputed, m.ID)
			al.endFalseKeeps(m.ID)
		}
		for _, a := range al.trust.Roster().Contested(m) {
			f := findings.Finding{Kind: findings.Contested, Devices: []format.DeviceID{a.Author, m.ID}}
			if (m.ID == al.local.ID || al.trust.Roster().SignedByFolderOf(m.ID, al.trust.Roster().Get(a.Author).Removals)) && al.local.Joining == nil && al.findings.Get(f.Name()) == nil {
				al.findings.Report(f)
			}
		}
	}
	al.announceRepeats(before)
	al.rollsChanged(before)
	al.places.AnnounceUndone(before)
	switch was, is := before.Get(al.local.ID), al.trust.Self(); {
	case was == nil || was.Standing() == is.Standing():
	case is.Paired():
		al.findings.EndUnpaired()
		al.observer.Readmitted()
	default:
		al.findings.Report(al.trust.UnpairedFinding())
	}
}

// Earlier releases signed removals that repeat others. Such a one stands only while one of those does.

// announceRepeats tells the owner of the repeats that have just taken effect, if a device would be paired without them.
// An honest one is no news, but a thief can mark any removal as a repeat.
func (al *Alarms) announceRepeats(before *membership.Roster) {
	stood := map[format.Hash]bool{}
	for _, a := range before.Of(format.Remove) {
		stood[a.Hash] = !before.Void(a)
	}
	fresh := func(a *format.Revision) bool {
		return a.Kind == format.Remove && a.Op.Repeats != nil && !stood[a.Hash] && !al.trust.Roster().Void(a)
	}
	if al.local.Joining != nil || !slices.ContainsFunc(al.trust.Roster().Acts, fresh) {
		return
	}
	without := al.trust.RosterOf(slices.DeleteFunc(slices.Clone(al.trust.Roster().Acts), fresh))
	if !slices.ContainsFunc(without.Members, func(m *membership.Member) bool { return m.Paired() && !al.trust.Roster().Get(m.ID).Paired() }) {
		return
	}
	for _, a := range al.trust.Roster().Acts {
		if fresh(a) {
			al.trust.AnnounceRemoval(a)
		}
	}
}

// rollsChanged announces the new rolls, and judges the alarms anew.
func (al *Alarms) rollsChanged(before *membership.Roster) {
	rolls := al.trust.Roster().Rolls()
	if slices.Equal(rolls, before.Rolls()) && al.trust.Roster().RollsDisagree() == before.RollsDisagree() || al.local.Joining != nil {
		return
	}
	for _, roll := range rolls {
		if !slices.Contains(before.Rolls(), roll) {
			al.trust.AnnounceRoll(roll, before)
		}
	}
	al.trust.JudgeContests()
}

// HeedStoredRolls follows an upgrade. An earlier release stores rolls and judges without them, so its alarms may be wrong now.
func (al *Alarms) HeedStoredRolls() {
	if al.trust.Roster().Rolls() == nil || al.local.Joining != nil {
		return
	}
	al.trust.JudgeContests()
	if al.trust.Self().Paired() {
		al.findings.EndUnpaired()
	} else if !al.findings.Any(func(f *findings.Finding) bool { return f.Kind == findings.Unpaired && !f.Resolved }) {
		al.findings.Report(al.trust.UnpairedFinding())
	}
}
