package model

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/lab/sim/env"
)

func (mo *Model) OwnerRemoved(m *membership.Member) bool {
	return slices.ContainsFunc(m.Removals, func(a *format.Revision) bool {
		return a.Author != mo.Paper.Identity.ID() && !mo.ThiefsWork.Has(mo.ByHash[a.Hash])
	})
}

func (mo *Model) isRoll(r *Revision) bool {
	return r.Kind == format.Approve && r.Op.Roll != nil && r.Author == mo.Paper.Identity.ID()
}

// NoteRolls records what the signer of each new change of membership knew, and what a roll's cuts must allow.
func (mo *Model) NoteRolls(d *Device, before *Holdings, written []*Revision) {
	for _, r := range written {
		if !r.Kind.IsMembership() {
			continue
		}
		var unkept Set
		for a := range mo.In(d.Disk.Acts) {
			if a.index < r.index {
				r.knew = r.knew.With(a)
			}
			if mo.isRoll(a) && mo.isRoll(r) && a.index < r.index {
				r.knew = r.knew.Union(a.knew)
			}
			if before.Acts.Has(a) && a.Kind != format.Keep {
				unkept = unkept.With(a)
			}
		}
		if mo.isRoll(r) && !unkept.Empty() {
			r.spares = mo.Applied(before.Holds, unkept)
		}
	}
}

// withRolls adds the rolls that a disk has stored since, which may have paired a device again.
func (mo *Model) withRolls(acts Set, disk *Disk) Set {
	return acts.Union(mo.Rolls.Intersect(disk.Acts))
}

// settles reports whether one of some acts is a roll whose signer knew a revision.
func (mo *Model) settles(acts Set, r *Revision) bool {
	return slices.ContainsFunc(slices.Collect(mo.In(mo.Rolls.Intersect(acts))), func(roll *Revision) bool { return roll.knew.Has(r) })
}

// checkRolls requires that a device pairs nobody whom a roll in force has left out, and that no device which it has left
// out can take one off its list.
func (mo *Model) checkRolls(d *Device, c *core.Core) {
	if c.Replica.Joining() {
		return // It may go by its sponsor's word.
	}
	acts := d.Disk.Acts
	roster := mo.RosterOf(acts)
	heads := slices.DeleteFunc(slices.Collect(mo.In(mo.Rolls.Intersect(acts))), func(r *Revision) bool { return mo.settles(acts, r) })
	for _, roll := range heads {
		since := mo.admittedFrom(roll.Op.Roll.Members, acts, func(a *Revision) bool { return a.knew.Has(roll) })
		for _, m := range roster.Members {
			if m.Paired() && !m.Paper && !slices.Contains(since, m.ID) {
				env.Fail("roll", "%s takes %s for paired, which %s left out", d.Name, mo.Name(m.ID), mo.Label(roll))
			}
		}
		mo.env.Stats["rolls checked"]++
	}
	mo.checkRemovalsSince(d, heads)
	if len(heads) != 1 {
		return
	}
	roll := heads[0]
	unknown := func(a *Revision) bool { return !roll.knew.Has(a) }
	heeded := mo.admittedFrom(slices.Concat(roll.Op.Roll.Members, roll.Op.Roll.Was), acts, unknown)
	if slices.ContainsFunc(mo.Removals, func(r *Revision) bool {
		return acts.Has(r) && unknown(r) && len(r.Op.Cuts) > 0 && (r.Author == roll.Author || slices.Contains(heeded, r.Author))
	}) {
		return
	}
	for _, id := range roll.Op.Roll.Members {
		if m := roster.Get(id); m != nil && !m.Paired() && !mo.lacksAdmissions(roll, acts) {
			env.Fail("roll", "%s takes %s to be out, which is on the list of %s", d.Name, mo.Name(id), mo.Label(roll))
		}
	}
}

// checkRemovalsSince requires that a removal stands if no roll knew of it, and its signer is on the list of each one in force,
// or was admitted from that since. Beside a roll, RemovedIn goes by the product's word.
func (mo *Model) checkRemovalsSince(d *Device, heads []*Revision) {
	acts := d.Disk.Acts
	for _, r := range mo.Removals {
		unlisted := func(roll *Revision) bool {
			return !slices.Contains(mo.admittedFrom(roll.Op.Roll.Members, acts, func(a *Revision) bool { return a.knew.Has(roll) }), r.Author)
		}
		if heads == nil || !acts.Has(r) || mo.settles(acts, r) || slices.ContainsFunc(heads, unlisted) {
			continue
		}
		for _, c := range r.Op.Cuts {
			if m := mo.RosterOf(acts).Get(c.Device); m != nil && !m.Paper && m.Removals == nil {
				env.Fail("roll", "%s sets aside %s, which no roll knew of", d.Name, mo.Label(r))
			}
			mo.env.Stats["removals checked beside a roll"]++
		}
	}
}

// Crossed reports whether some acts have two rolls of which neither knew the other.
func (mo *Model) Crossed(acts Set) bool {
	rolls := mo.Rolls.Intersect(acts)
	for a := range mo.In(rolls) {
		for b := range mo.In(rolls.Minus(a.knew)) {
			if a != b && !b.knew.Has(a) {
				return true
			}
		}
	}
	return false
}

// lacksAdmissions reports whether a roll has come ahead of an admission or approval that its signer knew.
func (mo *Model) lacksAdmissions(roll *Revision, acts Set) bool {
	return slices.ContainsFunc(slices.Collect(mo.In(roll.knew.Minus(acts))), func(a *Revision) bool {
		return a.Kind == format.Admit || a.Kind == format.Approve && !mo.isRoll(a)
	})
}

// admittedFrom returns some devices, and all that they lead to by those admissions and approvals among some acts that pass.
func (mo *Model) admittedFrom(from []format.DeviceID, acts Set, pass func(*Revision) bool) []format.DeviceID {
	all := slices.Clone(from)
	for i := 0; i < len(all); i++ {
		for a := range mo.In(acts) {
			if a.Author != all[i] || a.Kind != format.Admit && a.Kind != format.Approve || !pass(a) {
				continue
			}
			id := a.Op.Target
			if a.Kind == format.Admit {
				id = new(a.Op.Device.ID())
			}
			if !slices.Contains(all, *id) {
				all = append(all, *id)
			}
		}
	}
	return all
}
