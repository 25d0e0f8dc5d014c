package records

import (
	"slices"
	"testing"
)

// eachReturn runs a test for each way to bring "site" back from the trash.
func eachReturn(t *testing.T, test func(t *testing.T, bringBack func(d *device, deletion string))) {
	t.Run("restore", func(t *testing.T) { test(t, func(d *device, _ string) { d.restore("site") }) })
	t.Run("undo", func(t *testing.T) { test(t, func(d *device, deletion string) { d.undo(deletion) }) })
}

// lastWrites returns the writes of the last revision that a device has.
func (d *device) lastWrites() (all []write) {
	for _, c := range d.batches[len(d.batches)-1].decode(new([]byte)) {
		all = slices.AppendSeq(all, c.writes())
	}
	return all
}

// A device on an earlier release would show a repeated value in place of a concurrent, newer one.
func TestRestoringRepeatsNoValue(t *testing.T) {
	eachReturn(t, func(t *testing.T, bringBack func(*device, string)) {
		a, _ := pair(t)
		bringBack(a, a.remove("site"))
		for _, w := range a.lastWrites() {
			equal(t, "an earlier release shows "+w.key, w.notable(), w.key == keyState)
		}
	})
}

// A revision is not synced until its chunks are, and the restoring device may never have had them.
func TestRestoringNamesNoChunks(t *testing.T) {
	eachReturn(t, func(t *testing.T, bringBack func(*device, string)) {
		a, _ := pair(t)
		a.save(a.Attach(a.now, a.random, "site", "codes", chunkStore{}.seal(a, []byte("123"))))
		bringBack(a, a.remove("site"))
		for _, w := range a.lastWrites() {
			equal(t, "bytes of chunk IDs", len(w.chunks), 0)
		}
	})
}

func TestRestoringPutsNoHeldValueInAConflict(t *testing.T) {
	a, thief := pairOf(t)
	thief.set("bank", "password", "thief's")
	thief.remove("bank")
	meet(a, thief)
	a.restore("bank")
	a.hold(thief, 0)
	a.discard(a.Held()...)
	equal(t, "values", liveValues(a.State), map[[3]string]bool{{"bank", "password", "old"}: true})
	a.wantCounts(1, 0, 0)
}

func TestUndoReachesValuesFromBeforeARestore(t *testing.T) {
	a, b := pairOf(t)
	edits := []string{b.set("bank", "password", "bad"), b.set("bank", "url", "bad.example"), b.remove("bank")}
	meet(a, b)
	a.restore("bank")
	meet(a, b)
	edits = append(edits, b.set("bank", "password", "worse"), b.set("bank", "url", "worse.example"))
	meet(a, b)
	a.undo(edits...)
	a.want("bank", "password", "old")
	a.wantCounts(1, 0, 0)
}
