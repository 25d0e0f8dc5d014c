package sim

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/members/membership"
)

// This file plays the owner who names the members for the paper key, and checks his rolls. The checks go by what was really
// on each signer's disk, and not by what an act says that it has seen.

// overrule has the paper key remove the banished devices again. The owner keeps the devices that the line names after "keep",
// or else those of his own that are paired here, or that only the thief has put out.
func (d *device) overrule(l *line) error {
	named := l.optional("") == "keep"
	kept := l.devices
	if named {
		kept = l.someDevices()
	}
	return d.command(func(c *core.Core) error {
		keep := []format.DeviceID{d.id}
		for _, o := range kept {
			if m := c.Replica.Roster().Get(o.id); m != nil && (named || !o.stolen && !l.thiefs[o.id] && !l.ownerRemoved(m)) {
				keep = append(keep, o.id)
			}
		}
		i := slices.IndexFunc(l.banished, func(id format.DeviceID) bool { return c.Replica.Roster().Get(id) != nil })
		if i < 0 {
			return errors.New("it knows no banished device")
		}
		_, err := c.Replica.Overrule(l.paper, l.banished[i], keep...)
		return err
	})
}

func (w *world) ownerRemoved(m *membership.Member) bool {
	return slices.ContainsFunc(m.Removals, func(a *format.Revision) bool {
		return a.Author != w.paper.Identity.ID() && !w.thiefsWork.has(w.byHash[a.Hash])
	})
}

func (w *world) isRoll(r *revision) bool {
	return r.Kind == format.Approve && r.Op.Roll != nil && r.Author == w.paper.Identity.ID()
}

// noteRolls records what the signer of each new change of membership knew, and what a roll's cuts must allow.
func (w *world) noteRolls(d *device, before *holdings, written []*revision) {
	for _, r := range written {
		if !r.Kind.IsMembership() {
			continue
		}
		var unkept set
		for a := range w.in(d.disk.acts) {
			if a.index < r.index {
				r.knew = r.knew.with(a)
			}
			if w.isRoll(a) && w.isRoll(r) && a.index < r.index {
				r.knew = r.knew.union(a.knew)
			}
			if before.acts.has(a) && a.Kind != format.Keep {
				unkept = unkept.with(a)
			}
		}
		if w.isRoll(r) && !unkept.empty() {
			r.spares = w.applied(before.holds, unkept)
		}
	}
}

// withRolls adds the rolls that a disk has stored since, which may have paired a device again.
func (w *world) withRolls(acts set, disk *disk) set { return acts.union(w.rolls.intersect(disk.acts)) }

// settles reports whether one of some acts is a roll whose signer knew a revision.
func (w *world) settles(acts set, r *revision) bool {
	return slices.ContainsFunc(slices.Collect(w.in(w.rolls.intersect(acts))), func(roll *revision) bool { return roll.knew.has(r) })
}

// checkRolls requires that a device pairs nobody whom a roll in force has left out, and that no device which it has left
// out can take one off its list.
func (w *world) checkRolls(d *device, c *core.Core) {
	if c.Replica.Joining() {
		return // It may go by its sponsor's word.
	}
	acts := d.disk.acts
	roster := w.rosterOf(acts)
	heads := slices.DeleteFunc(slices.Collect(w.in(w.rolls.intersect(acts))), func(r *revision) bool { return w.settles(acts, r) })
	for _, roll := range heads {
		since := w.admittedFrom(roll.Op.Roll.Members, acts, func(a *revision) bool { return a.knew.has(roll) })
		for _, m := range roster.Members {
			if m.Paired() && !m.Paper && !slices.Contains(since, m.ID) {
				fail("roll", "%s takes %s for paired, which %s left out", d.name, w.name(m.ID), w.label(roll))
			}
		}
		w.stats["rolls checked"]++
	}
	w.checkRemovalsSince(d, heads)
	if len(heads) != 1 {
		return
	}
	roll := heads[0]
	unknown := func(a *revision) bool { return !roll.knew.has(a) }
	heeded := w.admittedFrom(slices.Concat(roll.Op.Roll.Members, roll.Op.Roll.Was), acts, unknown)
	if slices.ContainsFunc(w.removals, func(r *revision) bool {
		return acts.has(r) && unknown(r) && len(r.Op.Cuts) > 0 && (r.Author == roll.Author || slices.Contains(heeded, r.Author))
	}) {
		return
	}
	for _, id := range roll.Op.Roll.Members {
		if m := roster.Get(id); m != nil && !m.Paired() && !w.lacksAdmissions(roll, acts) {
			fail("roll", "%s takes %s to be out, which is on the list of %s", d.name, w.name(id), w.label(roll))
		}
	}
}

// checkRemovalsSince requires that a removal stands if no roll knew of it, and its signer is on the list of each one in force,
// or was admitted from that since. Beside a roll, removedIn goes by the product's word.
func (w *world) checkRemovalsSince(d *device, heads []*revision) {
	acts := d.disk.acts
	for _, r := range w.removals {
		unlisted := func(roll *revision) bool {
			return !slices.Contains(w.admittedFrom(roll.Op.Roll.Members, acts, func(a *revision) bool { return a.knew.has(roll) }), r.Author)
		}
		if heads == nil || !acts.has(r) || w.settles(acts, r) || slices.ContainsFunc(heads, unlisted) {
			continue
		}
		for _, c := range r.Op.Cuts {
			if m := w.rosterOf(acts).Get(c.Device); m != nil && !m.Paper && m.Removals == nil {
				fail("roll", "%s sets aside %s, which no roll knew of", d.name, w.label(r))
			}
			w.stats["removals checked beside a roll"]++
		}
	}
}

// crossed reports whether some acts have two rolls of which neither knew the other.
func (w *world) crossed(acts set) bool {
	rolls := w.rolls.intersect(acts)
	for a := range w.in(rolls) {
		for b := range w.in(rolls.minus(a.knew)) {
			if a != b && !b.knew.has(a) {
				return true
			}
		}
	}
	return false
}

// lacksAdmissions reports whether a roll has come ahead of an admission or approval that its signer knew.
func (w *world) lacksAdmissions(roll *revision, acts set) bool {
	return slices.ContainsFunc(slices.Collect(w.in(roll.knew.minus(acts))), func(a *revision) bool {
		return a.Kind == format.Admit || a.Kind == format.Approve && !w.isRoll(a)
	})
}

// admittedFrom returns some devices, and all that they lead to by those admissions and approvals among some acts that pass.
func (w *world) admittedFrom(from []format.DeviceID, acts set, pass func(*revision) bool) []format.DeviceID {
	all := slices.Clone(from)
	for i := 0; i < len(all); i++ {
		for a := range w.in(acts) {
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
