package sim

import (
	"errors"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/reports/findings"
	"keystead.example/keystead/internal/vault/txn"
)

// The model knows what no device does: who is in the thief's hands, and when the owner shut him out. The checks
// in this file go by that alone, and not by the product's reading of cuts and keeps.

type theft struct {
	thiefs     map[format.DeviceID]bool // the identities that have signed on a stolen device, or been on one
	banishment set                      // the removals by which the owner shut him out
	banished   []format.DeviceID
	late       set // what he has signed since
	thiefsWork set // all that he has signed
}

// noteTheft runs after a device has committed, and signed some revisions.
func (w *world) noteTheft(d *device, signed []*revision) {
	if !d.stolen {
		return
	}
	w.thiefs[d.id] = true
	for _, r := range signed {
		if w.thiefsWork = w.thiefsWork.with(r); !w.banishment.empty() {
			w.late = w.late.with(r)
			w.stats["revisions of a banished thief: "+r.Kind.String()]++
		}
	}
}

// banish removes each of the thief's devices that this one lists, as the owner would.
func (d *device) banish(l *line) error {
	for _, o := range l.devices {
		l.thiefs[o.id] = l.thiefs[o.id] || o.stolen
	}
	known := len(l.revisions)
	err := d.command(func(c *core.Core) (err error) {
		for _, m := range c.Replica.Roster().Members {
			if l.thiefs[m.ID] && c.Replica.Roster().Get(m.ID).Removals == nil {
				err, l.banished = errors.Join(err, c.Remove(m.ID)), append(l.banished, m.ID)
			}
		}
		return err
	})
	for _, r := range l.revisions[known:] {
		if r.Kind == format.Remove {
			l.banishment = l.banishment.with(r)
		}
	}
	return err
}

// restsOnInvalidated reports whether a disk has a base that took as applied an edit or a checkpoint which does not apply.
func (w *world) restsOnInvalidated(d *device) bool {
	applied := w.applied(d.disk.holds, d.disk.acts)
	return slices.ContainsFunc(slices.Collect(w.in(d.disk.bases)), func(k *revision) bool { return w.invalidated(k, applied, d.disk.acts) })
}

// invalidated reports whether a checkpoint, or an edit or checkpoint that it took as applied, does not apply.
func (w *world) invalidated(k *revision, applied, acts set) bool {
	for r := range w.in(w.takenAsApplied(k).with(k).minus(applied)) {
		if r.Kind.HasValues() || r.Kind == format.Checkpoint {
			return true
		}
	}
	return w.upgrades != nil && !w.oldApplied(k).minus(w.applied(w.oldApplied(k), acts)).empty()
}

// takeBackFromAttics does what the owner is told to on a device that says it has erased too early.
func (w *world) takeBackFromAttics() {
	w.checkAheadOfAttics()
	for _, d := range w.survivors() {
		says := func(f findings.Finding) bool { return f.Detail == findings.ErasedEarly && !f.Resolved }
		if !slices.ContainsFunc(d.core.Replica.Findings.Newest(), says) {
			continue
		}
		w.checkRecords(d, d.core)
		var attic []txn.AtticFile
		for _, file := range d.disk.attic {
			attic = append(attic, txn.AtticFile{Name: file.name, Data: file.data})
		}
		w.logf("%s is refilled from its attic", d.name)
		w.stats["refills from the attic"]++
		d.takingBack = true
		must(0, d.command(func(c *core.Core) error {
			must(c.Replica.Repairer.TakeBack(w.paper, slices.Values(attic)))
			_, err := c.Replica.Records() // As in the library, whose search for purged records reads them before the commit.
			return err
		}))
		d.takingBack = false
		w.pass(convergeWithin)
		w.converge(func(_, _ *device) bool { return true })
	}
}

// checkAheadOfAttics requires that only what is in some attic is missing, before the owner has fetched the paper key.
func (w *world) checkAheadOfAttics() {
	var erased set
	for _, d := range w.survivors() {
		for _, file := range d.disk.attic {
			erased = erased.union(file.edits)
		}
	}
	for _, d := range w.survivors() {
		if inAttic := w.omitted(d.disk, d.id, d.disk.used).intersect(erased); !inAttic.empty() && !d.core.Replica.Joining() {
			w.stats["contents checked ahead of an attic"]++
			w.checkContentsBut(d, inAttic)
		}
	}
}

// lateFor returns what the thief has signed since his banishment, if a device of the owner's has heard of that.
// It leaves out what the owner's devices have agreed to, as they can if the remover is out or has forgotten.
func (w *world) lateFor(d *device) set {
	if d.stolen || !w.banishment.minus(d.disk.acts).empty() {
		return set{}
	}
	return w.late.minus(w.agreedTo.intersect(w.edits.union(w.checkpoints)))
}

// checkLateEdits requires that nothing of a banished thief's has effect on a device that has heard of that.
func (w *world) checkLateEdits(d *device, state *records.State, applied, provisional set) {
	late := w.lateFor(d)
	if late.empty() {
		return
	}
	for r := range w.in(late.intersect(applied).minus(provisional)) {
		if r.Kind == format.Edit || r.Kind == format.Checkpoint {
			fail("late-edit", "%s applies %s, which the thief signed after his removal", d.name, w.label(r))
		}
	}
	// Another device may have signed the value anew.
	current, trash := everything(state)
	trash = slices.DeleteFunc(trash, func(value string) bool { return w.replacedByOwner(state, w.values[value]) })
	for _, value := range slices.Concat(current, trash) {
		write := w.values[value]
		if value != "" && write != nil && late.minus(provisional).has(write.revision) && write.accepted.minus(w.late).empty() {
			fail("late-edit", "%s shows %s=%.20s, which the thief wrote after his removal", d.name, write.path, value)
		}
	}
	w.stats["late edits found to have no effect"] += late.intersect(w.edits).intersect(d.disk.holds).count()
	w.stats["late edits found agreed to"] += w.late.minus(late).intersect(w.edits).count()
}

// replacedByOwner reports whether the owner has written over a value, and its record lists it only as replaced. Outside the trash, histories are not searched at all.
func (w *world) replacedByOwner(state *records.State, old *write) bool {
	if old == nil || !slices.ContainsFunc(old.replacedBy, func(by *write) bool { return by.value != "" && !w.late.has(by.revision) }) {
		return false
	}
	var history []records.Value
	for _, r := range state.List(true) { // If another record has its path, it is under a name of its own.
		if r.Path == old.path || strings.HasPrefix(r.Path, old.path+"~") {
			history = append(history, must(state.History(r.Path))...)
		}
	}
	return slices.ContainsFunc(history, func(v records.Value) bool { return v.Value == old.value && v.Replaced }) &&
		!slices.ContainsFunc(history, func(v records.Value) bool { return v.Value == old.value && !v.Replaced })
}
