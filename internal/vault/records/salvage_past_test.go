package records_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// salvagedLine returns a device that has salvaged three passwords of one record, and the one that wrote them.
func salvagedLine(t *testing.T) (a, b *recordstest.Device) {
	a, b = recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	for _, password := range []string{"first", "second", "third"} {
		b.Set("bank", "password", password)
	}
	a.Salvage(throughSnapshot(b), recordstest.Everything, recordstest.Everything)
	return a, b
}

func throughSnapshot(d *recordstest.Device) *records.State {
	snapshot, _ := d.Snapshot()
	return recordstest.Load(d.T, nil, records.Base{Snapshot: snapshot})
}

func passwordsInHistory(d *recordstest.Device) (passwords []string) {
	for _, v := range recordstest.Must(d.History("bank")) {
		if v.Field == "password" {
			passwords = append(passwords, v.Value)
		}
	}
	return passwords
}

func TestAcceptingSalvagedValuesBringsTheirHistory(t *testing.T) {
	a, _ := salvagedLine(t)
	a.State = throughSnapshot(a)
	a.Accept(a.Held()...)
	a.State = throughSnapshot(a)
	a.Want("bank", "password", "third")
	recordstest.Equal(t, "conflicts", len(a.Conflicts()), 0)
	recordstest.Equal(t, "history", passwordsInHistory(a), []string{"third", "second", "first"})
}

func TestReplacedSalvagedValuesStayInTheHistoryUntilPurged(t *testing.T) {
	for _, whole := range []bool{false, true} {
		a, b := salvagedLine(t)
		a.Accept(a.Held()[0])
		a.State = throughSnapshot(a)
		recordstest.Equal(t, "history", passwordsInHistory(a), []string{"third", "second", "first"})

		history := recordstest.Must(a.History("bank"))
		a.Save(edit.Choose(a.State, a.Now, a.Random, history[len(history)-1].ID))
		a.Want("bank", "password", "first")

		if whole {
			a.Purge("bank")
		} else {
			a.Save(edit.PurgeHistory(a.State, a.Now, a.Random, recordstest.Must(a.Get("bank")).Version))
		}
		for range 2 {
			recordstest.Equal(t, "it is remembered", recordstest.Remembers(a.State, "second"), false)
			a.State = throughSnapshot(a)
			a.Salvage(throughSnapshot(b), recordstest.Everything, recordstest.Everything)
		}
	}
}
