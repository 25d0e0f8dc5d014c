package sim

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/records"
)

// What docs/security.md concedes to a member that lies. Every other check stands.

// betrayal is the model's record of those lies.
type betrayal struct {
	traitors   map[format.DeviceID]uint64 // with the counter of the last lie
	invented   map[format.Hash]bool
	planting   map[format.Hash]bool // the snapshots with planted passwords
	falsehoods []*revision          // the false checkpoints
	believed   []*revision          // those that an honest device could not check, or could no longer go back on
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
	return slices.ContainsFunc(w.believed, func(k *revision) bool { return k.past.has(r) })
}

// noteBelief runs when a device's bases may have changed.
func (w *world) noteBelief(d *device) {
	for _, k := range w.checkpointsOn(d.disk, func(k storedCheckpoint) bool { return k.Base || k.Verdict == accepted }) {
		if !w.honest(d) || !slices.Contains(w.falsehoods, k) {
			continue
		}
		if d.fooled = true; !slices.Contains(w.believed, k) {
			w.believed = append(w.believed, k)
			w.stats["false checkpoints believed"]++
		}
	}
}

// replanted reports whether a deleted record shows a password that a false checkpoint planted.
// Like an edit, one that the deletion did not see brings the whole record back.
func (w *world) replanted(state *records.State, deletion *write) bool {
	return slices.Contains(shown(state, deletion.path, ""), plantedValue) &&
		slices.ContainsFunc(w.believed, func(k *revision) bool { return w.planting[k.Chunks[0]] && !deletion.revision.past.has(k) })
}

// disputable reports whether an author's checkpoint can differ from another device's history:
// it lied, or it may have built on a lie.
func (w *world) disputable(author format.DeviceID) bool {
	return w.believed != nil || w.lied(author)
}

// lied reports whether a device has signed a false checkpoint.
func (w *world) lied(author format.DeviceID) bool {
	return slices.ContainsFunc(w.falsehoods, func(k *revision) bool { return k.Author == author })
}

// recoverable reports whether the paper key finds a value in what a survivor has stored or erased.
func (w *world) recoverable(value string) bool {
	for _, d := range w.survivors() {
		var attic [][]byte
		for _, file := range d.disk.attic {
			attic = append(attic, file.Data)
		}
		for state := range must(d.core.PastRecords(w.paper, attic, nil)) {
			if current, trash := everything(state); slices.Contains(slices.Concat(current, trash, held(state, "", "")), value) {
				return true
			}
		}
	}
	return false
}
