package model

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/lab/sim/env"
)

// RosterOf returns the members that some acts amount to.
func (mo *Model) RosterOf(acts Set) *membership.Roster {
	roster := mo.rosters[acts.key()]
	if roster == nil {
		var list []*format.Revision
		for r := range mo.In(acts) {
			list = append(list, r.Revision)
		}
		// A device that is joining from a short welcome has acts whose signers it knows only by introduction.
		introduced := func(a *format.Revision) bool {
			admits := func(o *format.Revision) bool { return o.Kind == format.Admit && o.Op.Device.ID() == a.Author }
			founder := a.Author == mo.Revisions[0].Author || a.Author == mo.Paper.Identity.ID()
			return (a.Kind == format.Remove || a.Kind == format.Keep) && !founder && !slices.ContainsFunc(list, admits)
		}
		roster = membership.Build(slices.DeleteFunc(slices.Clone(list), introduced))
		mo.rosters[acts.key()] = roster
	}
	return roster
}

// Applied returns those of some revisions that apply under some acts. The rest are held.
func (mo *Model) Applied(some, acts Set) (applied Set) {
	roster := mo.RosterOf(acts)
	for r := range mo.In(some) {
		vouches := func(t format.Ref) bool {
			tip := mo.ByHash[t.Hash]
			return tip != nil && some.Has(tip) && tip.Past.Has(r)
		}
		leavesOut := func(b *membership.Bound) bool { return !slices.ContainsFunc(slices.Concat(b.Tips, b.Below), vouches) }
		if m := roster.Get(r.Author); m != nil && !slices.ContainsFunc(m.Bounds, leavesOut) {
			applied = applied.With(r)
		}
	}
	return applied
}

// provisional returns the revisions that a device goes on showing while the tip of their author's cut is on its way.
// It must have held them before that removal came, hold nothing as far along as the tip, and warn.
func (mo *Model) provisional(d *Device, c *core.Core) (shown Set) {
	for _, t := range c.Replica.Removals.Provisional() {
		r := mo.ByHash[t.Hash]
		heldBefore := func(m moment) bool { return m.holds.Has(r) && !mo.RemovedIn(m.acts, r.Author) }
		// Both may have come in one step.
		if !slices.ContainsFunc(d.Disk.moments, heldBefore) && !mo.cameTogether(d.Disk, r) {
			env.Fail("keep", "%s applies %s, which it stored after the removal", d.Name, mo.Label(r))
		}
		var top uint64
		for o := range mo.In(d.Disk.Holds) {
			if o.Author == r.Author && o.Version == r.Version {
				top = max(top, o.Seq)
			}
		}
		passed := func(b *membership.Bound) bool {
			return history.TopOf(b.Tips, r.Author) <= top && !mo.Closure(b.Tips).Has(r)
		}
		if slices.ContainsFunc(mo.RosterOf(d.Disk.Acts).Get(r.Author).Bounds, passed) {
			env.Fail("keep", "%s applies %s, which no cut can cover", d.Name, mo.Label(r))
		}
		if !Warns(c) {
			env.Fail("warning", "%s does not say that %s is provisional", d.Name, mo.Label(r))
		}
		for o := range mo.In(r.Past) {
			if o.Author == r.Author {
				shown = shown.With(o)
			}
		}
		mo.env.Stats["edits shown ahead of their cut's tip"]++
	}
	return shown
}

// cameTogether reports whether a disk first held a revision in the step that stored its author's first removal.
func (mo *Model) cameTogether(disk *Disk, r *Revision) bool {
	i := slices.IndexFunc(disk.moments, func(m moment) bool { return mo.RemovedIn(m.acts, r.Author) })
	return i >= 0 && disk.moments[i].holds.Has(r)
}

// CheckSettles requires that a device with holes does not tell locked ones that nothing is held. It cannot know.
func (mo *Model) CheckSettles(d *Device, before *Holdings, written []*Revision) {
	for _, r := range written {
		if r.Kind == format.Settle && !d.Disk.Holes.Intersect(r.Past).Empty() && !before.Holes.Empty() {
			env.Fail("warning", "%s signed %s while it had holes", d.Name, mo.Label(r))
		}
	}
}
