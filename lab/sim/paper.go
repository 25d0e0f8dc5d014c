package sim

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
)

// needsPaperKey reports whether a device stores an edit or a snapshot that its records
// lack, and whose key the paper key has, and none of the survivors that it counts as paired.
func (w *world) needsPaperKey(d *device) bool {
	disk := d.disk
	var needed, had []format.KeyID
	for r := range w.in(w.edits.intersect(disk.whole).minus(w.under(disk.used))) {
		needed = append(needed, r.key)
	}
	if !disk.holes.empty() {
		for k := range w.in(disk.bases.minus(disk.used)) {
			needed = append(needed, k.Op.Keys...)
		}
	}
	for _, o := range w.survivors() {
		// A device that is still joining, as when its sponsor is gone, can grant nothing.
		if d.core.Replica.Roster().Get(o.id).Paired() && !o.core.Replica.Joining() {
			had = append(had, w.keysOf(disk.acts, o.id)...)
		}
	}
	onPaper := w.keysOf(disk.acts, w.paper.Identity.ID())
	return slices.ContainsFunc(needed, func(key format.KeyID) bool {
		return !slices.Contains(had, key) && slices.Contains(onPaper, key)
	})
}

// usePaperKey does what the owner is told to when no device has some key. No edit is then excused as unreadable.
func (w *world) usePaperKey() {
	for _, d := range w.survivors() {
		if d.core.Replica.Joining() || !w.needsPaperKey(d) {
			continue
		}
		if d.core.Replica.Reporter.Unread().Unreadable == 0 {
			fail("warning", "%s does not say that it stores edits which only the paper key opens", d.name)
		}
		w.logf("%s is recovered, for the paper key's content keys", d.name)
		w.stats["recoveries for want of a key"]++
		must(0, d.command(func(c *core.Core) error { return c.Replica.Recover(w.paper, d.nextKeys(), crypt.Wrapped{}, true) }))
		w.converge(func(_, _ *device) bool { return true })
	}
}
