package transfer_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestExportsImportedApartShowTheLater(t *testing.T) {
	for name, before := range map[string]func(*recordstest.Device){
		"first imports": func(*recordstest.Device) {},
		"updates":       func(d *recordstest.Device) { d.Load(item(10, "one")) },
		"updates after an edit": func(d *recordstest.Device) {
			d.Load(item(10, "one"))
			d.Set("bank", "notes", "ours")
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachVault(t, func(a *recordstest.Device, between func()) {
				b := recordstest.NewDevice(t, 9)
				before(a)
				recordstest.Meet(a, b)
				a.Load(item(30, "three"))
				for i := range 10 { // Its logical clock gets ahead.
					b.Set("other", "notes", fmt.Sprint(i))
				}
				b.Load(item(20, "two"))
				b.Purge("other")
				recordstest.Meet(a, b)
				between()
				wantPasswords(a, "three", "two")
				wantPasswords(b, "three", "two")
			})
		})
	}
}

func TestAnUpdateLeavesTheDateOfALaterEdit(t *testing.T) {
	d := recordstest.NewDevice(t, 1)
	d.Load(item(10, "one"))
	d.Set("bank", "notes", "ours")
	edited := d.Lookup("bank").Modified()
	saved := wantOutcome(d, transfer.Updated, item(20, "two"))
	recordstest.Equal(t, "modified", d.Lookup("bank").Modified(), edited)
	d.Undo(saved)
	wantPasswords(d, "one")
	recordstest.Equal(t, "conflicts", len(d.Conflicts()), 0)
}

func TestAFirstImportThatCrossesADeleteIsAConflict(t *testing.T) {
	for _, e := range []transfer.Entry{item(10, "one"), row("one")} {
		for side, inUse := range []int{1, 0} {
			eachVault(t, func(a *recordstest.Device, between func()) {
				b := recordstest.NewDevice(t, 9)
				a.Load(e)
				a.Remove("bank")
				wantOutcome(b, transfer.Added, e)
				recordstest.Meet(a, b)
				between()
				for _, d := range []*recordstest.Device{a, b} {
					recordstest.Equal(t, "conflicts", lists.Map(d.Conflicts(), func(c records.Conflict) string { return c.Field }), []string{"@state"})
				}
				a.Choose(a.Conflicts()[0].Values[side])
				recordstest.Equal(t, "in use, all, conflicts", []int{len(a.List(false)), len(transfer.Export(a.State)), len(a.Conflicts())}, []int{inUse, 1, 0})
			})
		}
	}
}

func TestADeleteLeavesAnotherItemThatWasImportedApart(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	other := item(10, "two")
	other.Source.ID = "item-2"
	a.Load(item(10, "one"))
	a.Remove("bank")
	b.Load(other)
	recordstest.Meet(a, b)
	recordstest.Equal(t, "in use, all, conflicts", []int{len(a.List(false)), len(transfer.Export(a.State)), len(a.Conflicts())}, []int{1, 2, 0})
}
