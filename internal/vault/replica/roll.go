package replica

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// Each use of the paper key on the membership signs a roll: the owner's list of the members. Package membership
// has the rule. This file signs rolls, and takes them in.

// ErrPaperKey refuses a paper key of another vault.
var ErrPaperKey = errors.New("that is not this vault's paper key")

func (r *Replica) asPaper(paper *crypt.Device) (writer, error) {
	r.Tick()
	if paper.Identity.ID() != r.trust.Roster().Paper.ID {
		return writer{}, ErrPaperKey
	}
	return writer{r.trust.Roster().Paper.ID, paper.Link, paper.Author}, nil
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
			return plan, fmt.Errorf("device: %w", ErrNotFound)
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
		return RollPlan{}, fmt.Errorf("device: %w", ErrNotFound)
	case id == r.local.ID:
		return RollPlan{}, errRemovesItself
	}
	plan, err := r.planRoll(keep, r.trust.Self(), target, r.trust.Self().Name)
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
		return nil, ErrLocked
	case r.state.Joining != nil:
		return nil, ErrJoining
	}
	plan, err := r.PlanOverruling(id, keep...)
	if err != nil {
		return nil, err
	}
	before := r.trust.Roster()
	if err = r.callRoll(w, plan, membership.Call{Ousted: &id}); err == nil && r.trust.Self().Paired() {
		err = r.shareKeys(true)
	}
	r.tx.Fail(err) // Half a roll must not be written.
	return slices.DeleteFunc(slices.Clone(r.trust.Roster().Members), func(m *membership.Member) bool {
		return !m.Paired() || before.Get(m.ID).Paired()
	}), err
}

// callRoll carries out a plan. The plain removals come first, so that the roll settles them. They move the vault
// to a new address, which a roll cannot hold, since anyone may be shown that.
func (r *Replica) callRoll(w writer, plan RollPlan, call membership.Call) error {
	for _, m := range slices.Concat(plan.Stay, plan.Leave) {
		r.takeIn(m.ID)
	}
	call.Members = append(trust.IdsOf(plan.Stay), r.local.ID)
	// An earlier release reads no roll, and hears a device that it takes to be removed only if an overruling undoes that.
	cut := func(id format.DeviceID) format.Cut { return r.cutSparing(id, call.Members) }
	if err := r.removeWithCuts(w, format.Op{Ousts: true, Overrules: call.Ousted != nil}, cut, trust.IdsOf(plan.Leave)); err != nil {
		return err
	}
	return r.signRoll(w, call)
}

// cutSparing is cutOf, without the device's removals of some others.
func (r *Replica) cutSparing(id format.DeviceID, spared []format.DeviceID) format.Cut {
	cut := r.cutOf(id)
	cut.Acts = slices.DeleteFunc(cut.Acts, func(h format.Hash) bool {
		a := r.trust.Get(h)
		return a.Kind == format.Remove && slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool { return slices.Contains(spared, c.Device) })
	})
	return cut
}

func (r *Replica) signRoll(w writer, call membership.Call) error {
	r.review()
	roll, exits := r.trust.Roster().Draft(call)
	op := &format.Op{Target: new(r.local.ID), Roll: roll, Exact: true}
	for _, exit := range exits {
		op.Cuts = append(op.Cuts, format.Cut{Device: exit.ID, Tips: r.exitTips(exit.Member), Acts: exit.Keeps})
	}
	trimTips(op.Cuts)
	r.proveCuts(op, r.trust.LatestCuts(op.Cuts))
	_, err := r.write(w, format.Header{Kind: format.Approve, Op: op}, nil)
	return err
}

// exitTips returns how far a roll lets the edits of a removed device apply: within its bounds, and under the bases in use here.
func (r *Replica) exitTips(m *membership.Member) []format.Ref {
	tips := r.checkpoints.Kept(m)
	if r.seals.AdmittedOld(m.ID) {
		tips = slices.Concat(tips, r.lineage.OldKept(m))
	}
	// A tip that is yet to come is proved by no meeting of two bounds.
	for _, t := range m.Bounds[0].Tips {
		if !slices.ContainsFunc(m.Bounds, func(b *membership.Bound) bool { return !slices.Contains(b.Tips, t) }) {
			tips = append(tips, t)
		}
	}
	// A device that is out has judged its bases without the removals that came since.
	for _, k := range r.checkpoints.UsableBases() {
		if under := k.StandsFor(m.ID); r.trust.Self().Paired() && r.local.Graph.ContentBetween(m.ID, tips, under) {
			tips = slices.Concat(tips, under)
		}
	}
	tips = slices.DeleteFunc(tips, func(t format.Ref) bool { return t.Author != m.ID })
	slices.SortFunc(tips, format.Ref.Compare)
	return slices.Compact(tips)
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

// takeRolls stores the rolls in a letter whoever has brought it, since two devices that each take the other to be out
// could never hear of both. The admissions that a roll has seen come with it: they say who is on its list.
func (r *Replica) takeRolls(m *Mail) {
	if r.state.Joining != nil || !slices.ContainsFunc(m.acts[:min(len(m.acts), maxTrial)], r.trust.Roster().IsRoll) {
		return
	}
	acts, roster := r.trial(m, func(a *format.Revision) bool { return peers.Vouches(a) && a.Whole() })
	needed := func(a *format.Revision) bool { return roster.IsRoll(a) || roster.Settles(a) }
	kept := map[*format.Revision]bool{}
	for _, a := range acts { // Each follows the admission of its signer.
		admission := roster.Get(a.Author).Admission
		kept[a] = needed(a) && (r.trust.Roster().Get(a.Author) != nil || kept[admission])
	}
	r.enact(slices.DeleteFunc(acts, func(a *format.Revision) bool { return !kept[a] })...)
	m.Sender = r.trust.Roster().ByLinkKey(m.Key, m.claimed())
}

// takeMembersRemovals stores the removals that paired devices have signed, from the letter of one that a roll may have suspended.
// It may be the only device left that has them, as when their signer has had new keys since. sender may be nil.
func (r *Replica) takeMembersRemovals(m *Mail, sender *membership.Member) {
	if sender == nil || sender.Standing() != membership.Suspended || r.trust.Roster().Rolls() == nil || r.state.Joining != nil {
		return
	}
	acts, _ := r.trial(m, func(a *format.Revision) bool {
		return a.Kind == format.Remove && isIntact(a) && r.trust.Roster().Get(a.Author).Paired() && !r.trust.EndsRemovedKeys(a)
	})
	r.enact(acts...)
}

// rollsChanged announces the new rolls, and judges the alarms anew.
func (r *Replica) rollsChanged(before *membership.Roster) {
	rolls := r.trust.Roster().Rolls()
	if slices.Equal(rolls, before.Rolls()) && r.trust.Roster().RollsDisagree() == before.RollsDisagree() || r.state.Joining != nil {
		return
	}
	for _, roll := range rolls {
		if !slices.Contains(before.Rolls(), roll) {
			r.trust.AnnounceRoll(roll, before)
		}
	}
	r.trust.JudgeContests()
}

// heedStoredRolls follows an upgrade. An earlier release stores rolls and judges without them, so its alarms may be wrong now.
func (r *Replica) heedStoredRolls() {
	if r.trust.Roster().Rolls() == nil || r.state.Joining != nil {
		return
	}
	r.trust.JudgeContests()
	if r.trust.Self().Paired() {
		r.findings.EndUnpaired()
	} else if !r.findings.Any(func(f *findings.Finding) bool { return f.Kind == findings.Unpaired && !f.Resolved }) {
		r.findings.Report(r.trust.UnpairedFinding())
	}
}
