package transfer_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestAnUndoneImportThatWasPurgedCanBeMadeAgain(t *testing.T) {
	d := recordstest.NewDevice(t, 1)
	for range 2 {
		d.Undo(wantOutcome(d, transfer.Added, item(10, "one")))
		d.Purge("bank")
	}
	d.Compact()
	recordstest.Equal(t, "the ID is stored", d.Keeps("item-1"), false)
	wantOutcome(d, transfer.Added, item(10, "one"))
	d.WantCounts(1, 0, 0)
	d.Purge("bank")
	wantOutcome(d, transfer.Purged, item(10, "one"))
}

func TestTheOwnersDeleteAfterAnUndoStillCounts(t *testing.T) {
	d := recordstest.NewDevice(t, 1)
	d.Undo(wantOutcome(d, transfer.Added, item(10, "one")))
	d.Purge("bank")
	d.Undo(wantOutcome(d, transfer.Added, item(10, "one")))
	d.Restore("bank")
	d.Remove("bank")
	d.Purge("bank")
	wantOutcome(d, transfer.Purged, item(10, "one"))
}

func TestAPurgeThatCrossesAnUndoStillCounts(t *testing.T) {
	recordstest.EachOrder(t, func(a, b *recordstest.Device) {
		first := wantOutcome(a, transfer.Added, item(10, "one"))
		recordstest.Meet(a, b)
		a.Undo(first)
		a.Purge("bank")
		b.Purge("bank")
		recordstest.Meet(a, b)
		wantOutcome(a, transfer.Purged, item(10, "one"))
	})
}
