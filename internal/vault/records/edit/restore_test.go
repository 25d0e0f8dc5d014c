package edit_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// eachReturn runs a test for each way to bring "site" back from the trash.
func eachReturn(t *testing.T, test func(t *testing.T, bringBack func(d *recordstest.Device, deletion string))) {
	t.Run("restore", func(t *testing.T) { test(t, func(d *recordstest.Device, _ string) { d.Restore("site") }) })
	t.Run("undo", func(t *testing.T) { test(t, func(d *recordstest.Device, deletion string) { d.Undo(deletion) }) })
}

// A device on an earlier release would show a repeated value in place of a concurrent, newer one.
func TestRestoringRepeatsNoValue(t *testing.T) {
	eachReturn(t, func(t *testing.T, bringBack func(*recordstest.Device, string)) {
		a, _ := recordstest.Pair(t)
		bringBack(a, a.Remove("site"))
		for _, w := range a.LastWrites() {
			recordstest.Equal(t, "an earlier release shows "+w.Key, w.Notable(), w.Key == codec.KeyState)
		}
	})
}

// A revision is not synced until its chunks are, and the restoring device may never have had them.
func TestRestoringNamesNoChunks(t *testing.T) {
	eachReturn(t, func(t *testing.T, bringBack func(*recordstest.Device, string)) {
		a, _ := recordstest.Pair(t)
		a.Save(edit.Attach(a.State, a.Now, a.Random, "site", "codes", recordstest.ChunkStore{}.Seal(a, []byte("123"))))
		bringBack(a, a.Remove("site"))
		for _, w := range a.LastWrites() {
			recordstest.Equal(t, "bytes of chunk IDs", len(w.Chunks), 0)
		}
	})
}

func TestRestoringPutsNoHeldValueInAConflict(t *testing.T) {
	a, thief := recordstest.PairOf(t)
	thief.Set("bank", "password", "thief's")
	thief.Remove("bank")
	recordstest.Meet(a, thief)
	a.Restore("bank")
	a.Hold(thief, 0)
	a.Discard(a.Held()...)
	recordstest.Equal(t, "values", recordstest.LiveValues(a.State), map[[3]string]bool{{"bank", "password", "old"}: true})
	a.WantCounts(1, 0, 0)
}

func TestUndoReachesValuesFromBeforeARestore(t *testing.T) {
	a, b := recordstest.PairOf(t)
	edits := []string{b.Set("bank", "password", "bad"), b.Set("bank", "url", "bad.example"), b.Remove("bank")}
	recordstest.Meet(a, b)
	a.Restore("bank")
	recordstest.Meet(a, b)
	edits = append(edits, b.Set("bank", "password", "worse"), b.Set("bank", "url", "worse.example"))
	recordstest.Meet(a, b)
	a.Undo(edits...)
	a.Want("bank", "password", "old")
	a.WantCounts(1, 0, 0)
}
