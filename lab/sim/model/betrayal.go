package model

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/lab/sim/env"
)

// betrayal is the model's record of those lies.
type betrayal struct {
	Traitors      map[format.DeviceID]uint64 // with the counter of the last lie
	Invented      map[format.Hash]bool
	Planting      map[format.Hash]bool // the snapshots with planted passwords
	Falsehoods    Set                  // the false checkpoints
	erasedToFalse Set                  // those that an honest device has erased its history to
}

func (mo *Model) Honest(d *Device) bool { return mo.Traitors[d.ID] == 0 }

// Misled reports whether some acts leave a traitor paired. Until they remove it, it may
// acknowledge what it does not hold.
func (mo *Model) Misled(acts Set) bool {
	for id := range mo.Traitors {
		if !mo.RemovedIn(acts, id) {
			return true
		}
	}
	return false
}

// Forfeit returns the revisions under the false checkpoints that a device's records rest on. Each of those must
// apply: only a member that could as well have purged everything can hide edits.
func (mo *Model) Forfeit(d *Device) Set {
	falsehoods := mo.FalsehoodsIn(d.Disk.Used)
	for k := range mo.In(falsehoods.Minus(mo.Applied(d.Disk.Holds, d.Disk.Acts))) {
		env.Fail("believed", "the records of %s rest on the false %s, which came after its author's removal", d.Name, mo.Label(k))
	}
	// A locked device cannot see that a snapshot is no snapshot at all, and may have erased to it.
	return mo.Under(falsehoods).Union(mo.Under(mo.erasedToFalse).Intersect(mo.Omitted(d.Disk, d.ID, d.Disk.Used)))
}

// hollow reports whether a peer has had an edit only under false checkpoints, each of which a device knows not to apply.
func (mo *Model) hollow(d *Device, peer format.DeviceID, r *Revision) bool {
	if mo.Falsehoods.Empty() || mo.everWhole[peer].Has(r) {
		return false
	}
	void := mo.Falsehoods.Intersect(d.Disk.Holds).Minus(mo.Applied(d.Disk.Holds, d.Disk.Acts))
	for k := range mo.In(mo.used[peer]) {
		if k.Past.Has(r) && k.Rests.Intersect(void).Empty() {
			return false
		}
	}
	return mo.Under(mo.used[peer]).Has(r)
}

// CheckBelief requires that a device accepts a false checkpoint only if it lacks the means to check it, or if
// that claims to replace another: refusing replacements could go on for ever.
func (mo *Model) CheckBelief(d *Device, before *Holdings) {
	mo.erasedToFalse = mo.erasedToFalse.Union(d.Disk.Erased.Intersect(mo.Falsehoods))
	for k := range mo.In(d.Disk.Accepted.Union(d.Disk.Bases).Intersect(mo.Falsehoods)) {
		if before.Accepted.Has(k) {
			continue
		}
		edits := mo.Edits.Intersect(k.Past)
		if k.Contradicts && k.Op.After == nil && d.Disk.Accepted.Has(k) && edits.Minus(before.Whole).Empty() && mo.FalsehoodsIn(before.Used).Empty() {
			env.Fail("believed", "%s accepted the false %s, and had all that it stands for", d.Name, mo.Label(k))
		}
		if !d.Fooled {
			d.Fooled = true
			mo.env.Stats["devices that believed a false checkpoint"]++
		}
	}
}

// replanted reports whether a deleted record shows a password that a false checkpoint planted, or did until the owner
// replaced that. Like an edit, one that the deletion did not see brings the whole record back.
func (mo *Model) replanted(d *Device, state *records.State, deletion *Write) bool {
	holds := mo.WithOriginals(d.Disk.Holds)
	uprooted := func(o *Write) bool { return o.Uproots && o.Path == deletion.Path && holds.Has(o.Revision) }
	return (slices.Contains(Shown(state, deletion.Path, ""), PlantedValue) || slices.ContainsFunc(mo.Writes, uprooted)) &&
		slices.ContainsFunc(slices.Collect(mo.In(mo.FalsehoodsIn(d.Disk.Used))), func(k *Revision) bool {
			return mo.Planting[k.Chunks[0]] && !deletion.Revision.Past.Has(k)
		})
}

// OnlyBuriedIn reports whether some revisions end a value, and only by purges that found it behind a planted password.
func (old *Write) OnlyBuriedIn(some Set) bool {
	others := some
	for _, by := range old.replacedBy {
		if slices.Contains(by.Buries, old) {
			others = others.Minus(Set{}.With(by.Revision))
		}
	}
	return old.ReplacedIn(some) && !old.ReplacedIn(others)
}

// Disputable reports whether a device has a checkpoint of an author's that is false or was made from a false
// one, or has itself accepted one. It cannot then tell which of two is the true one.
func (mo *Model) Disputable(d *Device, author format.DeviceID) bool {
	return slices.ContainsFunc(mo.Revisions, func(k *Revision) bool {
		return k.Kind == format.Checkpoint && k.Author == author && (!k.Rests.Empty() || !mo.FalsehoodsIn(mo.used[d.ID]).Intersect(k.Past).Empty())
	})
}

const PlantedValue = "planted"
