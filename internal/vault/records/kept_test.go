package records_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestAPasswordThatAPurgeNeverSawStaysCurrentWhenItsHistoryIsPurged(t *testing.T) {
	a, b := recordstest.Pair(t)
	b.RobbedAt(50)
	b.Discard(b.Held()...)
	recordstest.Meet(a, b)
	a.Purge("site")
	b.Set("site", "password", "newest")
	b.PurgeHistory("site")
	eachMerge(t, a, b, func(d *recordstest.Device) {
		for _, d := range []*recordstest.Device{d, recordstest.Moved(t, 3, recordstest.Former(d.State))} {
			recordstest.Equal(t, "outside the trash", d.Paths(false), []string{"site"})
			d.Want("site", "password", "newest")
		}
	})
}

func TestThePurgeOfAHistoryDoesNotTrashARecordThatAnAcceptanceBroughtBack(t *testing.T) {
	a, desk := recordstest.Pair(t)
	desk.Set("site", "password", "good")
	desk.Set("site", "password", "the thief's")
	a.Purge("site")
	a.Receive(desk.Batches...)
	a.Hold(desk, 0)
	a.Accept(slices.DeleteFunc(a.Held(), func(v records.Value) bool { return v.Value != "good" })...)
	a.Discard(a.Held()...)
	a.PurgeHistory("site")
	eachMerge(t, a, a, func(d *recordstest.Device) {
		recordstest.Equal(t, "outside the trash", d.Paths(false), []string{"site"})
		d.Want("site", "password", "good")
	})
}
