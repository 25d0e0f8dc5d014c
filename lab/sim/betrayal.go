package sim

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/records"
	"keystead.example/keystead/internal/replica"
)

// What docs/security.md concedes to a member that lies. Every other check stands.

// betrayal is the model's record of those lies.
type betrayal struct {
	traitors      map[format.DeviceID]uint64 // with the counter of the last lie
	invented      map[format.Hash]bool
	inventedSteps map[format.Digest]bool
	planting      map[format.Hash]bool // the snapshots with planted passwords
	falsehoods    []*revision          // the false checkpoints
	believed      []*revision          // those that an honest device has erased its history for
}

func (w *world) honest(d *device) bool { return w.traitors[d.id] == 0 }

// misled reports whether some acts leave a traitor paired. Until they remove it, it may
// acknowledge what it does not hold, and raise false alarms of a restore.
func (w *world) misled(acts set) bool {
	for id := range w.traitors {
		if !w.removedIn(acts, id) {
			return true
		}
	}
	return false
}

// forfeit reports whether a revision lies under a false checkpoint that was believed.
func (w *world) forfeit(r *revision) bool {
	return slices.ContainsFunc(w.believed, func(k *revision) bool { return r.Seq <= history.TopOf(k.Parents, r.Author) })
}

// noteBelief runs when a device's bases may have changed.
func (w *world) noteBelief(d *device) {
	for _, k := range w.falsehoods {
		if !w.honest(d) || !slices.Contains(d.disk.bases(), k.Hash) {
			continue
		}
		if d.fooled = true; !slices.Contains(w.believed, k) {
			w.believed = append(w.believed, k)
			w.stats["false checkpoints believed"]++
		}
	}
}

// outran reports whether a false checkpoint that was believed names an invented revision of
// a device's: as a parent, or in a trail if that device was itself fooled.
func (w *world) outran(id format.DeviceID, fooled bool) bool {
	return slices.ContainsFunc(w.believed, func(k *revision) bool {
		return slices.ContainsFunc(k.Parents, func(t format.Ref) bool { return t.Author == id && w.invented[t.Hash] }) ||
			fooled && slices.ContainsFunc(k.Op.Trails, func(t format.Trail) bool {
				return t.Author == id && slices.ContainsFunc(t.Steps, func(s format.Step) bool { return w.inventedSteps[s.Digest] })
			})
	})
}

// replanted reports whether a deleted record shows a password that a false checkpoint planted.
// Like an edit, one that the deletion did not see brings the whole record back.
func (w *world) replanted(state *records.State, deletion *write) bool {
	return slices.Contains(shown(state, deletion.path, ""), plantedValue) &&
		slices.ContainsFunc(w.believed, func(k *revision) bool { return w.planting[k.Chunks[0]] && !deletion.revision.past.has(k) })
}

// disputable reports whether an author's checkpoint can differ from another device's history:
// it lied, it may have built on a lie, or a branch is older than the trails.
func (w *world) disputable(author format.DeviceID) bool {
	return w.believed != nil || w.trail != 0 && len(w.forked) > 0 || w.lied(author)
}

// lied reports whether a device has signed a false checkpoint.
func (w *world) lied(author format.DeviceID) bool {
	return slices.ContainsFunc(w.falsehoods, func(k *revision) bool { return k.Author == author })
}

// The library's rules for the backups that it leaves in a device's folder.
const (
	keepEvery = day
	keptFor   = 30 * day
)

// kept is one such backup.
type kept struct {
	at      time.Time
	disk    *disk
	skipped bool     // the core asked for it, but the day already had one
	values  []string // nil until it is opened
}

// keep leaves a backup of the disk as it stands.
func (d *device) keep() {
	skipped := slices.ContainsFunc(d.disk.kept, func(k *kept) bool { return !k.skipped && d.wall().Sub(k.at) < keepEvery })
	d.disk.kept = append(slices.Clip(d.disk.kept), &kept{at: d.wall(), disk: d.disk.clone(), skipped: skipped})
}

// backedUp reports whether the paper key finds a value in a backup that a survivor left, or
// else in one that it skipped.
func (w *world) backedUp(value string, skipped bool) bool {
	return slices.ContainsFunc(w.survivors(), func(d *device) bool {
		return slices.ContainsFunc(d.disk.kept, func(k *kept) bool {
			if k.skipped != skipped {
				return false
			}
			if k.values == nil {
				k.values = append(w.open(k.disk, true), "")
			}
			return d.wall().Sub(k.at) < keptFor && slices.Contains(k.values, value)
		})
	})
}

// open recovers from a backup of a disk, away from the world, and returns all the values in it.
func (w *world) open(from *disk, keepOthers bool) []string {
	d := w.newDevice("rescuer")
	must(0, replica.Dump(from, func(write kv.Write) error { d.disk.Apply(write); return nil }))
	c := must(core.OpenBackup(d.config()))
	must(0, c.Recover(w.paper, crypt.NewDevice(d.random, d.name), crypt.Wrapped{}, keepOthers))
	state, err := c.Records()
	if err != nil && keepOthers {
		return w.open(from, false) // It rests on an earlier lie, which is skipped once its author is removed.
	} else if err != nil {
		return nil
	}
	current, trash := everything(state)
	return slices.Concat(current, trash, held(state, "", ""))
}
