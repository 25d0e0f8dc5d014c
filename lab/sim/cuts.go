package sim

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// A removal's cut is what its signer had, and only an agreed checkpoint or a recovery extends it. This file checks both
// against what was really on the signer's disk.

const provedByLinks = 1024

// noteCuts records what the signer of each new removal had, and requires that the cut allows no more.
func (w *world) noteCuts(d *device, before *holdings, written []*revision) {
	for _, removal := range written {
		if removal.Kind != format.Remove || !w.honest(d) {
			continue
		}
		removal.spares = before.holds
		if removal.Author == w.paper.Identity.ID() {
			// The paper key vouches for no more than the owner is shown.
			removal.spares = w.applied(before.holds, before.acts)
		}
	}
	for _, act := range written {
		if (act.Kind == format.Remove || w.isRoll(act)) && w.honest(d) {
			w.checkCuts(d, act)
		}
	}
}

// checkCuts requires that a removal or a roll allows only edits that its signer holds. Other devices take its word for
// the revisions that it names below a cut, and so does applied.
func (w *world) checkCuts(d *device, act *revision) {
	for _, c := range act.Op.Cuts {
		cut := w.closure(c.Tips)
		for r := range w.in(cut.intersect(w.edits).minus(d.disk.holds).minus(w.repeated(d, act))) {
			if r.Author == c.Device && r.Version == format.Version {
				fail("cut", "%s has %s in the cut of %s, and does not hold it", d.name, w.label(r), w.label(act))
			}
		}
		for r := range w.in(w.closure(act.Below(c.Device)).minus(cut)) {
			fail("cut", "%s names %s below the cut of %s, which leaves it out", d.name, w.label(r), w.label(act))
		}
	}
}

// repeated returns what the earlier cuts on a roll's disk allow. The roll may name their tips before those have come.
func (w *world) repeated(d *device, act *revision) (allowed set) {
	if !w.isRoll(act) {
		return allowed
	}
	for a := range w.in(d.disk.acts) {
		if a.index < act.index && (a.Kind == format.Remove || w.isRoll(a)) {
			for _, c := range a.Op.Cuts {
				allowed = allowed.union(w.closure(c.Tips))
			}
		}
	}
	return allowed
}

// spared reports whether an edit must apply on a disk although its author is out: each remover had it,
// or the device has erased it by agreement.
func (w *world) spared(disk *disk, r *revision) bool {
	author := w.rosterOf(disk.acts).Get(r.Author)
	lacked := func(a *format.Revision) bool {
		had := w.byHash[a.Hash].spares
		// Further down than a removal's links reach, only the cut's tip or a stated one can prove it.
		farAbove := func(o *revision) bool { return o.Author == r.Author && o.Seq >= r.Seq+provedByLinks }
		return !had.has(r) || slices.ContainsFunc(slices.Collect(w.in(had.minus(disk.holds))), farAbove)
	}
	verdicts := slices.Concat(author.Removals, slices.DeleteFunc(w.rosterOf(disk.acts).Rolls(), func(a *format.Revision) bool { return !removes(w.byHash[a.Hash], r.Author) }))
	return author.Voucher != nil && !slices.ContainsFunc(verdicts, lacked) || w.underAgreed(&disk.holdings).has(r)
}

// checkKeeps requires a reason for each edit that a new keep makes apply: its signer has erased it by agreement,
// or is recovering what it showed.
func (w *world) checkKeeps(d *device, before *holdings, written []*revision) {
	recovers := slices.ContainsFunc(written, func(r *revision) bool { return r.Author == w.paper.Identity.ID() })
	for _, keep := range written {
		if keep.Kind != format.Keep {
			continue
		}
		var others set
		for r := range w.in(d.disk.acts) {
			if r.index < keep.index {
				others = others.with(r)
			}
		}
		lifted := w.applied(d.disk.holds, others.with(keep)).minus(w.applied(d.disk.holds, others))
		agreed := w.underAgreed(&d.disk.holdings).union(w.underAgreed(before))
		for r := range w.in(lifted) {
			switch {
			case r.Kind != format.Edit || !removes(keep, r.Author):
			case agreed.has(r):
				w.stats["edits kept under an agreed checkpoint"]++
			case recovers && before.holds.has(r):
				w.stats["edits kept by a recovery"]++
			default:
				fail("keep", "%s vouches for %s, which is under no agreed checkpoint there", d.name, w.label(r))
			}
		}
	}
}
