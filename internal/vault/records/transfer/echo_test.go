package transfer_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// agreeing returns two devices on which the owner has saved "ours". An earlier export's value may stand beside it.
func agreeing(t *testing.T, contested bool) (a, b *recordstest.Device) {
	a, b = recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	a.Load(item(10, "first"))
	a.Set("bank", "password", "ours")
	if contested {
		wantOutcome(a, transfer.Conflicted, item(15, "between"))
	}
	recordstest.Meet(a, b)
	return a, b
}

func TestAnExportThatAgreesWithOursRevivesNothing(t *testing.T) {
	for name, command := range map[string]func(*recordstest.Device){
		"save": func(d *recordstest.Device) { d.Set("bank", "password", "newer") },
		"save and purge of the history": func(d *recordstest.Device) {
			d.Set("bank", "password", "newer")
			d.PurgeHistory("bank")
		},
		"removal of the field": func(d *recordstest.Device) {
			d.Save(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: "bank", Unset: []string{"password"}}))
		},
		"delete": func(d *recordstest.Device) { d.Remove("bank") },
		"purge":  func(d *recordstest.Device) { d.Purge("bank") },
	} {
		t.Run(name, func(t *testing.T) {
			for _, contested := range []bool{false, true} {
				a, b := agreeing(t, contested)
				wantOutcome(a, transfer.Duplicate, item(20, "ours"))
				command(b)
				outcome := func(d *recordstest.Device) []any {
					r, _ := d.Get("bank")
					return []any{r.Fields, len(d.List(false)), len(d.List(true)), recordstest.Remembers(d.State, "ours")}
				}
				want := outcome(b)
				recordstest.Meet(a, b)
				b.Save(edit.Sweep(b.State, b.Now, b.Random, recordstest.Everything))
				recordstest.Meet(a, b)
				b.Compact()
				for _, d := range []*recordstest.Device{a, b} {
					recordstest.Equal(t, "fields, in use, in all, remembered", outcome(d), want)
					recordstest.Equal(t, "conflicts and held", len(d.Conflicts())+len(d.Held()), 0)
				}
			}
		})
	}
}

func TestAnExportThatAgreesWithOursIsKnownToTheNext(t *testing.T) {
	eachVault(t, func(d *recordstest.Device, between func()) {
		d.Load(item(10, "first"))
		d.Set("bank", "password", "ours")
		wantOutcome(d, transfer.Duplicate, item(20, "ours"))
		between()
		wantOutcome(d, transfer.Updated, item(30, "third"))
		wantPasswords(d, "third")
	})
}

func TestUndoingAnExportThatAgreesLeavesOurs(t *testing.T) {
	for _, contested := range []bool{false, true} {
		d, _ := agreeing(t, contested)
		d.Undo(wantOutcome(d, transfer.Updated, item(20, "ours", "pin", "1234")))
		recordstest.Equal(t, "fields", recordstest.Must(d.Get("bank")).Fields, item(0, "ours").Fields)
	}
}
