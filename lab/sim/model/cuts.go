package model

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/lab/sim/env"
)

const provedByLinks = 1024

// NoteCuts records what the signer of each new removal had, and requires that the cut allows no more.
func (mo *Model) NoteCuts(d *Device, before *Holdings, written []*Revision) {
	for _, removal := range written {
		if removal.Kind != format.Remove || !mo.Honest(d) {
			continue
		}
		removal.spares = before.Holds
		if removal.Author == mo.Paper.Identity.ID() {
			// The paper key vouches for no more than the owner is shown.
			removal.spares = mo.Applied(before.Holds, before.Acts)
		}
	}
	for _, act := range written {
		if (act.Kind == format.Remove || mo.isRoll(act)) && mo.Honest(d) {
			mo.checkCuts(d, act)
		}
	}
}

// checkCuts requires that a removal or a roll allows only edits that its signer holds. Other devices take its word for
// the revisions that it names below a cut, and so does applied.
func (mo *Model) checkCuts(d *Device, act *Revision) {
	for _, c := range act.Op.Cuts {
		cut := mo.Closure(c.Tips)
		for r := range mo.In(cut.Intersect(mo.Edits).Minus(d.Disk.Holds).Minus(mo.repeated(d, act))) {
			if r.Author == c.Device && r.Version == format.Version {
				env.Fail("cut", "%s has %s in the cut of %s, and does not hold it", d.Name, mo.Label(r), mo.Label(act))
			}
		}
		for r := range mo.In(mo.Closure(act.Below(c.Device)).Minus(cut)) {
			env.Fail("cut", "%s names %s below the cut of %s, which leaves it out", d.Name, mo.Label(r), mo.Label(act))
		}
	}
}

// repeated returns what the earlier cuts on a roll's disk allow. The roll may name their tips before those have come.
func (mo *Model) repeated(d *Device, act *Revision) (allowed Set) {
	if !mo.isRoll(act) {
		return allowed
	}
	for a := range mo.In(d.Disk.Acts) {
		if a.index < act.index && (a.Kind == format.Remove || mo.isRoll(a)) {
			for _, c := range a.Op.Cuts {
				allowed = allowed.Union(mo.Closure(c.Tips))
			}
		}
	}
	return allowed
}

// Spared reports whether an edit must apply on a disk although its author is out: each remover had it,
// or the device has erased it by agreement.
func (mo *Model) Spared(disk *Disk, r *Revision) bool {
	author := mo.RosterOf(disk.Acts).Get(r.Author)
	lacked := func(a *format.Revision) bool {
		had := mo.ByHash[a.Hash].spares
		// Further down than a removal's links reach, only the cut's tip or a stated one can prove it.
		farAbove := func(o *Revision) bool { return o.Author == r.Author && o.Seq >= r.Seq+provedByLinks }
		return !had.Has(r) || slices.ContainsFunc(slices.Collect(mo.In(had.Minus(disk.Holds))), farAbove)
	}
	verdicts := slices.Concat(author.Removals, slices.DeleteFunc(mo.RosterOf(disk.Acts).Rolls(), func(a *format.Revision) bool { return !Removes(mo.ByHash[a.Hash], r.Author) }))
	return author.Voucher != nil && !slices.ContainsFunc(verdicts, lacked) || mo.underAgreed(&disk.Holdings).Has(r)
}

// CheckKeeps requires a reason for each edit that a new keep makes apply: its signer has erased it by agreement,
// or is recovering what it showed.
func (mo *Model) CheckKeeps(d *Device, before *Holdings, written []*Revision) {
	recovers := slices.ContainsFunc(written, func(r *Revision) bool { return r.Author == mo.Paper.Identity.ID() })
	for _, keep := range written {
		if keep.Kind != format.Keep {
			continue
		}
		var others Set
		for r := range mo.In(d.Disk.Acts) {
			if r.index < keep.index {
				others = others.With(r)
			}
		}
		lifted := mo.Applied(d.Disk.Holds, others.With(keep)).Minus(mo.Applied(d.Disk.Holds, others))
		agreed := mo.underAgreed(&d.Disk.Holdings).Union(mo.underAgreed(before))
		for r := range mo.In(lifted) {
			switch {
			case r.Kind != format.Edit || !Removes(keep, r.Author):
			case agreed.Has(r):
				mo.env.Stats["edits kept under an agreed checkpoint"]++
			case recovers && before.Holds.Has(r), mo.recovered(d.Disk.Acts, r):
				mo.env.Stats["edits kept by a recovery"]++
				mo.keptByRecovery = mo.keptByRecovery.With(r)
			default:
				env.Fail("keep", "%s vouches for %s, which is under no agreed checkpoint there", d.Name, mo.Label(r))
			}
		}
	}
}

// recovered reports whether the paper key has given new keys to the folder of an edit's author, which then had that edit.
func (mo *Model) recovered(acts Set, edit *Revision) bool {
	return slices.ContainsFunc(mo.RosterOf(acts).Rolls(), func(roll *format.Revision) bool {
		has := func(c format.Cut) bool { return c.Device == edit.Author && mo.Closure(c.Tips).Has(edit) }
		return slices.Contains(roll.Op.Roll.Was, edit.Author) && slices.ContainsFunc(roll.Op.Cuts, has)
	})
}
