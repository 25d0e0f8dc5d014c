package membership

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// No rule can tell which of two devices is the thief's, but the owner can. In a roll the paper key signs his list of the
// members, and all that came before is judged by that. No clock is read.
//
//  1. A roll settles every removal that it has seen. Another binds if its signer is on the list, or descends from
//     one that is by admissions which the roll has not seen.
//  2. The members are those on the list, and those that members have admitted since they saw the roll.
//  3. The roll is one more cut for each device that it removes.
//  4. Of rolls that have not seen each other, each must allow a device or an edit.

// roll is a stored one, in a form that is quick to ask.
type roll struct {
	*format.Revision
	cuts map[format.DeviceID]format.Cut
}

func (h *roll) saw(a *format.Revision) bool {
	_, found := slices.BinarySearchFunc(h.Op.Roll.Seen, a.Hash, format.Hash.Compare)
	return found
}

func (h *roll) lists(id format.DeviceID) bool { return slices.Contains(h.Op.Roll.Members, id) }

func (h *roll) removes(id format.DeviceID) bool { _, cut := h.cuts[id]; return cut }

// IsRoll reports whether an act is a roll. Any other approval is for its target alone.
func (r *Roster) IsRoll(a *format.Revision) bool {
	return a.Kind == format.Approve && a.Op.Roll != nil && a.Author == r.Paper.ID
}

// Rolls returns the rolls in force: those that no other has seen. There are several if they have crossed.
func (r *Roster) Rolls() (acts []*format.Revision) {
	for _, h := range r.heads {
		acts = append(acts, h.Revision)
	}
	return acts
}

// RollsDigest stands for those. It is zero if there are none.
func (r *Roster) RollsDigest() (digest format.Digest) {
	for _, h := range r.heads {
		digest = format.Sum("rolls", digest[:], h.Hash[:]).Short()
	}
	return digest
}

// Settles reports whether a stored roll has seen an act.
func (r *Roster) Settles(a *format.Revision) bool {
	return slices.ContainsFunc(r.rolls, func(h *roll) bool { return h.saw(a) })
}

// RollsDisagree reports whether rolls with different lists have crossed, or a roll and an earlier release's takeover.
func (r *Roster) RollsDisagree() bool {
	return slices.ContainsFunc(r.heads, func(h *roll) bool {
		return len(r.takeovers) > 0 || !slices.Equal(h.Op.Roll.Members, r.heads[0].Op.Roll.Members)
	})
}

// Exclusions counts the acts that can put a device out: the removals and the rolls.
func (r *Roster) Exclusions() uint64 { return uint64(len(r.byKind[format.Remove]) + len(r.rolls)) }

// LeftOut reports whether a roll in force has removed m.
func (m *Member) LeftOut() bool { return m.leftOutBy != nil }

// Missed returns the suspended devices that were paired from the list of a roll in force, without that roll's knowledge.
func (r *Roster) Missed() (members []*Member) {
	for _, h := range r.heads {
		if !slices.ContainsFunc(r.Members, func(m *Member) bool { return m.Standing() == Suspended }) {
			break
		}
		// A backup may be far behind, and the owner may remove its devices before those that they have paired turn up.
		// Anywhere else, what a removed device has paired is most likely a thief's.
		fromBackup := r.recoversBackup(h)
		descends := r.vouchers(r.known(h.Op.Roll.Members), func(a *format.Revision) bool {
			return !h.saw(a) && (fromBackup && !slices.Contains(a.Op.After, h.Hash) || r.inTime(a))
		})
		for _, m := range r.Members {
			if descends[m] != nil && !h.lists(m.ID) && m.Standing() == Suspended && len(r.Reaching(m)) == 0 && !slices.Contains(members, m) {
				members = append(members, m)
			}
		}
	}
	return members
}

// recoversBackup reports whether a roll is the first of a device that the paper key has admitted with no earlier keys.
func (r *Roster) recoversBackup(h *roll) bool {
	self := r.byID[*h.Op.Target]
	if self == nil || self.Admission.Author != r.Paper.ID || self.Admission.Op.Target != nil {
		return false
	}
	return !slices.ContainsFunc(r.rolls, func(o *roll) bool { return o.lists(self.ID) && h.saw(o.Revision) })
}

func (r *Roster) findRolls() {
	for _, a := range r.byKind[format.Approve] {
		if r.IsRoll(a) {
			r.rolls = append(r.rolls, &roll{Revision: a})
		}
	}
	for _, h := range r.rolls {
		if r.Settles(h.Revision) {
			continue
		}
		h.cuts = make(map[format.DeviceID]format.Cut, len(h.Op.Cuts))
		for _, c := range h.Op.Cuts {
			h.cuts[c.Device] = c
		}
		r.heads = append(r.heads, h)
	}
}

// followRolls gives each device its standing by the rolls in force.
func (r *Roster) followRolls(founders []*Member) {
	refused := map[*Member]bool{}
	for _, h := range r.heads {
		cuts := r.bindingUnder(h, founders[2:])
		admitted := r.admittedUnder(h, founders, cuts)
		for _, m := range r.Members {
			// An approval since one roll says more than a place on another.
			if a := admitted[m]; a != nil && (m.Voucher == nil || slices.Contains(a.Op.After, h.Hash)) {
				m.Voucher = a
			}
			refused[m] = refused[m] || admitted[m] == nil
			if m.Paper {
				continue
			}
			if h.removes(m.ID) {
				m.leftOutBy = append(m.leftOutBy, h)
			}
			m.addRemovals(cuts[m.ID])
		}
	}
	for m, no := range refused {
		if no {
			m.Voucher = nil
		}
	}
	r.recallSettled()
	r.takeovers = slices.DeleteFunc(r.Of(format.Remove), func(t *format.Revision) bool { return !r.isTakeover(t) || r.Settles(t) })
}

// bindingUnder returns the cuts that bind beside a roll. A sponsor vouches for some devices, which may descend from its list.
func (r *Roster) bindingUnder(h *roll, vouched []*Member) listings {
	unseen := func(a *format.Revision) bool { return !h.saw(a) }
	trusted := r.vouchers(append(r.known(h.Op.Roll.Members), h.spares(vouched)...), unseen)
	earlier := r.vouchers(r.known(h.Op.Roll.Was), unseen)
	binds := map[format.Hash]bool{}
	for _, a := range r.byKind[format.Remove] {
		signer := r.byID[a.Author]
		binds[a.Hash] = unseen(a) && (signer.Paper || trusted[signer] != nil || earlier[signer] != nil) || r.draft.revives(a)
	}
	cuts, self := listings{}, *h.Op.Target
	for _, a := range r.byKind[format.Remove] {
		if !binds[a.Hash] || a.Op.Repeats != nil && !slices.ContainsFunc(a.Op.Repeats, func(first format.Hash) bool { return binds[first] }) {
			continue
		}
		// The folder's earlier keys may have signed what it has forgotten. A copy of them has no say over the new ones.
		byEarlier := earlier[r.byID[a.Author]] != nil && trusted[r.byID[a.Author]] == nil
		for _, c := range r.cutsOf(a) {
			if !byEarlier || c.Device != self {
				cuts.add(a, c)
			}
			if !byEarlier && h.reachesNewKeys(r, a, c) && !r.draft.strikes(a, format.Cut{Device: self}) {
				cuts.add(a, format.Cut{Device: self})
			}
		}
	}
	return cuts
}

// reachesNewKeys reports whether a cut is a verdict on the folder that a roll has recovered, by someone who had not heard of that.
func (h *roll) reachesNewKeys(r *Roster, removal *format.Revision, c format.Cut) bool {
	if !slices.Contains(h.Op.Roll.Was, c.Device) || removal.Op.Repeats != nil || removal.Author == r.Paper.ID && r.Replaces(removal, c) {
		return false
	}
	self := r.byID[*h.Op.Target]
	return self == nil || !slices.Contains(c.Acts, self.Admission.Hash)
}

// admittedUnder returns the admission or approval of each device that is a member by a roll, or was one until that removed it.
func (r *Roster) admittedUnder(h *roll, founders []*Member, cuts listings) map[*Member]*format.Revision {
	// A recovery of an earlier release's, which removed all others, is a roll that lists only the devices it knew.
	crossing := slices.DeleteFunc(r.Of(format.Remove), func(t *format.Revision) bool { return !r.isTakeover(t) || h.saw(t) })
	sound := r.vouchers(founders, func(a *format.Revision) bool {
		missed := func(t *format.Revision) bool { return !slices.Contains(t.Op.Takeover, a.Hash) }
		return h.saw(a) && cuts.allow(a) && (a.Author != r.Paper.ID || !slices.ContainsFunc(crossing, missed))
	})
	listed := slices.DeleteFunc(append(r.known(h.Op.Roll.Members), founders[2:]...), func(m *Member) bool { return sound[m] == nil })
	admitted := r.vouchers(listed, func(a *format.Revision) bool {
		return slices.Contains(a.Op.After, h.Hash) && cuts.allow(a) && !h.removes(a.Author) && r.missedHeir(a, cuts) == nil
	})
	for m, a := range sound {
		if h.removes(m.ID) || m.Paper || slices.Contains(listed, m) {
			admitted[m] = a
		}
	}
	return admitted
}

// spares returns those of some devices that a roll does not remove.
func (h *roll) spares(some []*Member) []*Member {
	return slices.DeleteFunc(slices.Clone(some), func(m *Member) bool { return h.removes(m.ID) })
}

// known returns those of some devices whose admissions are stored.
func (r *Roster) known(ids []format.DeviceID) (members []*Member) {
	for _, id := range ids {
		if m := r.byID[id]; m != nil && !m.Paper {
			members = append(members, m)
		}
	}
	return members
}

// addRemovals adds those of another's that m lacks. from may be nil.
func (m *Member) addRemovals(from *Member) {
	if from == nil {
		return
	}
	had := slices.Clone(m.Removals)
	for i, a := range from.Removals {
		if !slices.Contains(had, a) {
			m.addRemoval(a, from.cuts[i])
		}
	}
}

// recallSettled completes the Removals of each device that is out with those that no longer bind, since they say
// who removed it and when. A removal that is then nobody's is void.
func (r *Roster) recallSettled() {
	r.void = map[*format.Revision]bool{}
	for _, a := range r.byKind[format.Remove] {
		r.void[a] = len(a.Op.Cuts) > 0
	}
	for _, m := range r.Members {
		for _, a := range m.Removals {
			r.void[a] = false
		}
	}
	for _, seen := range []bool{true, false} { // What no roll has seen may be a thief's, and goes last.
		for _, a := range r.byKind[format.Remove] {
			if r.Settles(a) != seen {
				continue
			}
			for _, c := range a.Op.Cuts {
				if m := r.byID[c.Device]; m != nil && m.leftOutBy != nil && !slices.Contains(m.Removals, a) && !r.settledBeside(a, m.ID) {
					m.addSettled(a, c)
					r.void[a] = false
				}
			}
		}
	}
	for _, m := range r.Members {
		if m.leftOutBy != nil && m.Removals == nil {
			m.addSettled(m.leftOutBy[0].Revision, m.leftOutBy[0].cuts[m.ID])
		}
	}
}

// settledBeside reports whether a roll that has seen a removal lists some device.
func (r *Roster) settledBeside(removal *format.Revision, id format.DeviceID) bool {
	return slices.ContainsFunc(r.rolls, func(h *roll) bool { return h.lists(id) && h.saw(removal) })
}

func (m *Member) addSettled(removal *format.Revision, c format.Cut) {
	m.Removals, m.cuts, m.settled = append(m.Removals, removal), append(m.cuts, c), m.settled+1
}

// binding returns those of Removals that no roll has taken the place of.
func (m *Member) binding() []*format.Revision { return m.Removals[:len(m.Removals)-m.settled] }

// rollBounds returns a bound for each roll that removes a device.
func (m *Member) rollBounds() (bounds []*Bound) {
	for _, h := range m.leftOutBy {
		b := &Bound{Removal: h.Revision, Below: h.Below(m.ID), acts: map[format.Hash]bool{}}
		b.extend(h.cuts[m.ID])
		bounds = append(bounds, b)
	}
	return bounds
}

// rollSpeaksFor reports whether a removal came with a roll, and a roll in force that has seen it cuts m no later. Such a removal binds
// beside a crossed roll, but has no proof of its cut: as a bound it would hold all of m's edits wherever the cut's tip never comes.
func (r *Roster) rollSpeaksFor(removal *format.Revision, m *Member, c format.Cut) bool {
	beyond := func(tip format.Ref) bool {
		return !slices.ContainsFunc(c.Tips, func(t format.Ref) bool { return t.Seq >= tip.Seq })
	}
	return removal.Author == r.Paper.ID && removal.Op.Exact && slices.ContainsFunc(m.leftOutBy, func(h *roll) bool {
		return h.saw(removal) && !slices.ContainsFunc(h.cuts[m.ID].Tips, beyond)
	})
}

// below returns the revisions that are proved to be under one cut of a removal. One that came with a roll has no links,
// and may bind long after that roll. The roll's serve for it, if they lead to the same tips.
func (r *Roster) below(removal *format.Revision, c format.Cut) []format.Ref {
	below := removal.Below(c.Device)
	for _, h := range r.rolls {
		same := func(o format.Cut) bool { return o.Device == c.Device && slices.Equal(o.Tips, c.Tips) }
		if below == nil && h.saw(removal) && slices.ContainsFunc(h.Op.Cuts, same) {
			below = h.Below(c.Device)
		}
	}
	return below
}

// RecoveredTips returns what a folder had of its earlier keys' edits when the paper key gave it new ones, if those are paired.
// The owner took that folder for his own, whoever had paired it.
func (r *Roster) RecoveredTips(earlier *Member) (tips []format.Ref) {
	for _, h := range earlier.leftOutBy {
		if slices.Contains(h.Op.Roll.Was, earlier.ID) && slices.ContainsFunc(r.Members, func(m *Member) bool { return m.Paired() && r.Ancestry(m)[*h.Op.Target] }) {
			tips = append(tips, h.cuts[earlier.ID].Tips...)
		}
	}
	return tips
}

func (r *Roster) isTakeover(a *format.Revision) bool {
	return a.Author == r.Paper.ID && a.Op.Takeover != nil
}

// Takeovers returns the paper key's acts that left one device alone in the vault.
func (r *Roster) Takeovers() []*format.Revision {
	acts := slices.DeleteFunc(r.Of(format.Remove), func(a *format.Revision) bool { return !r.isTakeover(a) })
	for _, h := range r.rolls {
		if len(h.Op.Roll.Members) == 1 {
			acts = append(acts, h.Revision)
		}
	}
	return acts
}

// settledVerdicts returns the rolls and the recoveries of earlier releases that a later roll has taken the place of.
func (r *Roster) settledVerdicts() []*format.Revision {
	acts := slices.Concat(r.byKind[format.Approve], r.byKind[format.Remove])
	return slices.DeleteFunc(acts, func(a *format.Revision) bool { return !r.IsRoll(a) && !r.isTakeover(a) || !r.Settles(a) })
}
