package membership

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// An unpaired device's edit applies only if every removal of it that binds allows that edit. A thief can add
// removals, and can have honest devices sign keeps for those. So one more removal must never allow more.

// Bound is what one removal allows of its target's: all that its cut lists, and the keeps that answer it.
type Bound struct {
	// Removal is nil for a device that was paired too late, of which only an outright keep allows anything.
	Removal *format.Revision
	Tips    []format.Ref
	// Meant has the tips that cast no doubt: the cut's, what a recovery was showing, and what it only lacked.
	Meant []format.Ref
	// Below lists earlier revisions under the cut's tips, for a device that lacks those. They ascend.
	Below []format.Ref

	acts map[format.Hash]bool
}

func (b *Bound) extend(c format.Cut) { b.keep(c, true) }

func (b *Bound) keep(c format.Cut, meant bool) {
	if meant {
		b.Meant = append(b.Meant, c.Tips...)
	}
	b.Tips = append(b.Tips, c.Tips...)
	for _, h := range c.Acts {
		b.acts[h] = true
	}
}

// Lists reports whether the bound allows a keep that its device signed.
func (b *Bound) Lists(keep format.Hash) bool { return b.acts[keep] }

// setBounds gives each unpaired member at least one bound.
func (r *Roster) setBounds(founders []*Member) {
	doubted := r.discredited(founders, func(*format.Revision, format.Cut) bool { return true })
	// A disk that was put back may have forgotten its own removal of a thief, so its renewal sets none aside.
	discredited := r.discredited(founders, func(a *format.Revision, c format.Cut) bool { return !r.Replaces(a, c) })
	for _, m := range r.Members {
		if m.Voucher == nil && r.continuesRemoved(m) {
			// It is the removed device under new keys, so the keeps that answer that one's removals count for it too.
			for _, a := range r.removalsOfLineage(m) {
				m.Bounds = append(m.Bounds, &Bound{Removal: a, acts: map[format.Hash]bool{}})
			}
			continue
		}
		if m.Voucher == nil {
			b := &Bound{acts: map[format.Hash]bool{}}
			for _, h := range m.leftOutBy {
				b.Meant = append(b.Meant, h.cuts[m.ID].Tips...)
			}
			m.Bounds = []*Bound{b}
			continue
		}
		// A removal that repeats another, as the paper key's may too, is no reason to set that one aside.
		better := slices.ContainsFunc(m.binding(), func(a *format.Revision) bool {
			return !doubted(a) && !r.Overruling(a) && !a.Op.Ousts && a.Op.Repeats == nil
		})
		m.Bounds = m.rollBounds()
		for i, a := range m.binding() {
			if (!better || !discredited(a)) && !r.rollSpeaksFor(a, m, m.cuts[i]) {
				b := &Bound{Removal: a, Below: r.below(a, m.cuts[i]), acts: map[format.Hash]bool{}}
				b.extend(m.cuts[i])
				m.Bounds = append(m.Bounds, b)
			}
		}
	}
	r.applyKeeps()
}

// discredited returns the test of whether an act came too late even by those cuts that pass, of the removals that count.
// That it does not count is too little: a thief brings that about for the owner's removal by removing the owner's device.
func (r *Roster) discredited(founders []*Member, pass func(*format.Revision, format.Cut) bool) func(*format.Revision) bool {
	// A device's only removal binds in any case. Once there is a roll, only the next sets one aside.
	if r.heads != nil || !slices.ContainsFunc(r.Members, func(m *Member) bool { return len(m.Removals) > 1 }) {
		return func(*format.Revision) bool { return false }
	}
	cutBy := listings{}
	for _, m := range r.Members {
		for i, a := range m.Removals {
			if r.Counts(a) && a.Op.Repeats == nil && pass(a, m.cuts[i]) { // A repeat may be of the thief's removal of the owner's device.
				cutBy.add(a, m.cuts[i])
			}
		}
	}
	stands := func(a *format.Revision) bool { return cutBy.allow(a) && !r.takenOver(a) }
	admitted := r.vouchers(founders, stands)
	return func(a *format.Revision) bool { return admitted[r.byID[a.Author]] == nil || !cutBy.allow(a) }
}

// applyKeeps works outwards from the keeps of paired devices, so that unpaired ones cannot vouch for each other.
func (r *Roster) applyKeeps() {
	for keeps, grew := r.Of(format.Keep), true; grew; {
		grew = false
		keeps = slices.DeleteFunc(keeps, func(k *format.Revision) bool {
			// A late keep says only that its signer had erased its history.
			if k.Op.Late || slices.ContainsFunc(r.byID[k.Author].Bounds, func(b *Bound) bool { return !b.Lists(k.Hash) }) {
				return false
			}
			r.applyKeep(k)
			grew = true
			return true
		})
	}
}

func (r *Roster) applyKeep(k *format.Revision) {
	// A keep signed in advance would leave no edit to hold. One that is not marked exact went by its signer's
	// clock, as earlier releases did, and counts only for the removals of those releases.
	answers := func(a *format.Revision) bool {
		return slices.Contains(k.Op.After, a.Hash) && (k.Op.Exact || !a.Op.Exact)
	}
	recovering := r.InRecovery(k)
	for _, c := range k.Op.Cuts {
		m := r.byID[c.Device]
		if m == nil {
			continue
		}
		for _, b := range m.Bounds {
			switch {
			case b.Removal != nil && answers(b.Removal):
				b.keep(c, recovering)
			case b.Removal != nil && r.IsRoll(b.Removal) && k.Op.Exact: // A roll takes the place of the removal that it answered.
				b.keep(c, recovering)
			case m.Voucher == nil && r.outright(k) && slices.ContainsFunc(slices.Concat(r.againstSponsors(m), m.Removals, r.settledVerdicts()), answers):
				b.keep(c, recovering)
			}
		}
	}
}

// outright reports whether a keep's signer knew that the target was not admitted. Earlier releases
// did not say so, and signed such a keep only in the step of a recovery.
func (r *Roster) outright(k *format.Revision) bool {
	admission := r.byID[k.Author].Admission
	return k.Op.Outright || admission.Author == r.Paper.ID && k.Time <= admission.Time
}

// InRecovery reports whether a keep was signed in the step of a recovery. That ends with the device's first content key,
// and a thief who signed a number before that would equivocate.
func (r *Roster) InRecovery(k *format.Revision) bool {
	admission := r.byID[k.Author].Admission
	return admission != nil && admission.Author == r.Paper.ID && !slices.ContainsFunc(r.Acts, func(a *format.Revision) bool {
		return a.Kind == format.Keys && a.Author == k.Author && a.Seq <= k.Seq
	})
}

// Remover returns the identities of the folder on which a removal or roll was signed, if that folder was surely asked before any
// edit was erased. One that has ever been out was not, nor were the new keys that a removal comes with.
func (r *Roster) Remover(a *format.Revision) map[format.DeviceID]bool {
	signer := r.byID[a.Author]
	if signer == r.Paper {
		signer = r.rolledOn(a)
	}
	if signer == nil || !a.Op.Exact || slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool { return a.Kind == format.Remove && r.Replaces(a, c) }) {
		return nil
	}
	if folder := r.Ancestry(signer); r.wasNeverOut(folder) {
		return folder
	}
	return nil
}

// wasNeverOut reports whether a folder's identities all stand by a plain pairing or renewal, and only its renewals have ended any.
func (r *Roster) wasNeverOut(folder map[format.DeviceID]bool) bool {
	for id := range folder {
		if m := r.byID[id]; m.Voucher == nil || m.Voucher != m.Admission || m.Admission.Author == r.Paper.ID {
			return false
		}
	}
	return !slices.ContainsFunc(r.Of(format.Remove), func(a *format.Revision) bool {
		return slices.ContainsFunc(a.Op.Cuts, func(c format.Cut) bool { return folder[c.Device] && (a.Author == r.Paper.ID || !r.Replaces(a, c)) })
	})
}

// rolledOn returns the device on which a roll was signed, or the roll that a removal came with, or nil.
func (r *Roster) rolledOn(a *format.Revision) *Member {
	for _, roll := range slices.Concat([]*format.Revision{a}, r.Of(format.Approve)) {
		if r.IsRoll(roll) && (roll == a || a.Op.Ousts && slices.Contains(roll.Op.Roll.Seen, a.Hash)) {
			return r.byID[*roll.Op.Target]
		}
	}
	return nil
}

// IsExact reports whether a member's bound comes from a removal that no clock extends.
func (r *Roster) IsExact(m *Member, b *Bound) bool {
	if b.Removal != nil {
		return b.Removal.Op.Exact
	}
	return slices.ContainsFunc(r.Against(m), func(a *format.Revision) bool { return a.Op.Exact })
}
