package sim

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/membership"
	"keystead.example/keystead/internal/replica"
)

// This file works out which revisions apply on a disk, and checks the keeps that make more of them apply.

// rosterOf returns the members that some acts amount to.
func (w *world) rosterOf(acts set) *membership.Roster {
	roster := w.rosters[acts.key()]
	if roster == nil {
		var list []*format.Revision
		for r := range w.in(acts) {
			list = append(list, r.Revision)
		}
		roster = membership.Build(list)
		w.rosters[acts.key()] = roster
	}
	return roster
}

// applied returns those of some revisions that apply under some acts. The rest are held.
func (w *world) applied(some, acts set) (applied set) {
	roster := w.rosterOf(acts)
	for r := range w.in(some) {
		vouches := func(t format.Ref) bool {
			tip := w.byHash[t.Hash]
			return tip != nil && some.has(tip) && tip.past.has(r)
		}
		if m := roster.Get(r.Author); m.Paired() || m != nil && slices.ContainsFunc(m.Kept, vouches) {
			applied = applied.with(r)
		}
	}
	return applied
}

// checkKeeps requires a reason for each edit that a new keep makes apply: its signer stored it before
// the removal, or has erased the history under it and says so, or is recovering what it showed.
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
		for r := range w.in(lifted) {
			switch {
			case r.Kind != format.Edit || !removes(keep, r.Author):
			case keep.Op.Late && w.under(d.disk.erased).has(r):
				w.lateKeeps = w.lateKeeps.with(keep)
				w.stats["late edits kept after erasing"]++
			case w.storedInTime(d.disk, r):
				w.stats["edits kept as stored in time"]++
			case recovers && before.holds.has(r):
				w.stats["edits kept by a recovery"]++
			default:
				fail("keep", "%s vouches for %s, which it stored after the removal", d.name, w.label(r))
			}
		}
	}
}

// storedInTime reports whether a disk had a revision before each removal of its author was made, and before it arrived.
func (w *world) storedInTime(disk *disk, r *revision) bool {
	removals := w.rosterOf(disk.acts).Get(r.Author).Removals
	var known set
	for _, m := range disk.moments {
		late := func(a *format.Revision) bool {
			return known.has(w.byHash[a.Hash]) || m.wall.UnixMilli() > a.Time+stepMillis
		}
		if (m.holds.has(r) || w.under(m.checkpoints).has(r)) && !slices.ContainsFunc(removals, late) {
			return removals != nil
		}
		known = m.acts
	}
	return false
}

// stepMillis is how long after an input its writes may be committed.
const stepMillis = 2

// checkLateKeepsAlarm requires the alarm on each device that a late keep has reached as news.
func (w *world) checkLateKeepsAlarm(d *device, before *holdings, joining bool) {
	for keep := range w.in(d.disk.acts.minus(before.acts)) {
		roster := w.rosterOf(d.disk.acts)
		if !w.lateKeeps.has(keep) || joining || !roster.Get(keep.Author).Paired() {
			continue
		}
		stillOut := func(c format.Cut) bool { return roster.Get(c.Device) != nil && !roster.Get(c.Device).Paired() }
		if slices.ContainsFunc(keep.Op.Cuts, stillOut) && !d.raised(replica.Contested, w.name(keep.Author), true) {
			fail("keep", "%s applies late edits under %s, and raises no alarm", d.name, w.label(keep))
		}
	}
}

// keptLate reports whether a device has signed a late keep.
func (w *world) keptLate(id format.DeviceID) bool {
	return slices.ContainsFunc(w.revisions, func(r *revision) bool { return r.Author == id && r.Kind == format.Keep && r.Op.Late })
}

// checkSettles requires that a device with holes does not tell locked ones that nothing is held. It cannot know.
func (w *world) checkSettles(d *device, before *holdings, written []*revision) {
	for _, r := range written {
		if r.Kind == format.Settle && !d.disk.holes.intersect(r.past).empty() && !before.holes.empty() {
			fail("warning", "%s signed %s while it had holes", d.name, w.label(r))
		}
	}
}
