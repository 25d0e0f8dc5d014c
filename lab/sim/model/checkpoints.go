package model

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/lab/sim/env"
)

// Under returns the revisions that some checkpoints stand for.
func (mo *Model) Under(checkpoints Set) (all Set) {
	for k := range mo.In(checkpoints) {
		all = all.Union(mo.SetOf(k))
	}
	return all
}

// SetOf returns a checkpoint's parents and what their own authors wrote before them. That is all
// their ancestors, unless it has left out a seal or an edit that its author could not read.
func (mo *Model) SetOf(k *Revision) Set {
	own, known := mo.sets[k]
	if known {
		return own
	}
	for r := range mo.In(mo.Closure(k.Parents)) {
		leadsTo := func(t format.Ref) bool {
			tip := mo.ByHash[t.Hash]
			return t.Author == r.Author && tip != nil && tip.Past.Has(r)
		}
		if slices.ContainsFunc(k.Parents, leadsTo) {
			own = own.With(r)
		}
	}
	mo.sets[k] = own
	return own
}

// usedIn returns the checkpoints that a statement says its records start from.
func (mo *Model) usedIn(s format.Statement, disk *Disk) (used Set) {
	for k := range mo.In(disk.Checkpoints) {
		if slices.Contains(s.Uses, k.Hash.Short()) {
			used = used.With(k)
		}
	}
	return used
}

// Holes returns the edits that a disk holds only as links, outside some checkpoints.
func (mo *Model) Holes(disk *Disk, used Set) Set {
	return mo.Edits.Intersect(disk.Holds).Minus(disk.Whole).Minus(mo.Under(used))
}

// Omitted returns the edits that a disk's records must do without, if they start from some checkpoints.
func (mo *Model) Omitted(disk *Disk, id format.DeviceID, used Set) Set {
	omitted, keys := mo.Holes(disk, used), mo.KeysOf(disk.Acts, id)
	var lacked, present Set
	for k := range mo.In(used) {
		lacked, present = lacked.Union(k.Omits), present.Union(mo.SetOf(k).Minus(k.Omits))
	}
	omitted = omitted.Union(lacked.Minus(present))
	for r := range mo.In(mo.Edits.Intersect(disk.Whole).Minus(mo.Under(used))) {
		if !slices.Contains(keys, r.Key) {
			omitted = omitted.With(r)
		}
	}
	return omitted
}

// FalsehoodsIn returns the false checkpoints that some checkpoints are, or were made from.
func (mo *Model) FalsehoodsIn(checkpoints Set) (all Set) {
	for k := range mo.In(checkpoints) {
		all = all.Union(k.Rests)
	}
	return all
}

// MadeUpFor returns edits that the author of a new checkpoint has, whole or in an earlier snapshot. It must have
// merged them, even if its inputs omit them.
func (mo *Model) MadeUpFor(d *Device, before *Holdings, k *Revision) (had Set) {
	keys, applied := mo.KeysOf(d.Disk.Acts, k.Author), mo.Applied(d.Disk.Holds, d.Disk.Acts)
	for r := range mo.In(k.Omits.Intersect(d.Disk.Whole.Union(before.Whole))) {
		if slices.Contains(keys, r.Key) {
			had = had.With(r)
		}
	}
	for earlier := range mo.In(d.Disk.Accepted.Union(before.Accepted).Intersect(mo.SetOf(k))) {
		if !mo.invalidated(earlier, applied, d.Disk.Acts) {
			had = had.Union(mo.SetOf(earlier).Minus(earlier.Omits))
		}
	}
	return had
}

// NoteUse runs after each step. A device may use only a checkpoint that it has whole, and that applies or is past undoing.
func (mo *Model) NoteUse(d *Device, before *Holdings) {
	disk := d.Disk
	// Nobody would fill the holes of a device that is not paired, so its wait has yet to begin.
	if before.Holes.Empty() || !mo.RosterOf(disk.Acts).Get(d.ID).Paired() {
		d.WholeAt, disk.WholeAge = mo.env.Now, disk.Age
	}
	if disk.Checkpoints.Empty() {
		return
	}
	disk.Used = mo.usedIn(d.Core.Replica.Statements.Draft(), disk)
	disk.Holes, mo.used[d.ID] = mo.Holes(disk, disk.Used), mo.used[d.ID].Union(disk.Used)
	for k := range mo.In(disk.Used.Minus(before.Used)) {
		if slices.ContainsFunc(k.Chunks[:k.Op.Snapshot], func(h format.Hash) bool { return !disk.HasChunk(h) }) {
			env.Fail("checkpoint", "%s uses %s without its snapshot", d.Name, mo.Label(k))
		}
		if disk.Used.Count() > 1 {
			mo.env.Stats["concurrent checkpoints in use"]++
		}
	}
	for range mo.In(before.Used.Intersect(disk.Bases).Minus(disk.Used).Minus(mo.Under(disk.Used))) {
		mo.env.Stats["bases that stopped being usable"]++
	}
	mo.env.Stats["holes"] += disk.Holes.Minus(before.Holes).Count()
	mo.env.Stats["holes filled"] += before.Holes.Intersect(disk.Whole).Count()
	for range mo.In(disk.Bases.Minus(before.Bases).Minus(disk.Erased)) {
		if mo.env.Stats["gaps crossed"]++; d.Locked {
			mo.env.Stats["gaps crossed while locked"]++
		}
	}
}

// TwinsOn returns the revisions on a disk with the author and number of r, but for those that a renewal accounts for.
func (mo *Model) TwinsOn(disk *Disk, r *Revision) (twins Set) {
	var renewed Set
	for o := range mo.In(disk.Holds.Union(disk.Acts)) {
		if o.Author == r.Author && o.Kind == format.Admit && o.Op.Renewal != 0 {
			renewed = renewed.Union(o.Past)
		}
		// A folder that is put back as it was before its upgrade signs its first seal again.
		sealedAgain := o != r && r.Seq == 1 && r.Kind == format.Seal && o.Kind == format.Seal
		if o.Author == r.Author && o.Seq == r.Seq && o.Version == r.Version && disk.Holds.Has(o) && !sealedAgain {
			twins = twins.With(o)
		}
	}
	if !renewed.Minus(disk.Holds).Empty() {
		return Set{} // Nothing can be told while such a branch is arriving.
	}
	return twins.Minus(renewed)
}

func (mo *Model) CountOldBranch(before *Holdings, twins Set) {
	over := 0
	for k := range mo.In(before.floor.Union(before.Erased)) {
		if k.Kind == format.Checkpoint && !k.Past.Intersect(twins).Empty() {
			over++
		}
	}
	if over > 1 {
		mo.env.Stats["forks older than several checkpoints"]++
	}
}
