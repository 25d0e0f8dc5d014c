package sim

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/unpurge"
	"keystead.example/keystead/internal/vault/txn"
)

// What docs/security.md concedes to a member that lies. Every other check stands.

// betrayal is the model's record of those lies.
type betrayal struct {
	traitors      map[format.DeviceID]uint64 // with the counter of the last lie
	invented      map[format.Hash]bool
	planting      map[format.Hash]bool // the snapshots with planted passwords
	falsehoods    set                  // the false checkpoints
	erasedToFalse set                  // those that an honest device has erased its history to
}

func (w *world) honest(d *device) bool { return w.traitors[d.id] == 0 }

// misled reports whether some acts leave a traitor paired. Until they remove it, it may
// acknowledge what it does not hold.
func (w *world) misled(acts set) bool {
	for id := range w.traitors {
		if !w.removedIn(acts, id) {
			return true
		}
	}
	return false
}

// forfeit returns the revisions under the false checkpoints that a device's records rest on. Each of those must
// apply: only a member that could as well have purged everything can hide edits.
func (w *world) forfeit(d *device) set {
	falsehoods := w.falsehoodsIn(d.disk.used)
	for k := range w.in(falsehoods.minus(w.applied(d.disk.holds, d.disk.acts))) {
		fail("believed", "the records of %s rest on the false %s, which came after its author's removal", d.name, w.label(k))
	}
	// A locked device cannot see that a snapshot is no snapshot at all, and may have erased to it.
	return w.under(falsehoods).union(w.under(w.erasedToFalse).intersect(w.omitted(d.disk, d.id, d.disk.used)))
}

// hollow reports whether a peer has had an edit only under false checkpoints, each of which a device knows not to apply.
func (w *world) hollow(d *device, peer format.DeviceID, r *revision) bool {
	if w.falsehoods.empty() || w.everWhole[peer].has(r) {
		return false
	}
	void := w.falsehoods.intersect(d.disk.holds).minus(w.applied(d.disk.holds, d.disk.acts))
	for k := range w.in(w.used[peer]) {
		if k.past.has(r) && k.rests.intersect(void).empty() {
			return false
		}
	}
	return w.under(w.used[peer]).has(r)
}

// checkBelief requires that a device accepts a false checkpoint only if it lacks the means to check it, or if
// that claims to replace another: refusing replacements could go on for ever.
func (w *world) checkBelief(d *device, before *holdings) {
	w.erasedToFalse = w.erasedToFalse.union(d.disk.erased.intersect(w.falsehoods))
	for k := range w.in(d.disk.accepted.union(d.disk.bases).intersect(w.falsehoods)) {
		if before.accepted.has(k) {
			continue
		}
		edits := w.edits.intersect(k.past)
		if k.contradicts && k.Op.After == nil && d.disk.accepted.has(k) && edits.minus(before.whole).empty() && w.falsehoodsIn(before.used).empty() {
			fail("believed", "%s accepted the false %s, and had all that it stands for", d.name, w.label(k))
		}
		if !d.fooled {
			d.fooled = true
			w.stats["devices that believed a false checkpoint"]++
		}
	}
}

// replanted reports whether a deleted record shows a password that a false checkpoint planted, or did until the owner
// replaced that. Like an edit, one that the deletion did not see brings the whole record back.
func (w *world) replanted(d *device, state *records.State, deletion *write) bool {
	holds := w.withOriginals(d.disk.holds)
	uprooted := func(o *write) bool { return o.uproots && o.path == deletion.path && holds.has(o.revision) }
	return (slices.Contains(shown(state, deletion.path, ""), plantedValue) || slices.ContainsFunc(w.writes, uprooted)) &&
		slices.ContainsFunc(slices.Collect(w.in(w.falsehoodsIn(d.disk.used))), func(k *revision) bool {
			return w.planting[k.Chunks[0]] && !deletion.revision.past.has(k)
		})
}

// behindPlanted returns the writes that a purge erases with a record's history, and that the owner would have been shown
// but for a false checkpoint which has planted passwords over them.
func (d *device) behindPlanted(state *records.State, purge *write) []*write {
	var covered set
	for k := range d.w.in(d.w.falsehoodsIn(d.disk.used)) {
		if d.w.planting[k.Chunks[0]] {
			covered = covered.union(k.past)
		}
	}
	var values []string
	history, _ := state.History(purge.path) // The purge refuses a path that has no record.
	for _, v := range history {
		if old := d.w.values[v.Value]; old != nil && v.Field == "password" && covered.has(old.revision) {
			values = append(values, v.Value)
		}
	}
	return slices.DeleteFunc(d.w.seen(values), func(old *write) bool {
		return slices.Contains(purge.replaces, old) || old.replacedIn(covered)
	})
}

// onlyBuriedIn reports whether some revisions end a value, and only by purges that found it behind a planted password.
func (old *write) onlyBuriedIn(some set) bool {
	others := some
	for _, by := range old.replacedBy {
		if slices.Contains(by.buries, old) {
			others = others.minus(set{}.with(by.revision))
		}
	}
	return old.replacedIn(some) && !old.replacedIn(others)
}

// disputable reports whether a device has a checkpoint of an author's that is false or was made from a false
// one, or has itself accepted one. It cannot then tell which of two is the true one.
func (w *world) disputable(d *device, author format.DeviceID) bool {
	return slices.ContainsFunc(w.revisions, func(k *revision) bool {
		return k.Kind == format.Checkpoint && k.Author == author && (!k.rests.empty() || !w.falsehoodsIn(w.used[d.id]).intersect(k.past).empty())
	})
}

// recoverable reports whether the paper key brings back a value from what a survivor has stored or erased.
// A false checkpoint may have replaced the value first, and it is then found in its live record's history. That counts
// only on a survivor whose own records rest on a false checkpoint over the value's revision.
func (w *world) recoverable(r *revision, value string) bool {
	for _, d := range w.survivors() {
		var attic []txn.AtticFile
		for _, file := range d.disk.attic {
			attic = append(attic, txn.AtticFile{Name: file.name, Data: file.data})
		}
		vanished, _, err := d.core.Replica.Past.Vanished(w.paper, slices.Values(attic))
		draft, _, err := must(vanished, err).Unpurge(0, bytes.NewReader(make([]byte, 16)), unpurge.Unpurging{Holds: func(format.Hash) bool { return true }})
		state := must(records.Load(nil, nil))
		for _, b := range must(draft, err).Bodies {
			state.Apply(records.Batch{Body: b.Data})
		}
		current, trash := everything(state)
		if slices.Contains(slices.Concat(current, trash), value) || inHistory(state, value) ||
			w.forfeit(d).has(r) && inHistory(must(d.core.Replica.Records()), value) {
			return true
		}
	}
	return false
}

func inHistory(state *records.State, value string) bool {
	return slices.ContainsFunc(state.Paths(true), func(path string) bool {
		return slices.ContainsFunc(must(state.History(path)), func(v records.Value) bool { return v.Value == value })
	})
}
