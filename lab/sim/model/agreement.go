package model

import (
	"math/rand/v2"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/lab/sim/env"
)

// ErasesAfter is how long earlier releases waited for a peer before they erased without it.
const ErasesAfter = 7 * env.Day

// owner is how the script has the owner answer, and which rule the devices erase by.
type owner struct {
	// AnswersAfter draws how long he takes to confirm a removal on a device. It is nil if he must be told to.
	AnswersAfter func(dice *rand.Rand) time.Duration
	// OldErasing is set while the devices erase as earlier releases did, and EverOldErasing stays so.
	OldErasing, EverOldErasing bool
}

// CheckQuestion requires that a device asks about no removal that it or the paper key has signed, but for its answer to a request. The owner here
// would say yes, and a needless wait would go unnoticed.
func (mo *Model) CheckQuestion(d *Device, r *Revision) {
	if r.Author == d.ID && r.Op.Request == nil || r.Author == mo.Paper.Identity.ID() {
		env.Fail("erasure", "%s asks about %s, which needs no confirming there", d.Name, mo.Label(r))
	}
}

// NoteVouching runs after a device has signed some revisions. It follows the folder's keys, whose removals need no
// confirming. Nor do those that the owner has seen in a recovery.
func (mo *Model) NoteVouching(d *Device, before *Holdings, signed []*Revision) {
	if !slices.Contains(d.Disk.Selves, d.ID) {
		d.Disk.Selves = append(slices.Clip(d.Disk.Selves), d.ID)
		mo.bornAt[d.ID] = d.Disk.Age
	}
	if slices.ContainsFunc(signed, func(r *Revision) bool { return r.Kind == format.Admit && r.Author == mo.Paper.Identity.ID() }) {
		d.Disk.Confirmed = d.Disk.Confirmed.Union(before.Acts)
	}
}

// unconfirmed returns the removals among some acts that nobody has vouched for on a disk.
func (mo *Model) unconfirmed(disk *Disk, acts Set) (removals Set) {
	for _, r := range mo.Removals {
		ours := slices.Contains(disk.Selves, r.Author) && r.Op.Request == nil || r.Author == mo.Paper.Identity.ID()
		if acts.Has(r) && !ours && !disk.Confirmed.Has(r) {
			removals = removals.With(r)
		}
	}
	return removals
}

// withholder returns a device whose agreement to a checkpoint a disk lacks, under some acts, and why. That is one which is
// paired and has never used it, or one that only unconfirmed removals have put out.
func (mo *Model) withholder(d *Device, acts Set, k *Revision) (name, why string) {
	roster := mo.RosterOf(acts)
	for _, m := range roster.Members {
		used := mo.used[m.ID]
		if m.Paired() && !m.Paper && m.ID != d.ID && mo.Traitors[m.ID] == 0 && !used.Has(k) && !mo.Under(used).Has(k) {
			return m.Name, "has never used it"
		}
	}
	for _, m := range mo.RosterOf(acts.Minus(mo.unconfirmed(d.Disk, acts))).Members {
		if m.Paired() && !roster.Get(m.ID).Paired() {
			return m.Name, "is out by a removal that is not confirmed"
		}
	}
	return "", ""
}

// CheckErasure requires the agreement of every device for each checkpoint that a step has erased to.
func (mo *Model) CheckErasure(d *Device, before *Holdings) {
	for k := range mo.In(d.Disk.Erased.Minus(before.Erased)) {
		// An act that this step has stored may have come after the erasure.
		name, why := mo.withholder(d, d.Disk.Acts, k)
		if name != "" && !before.Acts.Empty() {
			name, why = mo.withholder(d, before.Acts, k)
		}
		first := slices.IndexFunc(d.Disk.moments, func(m moment) bool { return m.checkpoints.Has(k) })
		switch waited := d.Disk.Age - d.Disk.moments[first].age; {
		case name == "":
			mo.env.Stats["erasures by agreement"]++
		case mo.OldErasing && waited+AgeSlack >= ErasesAfter:
			mo.env.Stats["erasures after seven days, as earlier releases did"]++
		default:
			env.Fail("erasure", "%s erased to %s after %v, though %s %s", d.Name, mo.Label(k), waited, name, why)
		}
		if mo.noteErasure(d, k); d.Locked {
			mo.env.Stats["erasures while locked"]++
		}
	}
}

func (mo *Model) noteErasure(d *Device, k *Revision) {
	if mo.OldErasing {
		return
	}
	d.Disk.agreed, mo.erasedByAny = d.Disk.agreed.With(k), mo.erasedByAny.Union(mo.takenAsApplied(k).With(k))
	if !d.Stolen {
		mo.agreedTo = mo.agreedTo.Union(mo.takenAsApplied(k).With(k))
	}
}

// underAgreed returns the checkpoints that a disk has erased to by agreement, with all that they took as applied.
func (mo *Model) underAgreed(disk *Holdings) (all Set) {
	for k := range mo.In(disk.agreed.Intersect(disk.Checkpoints)) {
		all = all.Union(mo.takenAsApplied(k)).With(k)
	}
	return all
}

// checkAgreedStands requires that a device goes on using each checkpoint that it has erased to by agreement, or a later one.
func (mo *Model) checkAgreedStands(d *Device, used Set) {
	if len(mo.Traitors) > 0 {
		return // It may have found the checkpoint false.
	}
	for k := range mo.In(d.Disk.agreed.Intersect(d.Disk.Checkpoints).Minus(used).Minus(mo.Under(used))) {
		env.Fail("agreed", "%s has erased to %s by agreement, and no longer uses it", d.Name, mo.Label(k))
	}
}

// CheckNothingGivenUp is what the rule is for: none of the owner's devices ever writes a checkpoint without an edit
// that it lacks. A member that lies can still bring that about, and so can what an earlier release has erased.
func (mo *Model) CheckNothingGivenUp(d *Device, k, lacked *Revision) {
	if !d.Stolen && len(mo.Traitors) == 0 && !mo.EverOldErasing && mo.Upgrades == nil {
		env.Fail("given-up", "%s wrote %s without %s", d.Name, mo.Label(k), mo.Label(lacked))
	}
}

const (
	AtticLasts = 30 * env.Day
	// AgeSlack allows for a device's reading its clock a little before its commit.
	AgeSlack = time.Second
)

// CutUnderAgreed reports whether some device has erased by agreement, or kept in a recovery, an edit or a checkpoint of an author's, which a disk's
// removals would hold if there were no keeps, or would have held before a roll that marks it.
func (mo *Model) CutUnderAgreed(d *Device, author format.DeviceID) bool {
	var acts, cut Set
	for a := range mo.In(d.Disk.Acts) {
		if mo.isRoll(a) {
			cut = cut.Union(mo.Closure(a.Op.Unreviewed).Minus(mo.Applied(d.Disk.Holds, acts)))
		}
		if a.Kind != format.Keep {
			acts = acts.With(a)
		}
	}
	cut = cut.Union(d.Disk.Holds.Minus(mo.Applied(d.Disk.Holds, acts))).Intersect(mo.erasedByAny.Union(mo.keptByRecovery))
	return slices.ContainsFunc(slices.Collect(mo.In(cut)), func(r *Revision) bool { return r.Author == author })
}
