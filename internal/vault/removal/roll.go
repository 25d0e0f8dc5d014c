package removal

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/records"
)

// RollPlan says what a roll would do to the other devices.
type RollPlan struct {
	// Stay are on its list, and Leave are removed by it.
	Stay, Leave []*membership.Member
}

// planRoll lists the devices that are named, or if none is, the paired ones but for the browsers that the ousted one hosts.
// It passes over the signer's and the ousted one.
func (dr *Drafter) planRoll(named []format.DeviceID, signer, ousted *membership.Member, name string) (plan RollPlan, err error) {
	for _, id := range named {
		if m := dr.strangers.Find(id); m == nil || m.Paper {
			return plan, fmt.Errorf("device: %w", records.ErrNotFound)
		}
		if ousted != nil && id == ousted.ID {
			return plan, fmt.Errorf("%q cannot be both removed and kept", ousted.Name)
		}
	}
	hosted := dr.trust.Roster().HostedBy(ousted)
	for _, m := range dr.strangers.Listed() {
		switch {
		case m.Paper, m == signer, ousted != nil && m.ID == ousted.ID:
		case slices.Contains(named, m.ID), len(named) == 0 && m.Paired() && !slices.Contains(hosted, m):
			plan.Stay = append(plan.Stay, m)
		case m.Paired():
			plan.Leave = append(plan.Leave, m)
		}
	}
	if len(plan.Stay) >= format.MaxPaired {
		return plan, fmt.Errorf("a vault has at most %d paired devices: name those that stay", format.MaxPaired)
	}
	// Pairings that crossed may have left two paired devices with one name, but a roll adds no such pair.
	for _, m := range plan.Stay {
		twin := func(o *membership.Member) bool { return o != m && !m.Paired() && names.Same(o.Name, m.Name) }
		if names.Same(m.Name, name) && (!m.Paired() || ousted == nil) || slices.ContainsFunc(plan.Stay, twin) {
			return plan, fmt.Errorf("%q: %w; %q is free", m.Name, ErrNameTaken, dr.trust.Roster().FreeName(m.Name, format.MaxName))
		}
	}
	return plan, nil
}

// PlanOverruling says what Overrule would do.
func (dr *Drafter) PlanOverruling(id format.DeviceID, keep ...format.DeviceID) (RollPlan, error) {
	target := dr.strangers.Find(id)
	switch {
	case target == nil || target.Paper:
		return RollPlan{}, fmt.Errorf("device: %w", records.ErrNotFound)
	case id == dr.local.ID:
		return RollPlan{}, ErrRemovesItself
	}
	plan, err := dr.planRoll(keep, dr.trust.Self(), target, dr.trust.Self().Name)
	plan.Leave = append([]*membership.Member{target}, plan.Leave...)
	return plan, err
}

// CutSparing is CutOf, without the device's removals of some others.
func (dr *Drafter) CutSparing(id format.DeviceID, spared []format.DeviceID) format.Cut {
	cut := dr.CutOf(id)
	cut.Acts = slices.DeleteFunc(cut.Acts, func(h format.Hash) bool {
		a := dr.trust.Get(h)
		return a.Kind == format.Remove && slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool { return slices.Contains(spared, c.Device) })
	})
	return cut
}

// ExitTips returns how far a roll lets the edits of a removed device apply: within its bounds, and under the bases in use here.
func (dr *Drafter) ExitTips(m *membership.Member) []format.Ref {
	tips := dr.checkpoints.Kept(m)
	if dr.seals.AdmittedOld(m.ID) {
		tips = slices.Concat(tips, dr.lineage.OldKept(m))
	}
	// A tip that is yet to come is proved by no meeting of two bounds.
	for _, t := range m.Bounds[0].Tips {
		if !slices.ContainsFunc(m.Bounds, func(b *membership.Bound) bool { return !slices.Contains(b.Tips, t) }) {
			tips = append(tips, t)
		}
	}
	// A device that is out has judged its bases without the removals that came since.
	for _, k := range dr.checkpoints.UsableBases() {
		if under := k.StandsFor(m.ID); dr.trust.Self().Paired() && dr.local.Graph.ContentBetween(m.ID, tips, under) {
			tips = slices.Concat(tips, under)
		}
	}
	tips = slices.DeleteFunc(tips, func(t format.Ref) bool { return t.Author != m.ID })
	slices.SortFunc(tips, format.Ref.Compare)
	return slices.Compact(tips)
}

// TrimTips makes some cuts fit a roll. Only a thief's devices have many branches, and what is left out of those is held.
func TrimTips(cuts []format.Cut) {
	for most := format.MaxTips; ; most /= 2 {
		total := 0
		for i, c := range cuts {
			cuts[i].Tips = c.Tips[max(len(c.Tips)-most, 0):]
			total += len(cuts[i].Tips)
		}
		if total <= format.MaxRollTips {
			return
		}
	}
}

// ErrNameTaken refuses a device whose name a paired one has.
var ErrNameTaken = errors.New("a paired device has that name already")

var ErrRemovesItself = errors.New("a device cannot remove itself: do it from another one")

// PlanRecovery says what Recover would do to the other devices, if the new one had some name.
func (dr *Drafter) PlanRecovery(name string, keepOthers bool, keep ...format.DeviceID) (plan RollPlan, err error) {
	signer := dr.trust.Self()
	if dr.local.Backup {
		signer = nil // The device that wrote a backup may still be in use.
	}
	if keepOthers {
		return dr.planRoll(keep, signer, nil, name)
	}
	for _, m := range dr.trust.Roster().Members {
		if !m.Paper && m != signer && m.Standing() != membership.Removed {
			plan.Leave = append(plan.Leave, m)
		}
	}
	return plan, nil
}
