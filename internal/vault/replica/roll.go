package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
)

// Each use of the paper key on the membership signs a roll: the owner's list of the members. Package membership
// has the rule. This file signs rolls, and takes them in.

// ErrPaperKey refuses a paper key of another vault.
var ErrPaperKey = errors.New("that is not this vault's paper key")

func (r *Replica) asPaper(paper *crypt.Device) (writer, error) {
	r.Tick()
	if paper.Identity.ID() != r.roster.Paper.ID {
		return writer{}, ErrPaperKey
	}
	return writer{r.roster.Paper.ID, paper.Link, paper.Author}, nil
}

// RollPlan says what a roll would do to the other devices.
type RollPlan struct {
	// Stay are on its list, and Leave are removed by it.
	Stay, Leave []*membership.Member
}

// planRoll lists the devices that are named, or if none is, the paired ones. It passes over the signer's and the ousted one.
func (r *Replica) planRoll(named []format.DeviceID, signer, ousted *membership.Member, name string) (plan RollPlan, err error) {
	for _, id := range named {
		if m := r.listed(id); m == nil || m.Paper {
			return plan, fmt.Errorf("device: %w", findings.ErrNotFound)
		}
		if ousted != nil && id == ousted.ID {
			return plan, fmt.Errorf("%q cannot be both removed and kept", ousted.Name)
		}
	}
	for _, m := range r.Listed() {
		switch {
		case m.Paper, m == signer, ousted != nil && m.ID == ousted.ID:
		case slices.Contains(named, m.ID), len(named) == 0 && m.Paired():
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
			return plan, fmt.Errorf("%q: %w", m.Name, ErrNameTaken)
		}
	}
	return plan, nil
}

// PlanOverruling says what Overrule would do.
func (r *Replica) PlanOverruling(id format.DeviceID, keep ...format.DeviceID) (RollPlan, error) {
	target := r.listed(id)
	switch {
	case target == nil || target.Paper:
		return RollPlan{}, fmt.Errorf("device: %w", findings.ErrNotFound)
	case id == r.local.ID:
		return RollPlan{}, errRemovesItself
	}
	plan, err := r.planRoll(keep, r.Self(), target, r.Self().Name)
	plan.Leave = append([]*membership.Member{target}, plan.Leave...)
	return plan, err
}

// Overrule has the paper key remove a device, which may be removed already, and list the members: this device, and those in
// keep, or if that is empty, the others that are paired here. It works on a device that is out, and returns those that are back.
func (r *Replica) Overrule(paper *crypt.Device, id format.DeviceID, keep ...format.DeviceID) (back []*membership.Member, err error) {
	w, err := r.asPaper(paper)
	switch {
	case err != nil:
		return nil, err
	case r.author == nil:
		return nil, findings.ErrLocked
	case r.state.Joining != nil:
		return nil, findings.ErrJoining
	}
	plan, err := r.PlanOverruling(id, keep...)
	if err != nil {
		return nil, err
	}
	before := r.roster
	if err = r.callRoll(w, plan, membership.Call{Ousted: &id}); err == nil && r.Self().Paired() {
		err = r.shareKeys(true)
	}
	r.tx.Fail(err) // Half a roll must not be written.
	return slices.DeleteFunc(slices.Clone(r.roster.Members), func(m *membership.Member) bool {
		return !m.Paired() || before.Get(m.ID).Paired()
	}), err
}

// callRoll carries out a plan. The plain removals come first, so that the roll settles them. They move the vault
// to a new address, which a roll cannot hold, since anyone may be shown that.
func (r *Replica) callRoll(w writer, plan RollPlan, call membership.Call) error {
	for _, m := range slices.Concat(plan.Stay, plan.Leave) {
		r.takeIn(m.ID)
	}
	call.Members = append(idsOf(plan.Stay), r.local.ID)
	// An earlier release reads no roll, and hears a device that it takes to be removed only if an overruling undoes that.
	cut := func(id format.DeviceID) format.Cut { return r.cutSparing(id, call.Members) }
	if err := r.removeWithCuts(w, format.Op{Ousts: true, Overrules: call.Ousted != nil}, cut, idsOf(plan.Leave)); err != nil {
		return err
	}
	return r.signRoll(w, call)
}

// cutSparing is cutOf, without the device's removals of some others.
func (r *Replica) cutSparing(id format.DeviceID, spared []format.DeviceID) format.Cut {
	cut := r.cutOf(id)
	cut.Acts = slices.DeleteFunc(cut.Acts, func(h format.Hash) bool {
		a := r.acts[h]
		return a.Kind == format.Remove && slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool { return slices.Contains(spared, c.Device) })
	})
	return cut
}

func idsOf(members []*membership.Member) (ids []format.DeviceID) {
	for _, m := range members {
		ids = append(ids, m.ID)
	}
	return ids
}

func (r *Replica) signRoll(w writer, call membership.Call) error {
	r.review()
	roll, exits := r.roster.Draft(call)
	op := &format.Op{Target: new(r.local.ID), Roll: roll, Exact: true}
	for _, exit := range exits {
		op.Cuts = append(op.Cuts, format.Cut{Device: exit.ID, Tips: r.exitTips(exit.Member), Acts: exit.Keeps})
	}
	trimTips(op.Cuts)
	r.proveCuts(op, r.latestCuts(op.Cuts))
	_, err := r.write(w, format.Header{Kind: format.Approve, Op: op}, nil)
	return err
}

// exitTips returns how far a roll lets the edits of a removed device apply: within its bounds, and under the bases in use here.
func (r *Replica) exitTips(m *membership.Member) []format.Ref {
	tips := r.kept(m)
	if r.admittedOld(m.ID) {
		tips = slices.Concat(tips, r.oldKept(m))
	}
	// A tip that is yet to come is proved by no meeting of two bounds.
	for _, t := range m.Bounds[0].Tips {
		if !slices.ContainsFunc(m.Bounds, func(b *membership.Bound) bool { return !slices.Contains(b.Tips, t) }) {
			tips = append(tips, t)
		}
	}
	// A device that is out has judged its bases without the removals that came since.
	for _, k := range r.usableBases() {
		if under := k.standsFor(m.ID); r.Self().Paired() && r.local.Graph.ContentBetween(m.ID, tips, under) {
			tips = slices.Concat(tips, under)
		}
	}
	tips = slices.DeleteFunc(tips, func(t format.Ref) bool { return t.Author != m.ID })
	slices.SortFunc(tips, format.Ref.Compare)
	return slices.Compact(tips)
}

// latestCuts returns the cuts of the devices that were removed last. A roll has no room to prove more.
func (r *Replica) latestCuts(cuts []format.Cut) []format.Cut {
	cuts = slices.DeleteFunc(slices.Clone(cuts), func(c format.Cut) bool { return len(c.Tips) == 0 })
	removedAt := func(c format.Cut) (pos uint64) {
		for _, a := range r.roster.Get(c.Device).Removals {
			pos = max(pos, r.acts[a.Hash].pos)
		}
		return pos
	}
	slices.SortStableFunc(cuts, func(a, b format.Cut) int { return cmp.Compare(removedAt(b), removedAt(a)) })
	return cuts[:min(len(cuts), format.MaxCuts)]
}

// trimTips makes some cuts fit a roll. Only a thief's devices have many branches, and what is left out of those is held.
func trimTips(cuts []format.Cut) {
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

// rollsInForce returns as many of those as an admission has room to name.
func (r *Replica) rollsInForce() []*format.Revision {
	const most = 16
	rolls := r.roster.Rolls()
	return rolls[:min(len(rolls), most)]
}

// takeRolls stores the rolls in a letter whoever has brought it, since two devices that each take the other to be out
// could never hear of both. The admissions that a roll has seen come with it: they say who is on its list.
func (r *Replica) takeRolls(m *Mail) {
	if r.state.Joining != nil || !slices.ContainsFunc(m.acts[:min(len(m.acts), maxTrial)], r.roster.IsRoll) {
		return
	}
	acts, roster := r.trial(m, func(a *format.Revision) bool { return vouches(a) && a.Whole() })
	needed := func(a *format.Revision) bool { return roster.IsRoll(a) || roster.Settles(a) }
	kept := map[*format.Revision]bool{}
	for _, a := range acts { // Each follows the admission of its signer.
		admission := roster.Get(a.Author).Admission
		kept[a] = needed(a) && (r.roster.Get(a.Author) != nil || kept[admission])
	}
	r.enact(slices.DeleteFunc(acts, func(a *format.Revision) bool { return !kept[a] })...)
	m.Sender = r.roster.ByLinkKey(m.Key, m.claimed())
}

// takeMembersRemovals stores the removals that paired devices have signed, from the letter of one that a roll may have suspended.
// It may be the only device left that has them, as when their signer has had new keys since. sender may be nil.
func (r *Replica) takeMembersRemovals(m *Mail, sender *membership.Member) {
	if sender == nil || sender.Standing() != membership.Suspended || r.roster.Rolls() == nil || r.state.Joining != nil {
		return
	}
	acts, _ := r.trial(m, func(a *format.Revision) bool {
		return a.Kind == format.Remove && isIntact(a) && r.roster.Get(a.Author).Paired() && !r.endsRemovedKeys(a)
	})
	r.enact(acts...)
}

// endsRemovedKeys reports whether a recovery's removal only ends keys that a roll has removed. That is no verdict on their edits,
// but would hold them all: it has no links, and only the suspended folder has its cut's tip.
func (r *Replica) endsRemovedKeys(a *format.Revision) bool {
	return a.Author == r.roster.Paper.ID && !slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool {
		m := r.roster.Get(c.Device)
		return m == nil || !m.LeftOut() || !r.roster.Replaces(a, c)
	})
}

// announceRoll tells the owner of a new roll, and of the devices that it has brought back.
func (r *Replica) announceRoll(roll *format.Revision, before *membership.Roster) {
	r.findings.Report(findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{roll.Author, *roll.Op.Target}, Detail: findings.Rolled})
	for _, id := range roll.Op.Roll.Members {
		if was := before.Get(id); was != nil && !was.Paired() && r.roster.Get(id).Paired() && id != *roll.Op.Target {
			r.announceChange(roll, id)
		}
	}
}

// rollsChanged announces the new rolls, and judges the alarms anew.
func (r *Replica) rollsChanged(before *membership.Roster) {
	rolls := r.roster.Rolls()
	if slices.Equal(rolls, before.Rolls()) && r.roster.RollsDisagree() == before.RollsDisagree() || r.state.Joining != nil {
		return
	}
	for _, roll := range rolls {
		if !slices.Contains(before.Rolls(), roll) {
			r.announceRoll(roll, before)
		}
	}
	r.judgeContests()
}

// judgeContests ends the alarms that the rolls have decided, and raises one if rolls have crossed.
// That names the paper key for the device of an earlier release's takeover, which may be unknown here.
func (r *Replica) judgeContests() {
	judged := func(id format.DeviceID) bool { m := r.roster.Get(id); return m.Paired() || m != nil && m.LeftOut() }
	r.findings.ResolveAll(func(f *findings.Finding) bool {
		decided := f.Detail == findings.CrossedRolls || f.Detail == "" && slices.ContainsFunc(f.Devices, judged)
		return f.Kind == findings.Contested && decided && !f.Resolved && !r.roster.RollsDisagree()
	})
	if !r.roster.RollsDisagree() {
		return
	}
	rolls, other := r.roster.Rolls(), r.roster.Paper.ID
	slices.SortFunc(rolls, func(a, b *format.Revision) int { return cmp.Compare(r.acts[a.Hash].pos, r.acts[b.Hash].pos) })
	if len(rolls) > 1 {
		other = *rolls[len(rolls)-1].Op.Target
	}
	r.findings.Report(findings.Finding{Kind: findings.Contested, Devices: []format.DeviceID{*rolls[0].Op.Target, other}, Detail: findings.CrossedRolls})
}

// heedStoredRolls follows an upgrade. An earlier release stores rolls and judges without them, so its alarms may be wrong now.
func (r *Replica) heedStoredRolls() {
	if r.roster.Rolls() == nil || r.state.Joining != nil {
		return
	}
	r.judgeContests()
	if r.Self().Paired() {
		r.findings.EndUnpaired()
	} else if !r.findings.Any(func(f *findings.Finding) bool { return f.Kind == findings.Unpaired && !f.Resolved }) {
		r.findings.Report(r.unpairedFinding())
	}
}

// standsFor returns the tips of a device's that must apply for a checkpoint to.
func (k *checkpoint) standsFor(id format.DeviceID) []format.Ref {
	if k.Author == id {
		return append(slices.Clip(k.applied(id)), k.Ref())
	}
	return k.applied(id)
}
