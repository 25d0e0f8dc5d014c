package sim

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/lab/sim/env"
)

// needsPaperKey reports whether a device stores an edit or a snapshot that its records
// lack, and whose key the paper key has, and none of the survivors that it counts as paired.
func (w *world) needsPaperKey(d *device) bool {
	disk := d.Disk
	var needed, had []format.KeyID
	for r := range w.model.In(w.model.Edits.Intersect(disk.Whole).Minus(w.model.Under(disk.Used))) {
		needed = append(needed, r.Key)
	}
	if !disk.Holes.Empty() {
		for k := range w.model.In(disk.Bases.Minus(disk.Used)) {
			needed = append(needed, k.Op.Keys...)
		}
	}
	for _, o := range w.survivors() {
		// A device that is still joining, as when its sponsor is gone, can grant nothing.
		if d.Core.Replica.Roster().Get(o.ID).Paired() && !o.Core.Replica.Joining() {
			had = append(had, w.model.KeysOf(disk.Acts, o.ID)...)
		}
	}
	onPaper := w.model.KeysOf(disk.Acts, w.model.Paper.Identity.ID())
	return slices.ContainsFunc(needed, func(key format.KeyID) bool {
		return !slices.Contains(had, key) && slices.Contains(onPaper, key)
	})
}

// usePaperKey does what the owner is told to when no device has some key. No edit is then excused as unreadable.
func (w *world) usePaperKey() {
	for _, d := range w.survivors() {
		if d.Core.Replica.Joining() || !w.needsPaperKey(d) {
			continue
		}
		if d.Core.Replica.Reporter.Unread().Unreadable == 0 {
			env.Fail("warning", "%s does not say that it stores edits which only the paper key opens", d.Name)
		}
		w.env.Logf("%s is recovered, for the paper key's content keys", d.Name)
		w.env.Stats["recoveries for want of a key"]++
		env.Must(0, d.command(func(c *core.Core) error {
			d.noteRecovery(c)
			return c.Replica.Recover(w.model.Paper, d.nextKeys(), crypt.Wrapped{}, true)
		}))
		w.converge(func(_, _ *device) bool { return true })
	}
}
