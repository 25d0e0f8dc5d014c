package trust

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/agreement"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
)

func (ac *Acts) MembershipFacts() agreement.Facts {
	return agreement.Facts{Roster: ac.roster, Self: ac.local.ID, Arrival: func(a *format.Revision) uint64 { return ac.stored[a.Hash].Pos }}
}

// AllowedBy returns the tips up to which one bound allows its device's edits, as far as this device can prove that.
func (ac *Acts) AllowedBy(b *membership.Bound) []format.Ref {
	return ac.local.Graph.Reach(b.Tips, b.Below)
}

// An act that a cut leaves out counts as signed too late. However many a thief signs, his removal must fit in a
// revision. So a cut lists those that decide something, and only a few of the rest.
const (
	MaxCutKeeps = 64
	maxCutActs  = format.MaxCutActs - format.MaxMembers - MaxCutKeeps
	// maxCutLists is more than a device ever looks back.
	maxCutLists = 16
)

// RecoveriesOf returns the admissions by which the paper key has given a device's folder new keys.
func (ac *Acts) RecoveriesOf(id format.DeviceID) []*format.Revision {
	return ac.ActsBy(ac.roster.Paper.ID, func(a *Act) bool { return a.Kind == format.Admit && a.Op.Target != nil && *a.Op.Target == id })
}

// JudgedActs returns a device's changes of members and servers, those that matter most first: its latest server lists,
// each admission that a device's standing or edits rest on, its first removal of each device, and then the latest of the rest.
func (ac *Acts) JudgedActs(id format.DeviceID) []*format.Revision {
	lists := slices.DeleteFunc(ac.ServerActs(), func(a *format.Revision) bool { return a.Author != id })
	needed := lists[:min(len(lists), maxCutLists)]
	rank := map[*format.Revision]int{}
	for _, m := range ac.roster.Members {
		switch {
		case m.Paired():
			rank[m.Voucher] = 3
		case ac.local.Graph.Top(m.ID) > 0:
			rank[m.Voucher] = 2
		}
		if own := slices.DeleteFunc(slices.Clone(m.Removals), func(a *format.Revision) bool { return a.Author != id }); len(own) > 0 {
			rank[slices.MinFunc(own, func(a, b *format.Revision) int { return ByArrival(ac.stored[a.Hash], ac.stored[b.Hash]) })] = 1
		}
	}
	rest := ac.ActsBy(id, func(a *Act) bool {
		return a.Kind.IsJudged() && !slices.Contains(needed, a.Revision)
	})
	slices.Reverse(rest)
	slices.SortStableFunc(rest, func(a, b *format.Revision) int { return rank[b] - rank[a] })
	spare := slices.IndexFunc(rest, func(a *format.Revision) bool { return rank[a] == 0 })
	if spare >= 0 {
		rest = rest[:min(len(rest), max(spare, maxCutActs-len(needed)))]
	}
	return slices.Concat(needed, rest)
}

// ActsBy returns some of a device's acts, the oldest first.
func (ac *Acts) ActsBy(id format.DeviceID, pass func(*Act) bool) []*format.Revision {
	var acts []*Act
	for _, rev := range ac.roster.Acts {
		if a := ac.stored[rev.Hash]; a.Author == id && pass(a) {
			acts = append(acts, a)
		}
	}
	return RevisionsOf(InSendingOrder(acts))
}

func HashesOf(acts []*format.Revision) []format.Hash {
	return HashesOfAll(acts[:min(len(acts), format.MaxMembers)])
}

func HashesOfAll(acts []*format.Revision) (hashes []format.Hash) {
	for _, a := range acts {
		hashes = append(hashes, a.Hash)
	}
	return hashes
}

// LastRoster returns the roster by which this device judges edits: the current one, or
// if it is no longer paired, the one from before. It hears of no keeps after that, and
// its removal must not take away what it was showing.
func (ac *Acts) LastRoster() *membership.Roster {
	roster := ac.roster
	// One step back is too few if the removal that first unpaired it has since become void.
	for self := ac.Self(); self != nil && !self.Paired(); self = roster.Get(ac.local.ID) {
		earlier := ac.beforeUnpairing(roster)
		if earlier == nil {
			break
		}
		roster = earlier
	}
	return roster
}

// beforeUnpairing returns a roster as it was before the first of its removals that left this device unpaired, or nil.
func (ac *Acts) beforeUnpairing(roster *membership.Roster) *membership.Roster {
	before := func(pos uint64) *membership.Roster {
		return ac.RosterOf(slices.DeleteFunc(slices.Clone(roster.Acts), func(a *format.Revision) bool { return ac.stored[a.Hash].Pos >= pos }))
	}
	var against []*Act
	for _, a := range roster.Against(roster.Get(ac.local.ID)) {
		against = append(against, ac.stored[a.Hash])
	}
	// Older removals of its sponsors may have left it paired.
	against = InSendingOrder(against)
	for _, a := range against {
		if m := before(a.Pos + 1).Get(ac.local.ID); m != nil && !m.Paired() {
			// One dismissal may have brought others ahead of it, whose cuts this device can now never prove.
			came := func(o *Act) bool { return o == a || !o.Whole() && o.Stored == a.Stored }
			return before(against[slices.IndexFunc(against, came)].Pos)
		}
	}
	return nil
}

// ApprovalsOf returns an approval of a device, and one of the identity from which its renewals began, if that needs one.
// That admits those between, unless a roll has missed them. They all stay removed, so their edits apply as far as each renewal had seen them.
func (ac *Acts) ApprovalsOf(id format.DeviceID) (approvals []format.Header) {
	targets := IdsOf(ac.roster.Unadmitted(ac.roster.Get(id)))
	if ac.roster.Rolls() == nil {
		targets = slices.Compact([]format.DeviceID{id, targets[len(targets)-1]})
	}
	for _, target := range targets {
		approvals = append(approvals, format.Header{Kind: format.Approve, Author: ac.local.ID, Op: &format.Op{Target: &target, After: HashesOf(ac.RollsInForce())}})
	}
	return approvals
}

// CanApprove refuses an approval that would undo a removal, or vouch for more than the one device.
func (ac *Acts) CanApprove(id format.DeviceID) error {
	switch m := ac.roster.Get(id); {
	case m == nil || m.Standing() != membership.Suspended:
		return errors.New("that device is not suspended")
	case ac.roster.RenewsRemoved(m):
		return errors.New("that device is a removed one under new keys: pair it again with `keystead invite` and `keystead join`, which holds its edits")
	}
	acts := slices.Clone(ac.roster.Acts)
	for _, h := range ac.ApprovalsOf(id) {
		acts = append(acts, &format.Revision{Header: h})
	}
	with := ac.RosterOf(acts)
	var others []string
	for _, m := range with.Members {
		if m.ID != id && m.Paired() && !ac.roster.Get(m.ID).Paired() {
			others = append(others, fmt.Sprintf("%q", m.Name))
		}
	}
	if others != nil {
		return fmt.Errorf("that device has paired %s, which would be paired with it: approve or remove each first", strings.Join(others, ", "))
	}
	return nil
}

// AwaitsCut reports whether a revision is not kept, and each bound that leaves it out has a tip
// which may yet turn out to follow all that is held of its author.
func (ac *Acts) AwaitsCut(ref format.Ref) (awaits bool) {
	for _, b := range ac.roster.Get(ref.Author).Bounds {
		if ac.local.Graph.Under(ac.AllowedBy(b)).Has(ref) {
			continue
		}
		// Where the removal names another revision with its number, it is on a branch that the cut leaves out.
		beside := slices.ContainsFunc(b.Below, func(t format.Ref) bool { return t.Seq == ref.Seq })
		if awaits = !beside && history.TopOf(b.Tips, ref.Author) > ac.local.Graph.Top(ref.Author); !awaits {
			break
		}
	}
	return awaits
}

func IdsOf(members []*membership.Member) (ids []format.DeviceID) {
	for _, m := range members {
		ids = append(ids, m.ID)
	}
	return ids
}

// LatestCuts returns the cuts of the devices that were removed last. A roll has no room to prove more.
func (ac *Acts) LatestCuts(cuts []format.Cut) []format.Cut {
	cuts = slices.DeleteFunc(slices.Clone(cuts), func(c format.Cut) bool { return len(c.Tips) == 0 })
	removedAt := func(c format.Cut) (pos uint64) {
		for _, a := range ac.roster.Get(c.Device).Removals {
			pos = max(pos, ac.stored[a.Hash].Pos)
		}
		return pos
	}
	slices.SortStableFunc(cuts, func(a, b format.Cut) int { return cmp.Compare(removedAt(b), removedAt(a)) })
	return cuts[:min(len(cuts), format.MaxCuts)]
}

// RollsInForce returns as many of those as an admission has room to name.
func (ac *Acts) RollsInForce() []*format.Revision {
	const most = 16
	rolls := ac.roster.Rolls()
	return rolls[:min(len(rolls), most)]
}

// EndsRemovedKeys reports whether a recovery's removal only ends keys that a roll has removed. That is no verdict on their edits,
// but would hold them all: it has no links, and only the suspended folder has its cut's tip.
func (ac *Acts) EndsRemovedKeys(a *format.Revision) bool {
	return a.Author == ac.roster.Paper.ID && !slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool {
		m := ac.roster.Get(c.Device)
		return m == nil || !m.LeftOut() || !ac.roster.Replaces(a, c)
	})
}

// CrossedRemoval reports whether an edit's author is suspended, or was removed by a device that had not seen the edit.
func (ac *Acts) CrossedRemoval(edit format.Ref) bool {
	m := ac.roster.Get(edit.Author)
	for i := range m.Removals {
		if !ac.local.Graph.Cover(m.ID, m.CutOf(i).Tips, history.Proved).HasRef(edit) {
			return true
		}
	}
	return m.Voucher == nil
}
