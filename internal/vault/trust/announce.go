package trust

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
)

func (ac *Acts) AnnounceRemoval(rev *format.Revision) {
	for _, cut := range rev.Op.Cuts {
		ac.AnnounceChange(rev, cut.Device)
	}
}

func (ac *Acts) AnnounceChange(rev *format.Revision, target format.DeviceID) {
	if ac.roster.Get(target) != nil {
		ac.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{rev.Author, target}, Detail: rev.Kind.String()})
	}
}

// UnpairedFinding says that this device is out. If that is for a removal which missed its recovery, the owner may have made both.
func (ac *Acts) UnpairedFinding() findings.Finding {
	f := findings.Finding{Kind: findings.Unpaired, Devices: []format.DeviceID{ac.local.ID}}
	names := func(a *format.Revision) bool {
		return a.Op.Repeats == nil && slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool { return c.Device == ac.local.ID })
	}
	if removals := ac.Self().Removals; removals != nil && !slices.ContainsFunc(removals, names) {
		f.Detail = findings.Recovered
	}
	return f
}

// AnnounceRoll tells the owner of a new roll, and of the devices that it has brought back.
func (ac *Acts) AnnounceRoll(roll *format.Revision, before *membership.Roster) {
	ac.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{roll.Author, *roll.Op.Target}, Detail: findings.Rolled})
	for _, id := range roll.Op.Roll.Members {
		if was := before.Get(id); was != nil && !was.Paired() && ac.roster.Get(id).Paired() && id != *roll.Op.Target {
			ac.AnnounceChange(roll, id)
		}
	}
}

// JudgeContests ends the alarms that the rolls have decided, and raises one if rolls have crossed.
// That names the paper key for the device of an earlier release's takeover, which may be unknown here.
func (ac *Acts) JudgeContests() {
	judged := func(id format.DeviceID) bool { m := ac.roster.Get(id); return m.Paired() || m != nil && m.LeftOut() }
	ac.findings.ResolveAll(func(f *findings.Finding) bool {
		decided := f.Detail == findings.CrossedRolls || f.Detail == "" && slices.ContainsFunc(f.Devices, judged)
		return f.Kind == findings.Contested && decided && !f.Resolved && !ac.roster.RollsDisagree()
	})
	if !ac.roster.RollsDisagree() {
		return
	}
	rolls, other := ac.roster.Rolls(), ac.roster.Paper.ID
	slices.SortFunc(rolls, func(a, b *format.Revision) int { return cmp.Compare(ac.stored[a.Hash].Pos, ac.stored[b.Hash].Pos) })
	if len(rolls) > 1 {
		other = *rolls[len(rolls)-1].Op.Target
	}
	ac.findings.Report(findings.Finding{Kind: findings.Contested, Devices: []format.DeviceID{*rolls[0].Op.Target, other}, Detail: findings.CrossedRolls})
}
