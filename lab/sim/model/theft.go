package model

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/status"
	"keystead.example/keystead/lab/sim/env"
)

type theft struct {
	Thiefs     map[format.DeviceID]bool // the identities that have signed on a stolen device, or been on one
	Banishment Set                      // the removals by which the owner shut him out
	Banished   []format.DeviceID
	Late       Set // what he has signed since
	ThiefsWork Set // all that he has signed
}

// NoteTheft runs after a device has committed, and signed some revisions.
func (mo *Model) NoteTheft(d *Device, signed []*Revision) {
	if !d.Stolen {
		return
	}
	mo.Thiefs[d.ID] = true
	for _, r := range signed {
		if mo.ThiefsWork = mo.ThiefsWork.With(r); !mo.Banishment.Empty() {
			mo.Late = mo.Late.With(r)
			mo.env.Stats["revisions of a banished thief: "+r.Kind.String()]++
		}
	}
}

// RestsOnInvalidated reports whether a disk has a base that took as applied an edit or a checkpoint which does not apply.
func (mo *Model) RestsOnInvalidated(d *Device) bool {
	applied := mo.Applied(d.Disk.Holds, d.Disk.Acts)
	return slices.ContainsFunc(slices.Collect(mo.In(d.Disk.Bases)), func(k *Revision) bool { return mo.invalidated(k, applied, d.Disk.Acts) })
}

// invalidated reports whether a checkpoint, or an edit or checkpoint that it took as applied, does not apply.
func (mo *Model) invalidated(k *Revision, applied, acts Set) bool {
	for r := range mo.In(mo.takenAsApplied(k).With(k).Minus(applied)) {
		if r.Kind.HasValues() || r.Kind == format.Checkpoint {
			return true
		}
	}
	return mo.Upgrades != nil && !mo.oldApplied(k).Minus(mo.Applied(mo.oldApplied(k), acts)).Empty()
}

// LateFor returns what the thief has signed since his banishment, if a device of the owner's has heard of that.
// It leaves out what the owner's devices have agreed to, as they can if the remover is out or has forgotten.
func (mo *Model) LateFor(d *Device) Set {
	if !mo.knowsOfBanishment(d) {
		return Set{}
	}
	return mo.Late.Minus(mo.agreedTo.Intersect(mo.Edits.Union(mo.checkpoints)))
}

func (mo *Model) knowsOfBanishment(d *Device) bool {
	return !d.Stolen && mo.Banishment.Minus(d.Disk.Acts).Empty()
}

// checkLateEdits requires that nothing of a banished thief's has effect on a device that has heard of that.
// What was erased by agreement cannot be held, so the device must then doubt every value.
func (mo *Model) checkLateEdits(d *Device, state *records.State, applied, provisional Set, lacks []status.Lack) {
	late := mo.LateFor(d)
	if mo.knowsOfBanishment(d) && !slices.ContainsFunc(lacks, func(l status.Lack) bool { return l.Reason == status.PastCut }) {
		late = mo.Late
	}
	if late.Empty() {
		return
	}
	for r := range mo.In(late.Intersect(applied).Minus(provisional)) {
		if r.Kind == format.Edit || r.Kind == format.Checkpoint {
			env.Fail("late-edit", "%s applies %s, which the thief signed after his removal", d.Name, mo.Label(r))
		}
	}
	// Another device may have signed the value anew.
	current, trash := Everything(state)
	trash = slices.DeleteFunc(trash, func(value string) bool { return mo.replacedByOwner(state, mo.Values[value]) })
	for _, value := range slices.Concat(current, trash) {
		write := mo.Values[value]
		if value != "" && write != nil && late.Minus(provisional).Has(write.Revision) && write.Accepted.Minus(mo.Late).Empty() {
			env.Fail("late-edit", "%s shows %s=%.20s, which the thief wrote after his removal", d.Name, write.Path, value)
		}
	}
	mo.env.Stats["late edits found to have no effect"] += late.Intersect(mo.Edits).Intersect(d.Disk.Holds).Count()
	mo.env.Stats["late edits found agreed to"] += mo.Late.Minus(late).Intersect(mo.Edits).Count()
}

// replacedByOwner reports whether the owner has written over a value, and its record lists it only as replaced. Outside the trash, histories are not searched at all.
func (mo *Model) replacedByOwner(state *records.State, old *Write) bool {
	if old == nil || !slices.ContainsFunc(old.replacedBy, func(by *Write) bool { return by.Value != "" && !mo.Late.Has(by.Revision) }) {
		return false
	}
	var history []records.Value
	for _, r := range state.List(true) { // If another record has its path, it is under a name of its own.
		if r.Path == old.Path || strings.HasPrefix(r.Path, old.Path+"~") {
			history = append(history, env.Must(state.History(r.Path))...)
		}
	}
	return slices.ContainsFunc(history, func(v records.Value) bool { return v.Value == old.Value && v.Replaced }) &&
		!slices.ContainsFunc(history, func(v records.Value) bool { return v.Value == old.Value && !v.Replaced })
}
