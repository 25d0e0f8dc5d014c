package edit_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// holdTwin has both devices create "bank". The phone then replaces both passwords, and all its edits are held.
func holdTwin(owner, phone *recordstest.Device) {
	owner.Set("bank", "password", "owner's")
	phone.Set("bank", "password", "first")
	phone.Receive(owner.Batches...)
	phone.Set("bank", "password", "last")
	owner.Receive(phone.Batches...)
	owner.Hold(phone, 0)
}

func heldValue(d *recordstest.Device, text string) records.Value {
	for _, v := range d.Held() {
		if v.Value == text {
			return v
		}
	}
	d.T.Fatalf("%q is not held", text)
	return records.Value{}
}

func TestDiscardingAHeldTwinKeepsTheOwnersRecord(t *testing.T) {
	recordstest.EachOrder(t, func(owner, phone *recordstest.Device) {
		holdTwin(owner, phone)
		owner.Discard(owner.Held()...)
		owner.Want("bank", "password", "owner's")
		owner.WantCounts(1, 0, 0)
	})
}

// The record only seems to be wholly held, because this device has yet to read the edit that made it.
func TestDiscardingSparesAValueThatHasYetToArrive(t *testing.T) {
	a, phone := recordstest.PairOf(t)
	phone.Set("bank", "password", "held")
	late := recordstest.NewDevice(t, 3)
	late.Receive(recordstest.Hold(phone.Batches[1:], phone.ID, 0)...)
	late.Discard(late.Held()...)
	late.Receive(a.Batches...)
	late.Want("bank", "password", "old")
}

func TestDiscardingAWhollyHeldRecordErasesIt(t *testing.T) {
	a, phone := recordstest.PairOf(t)
	phone.Set("junk", "password", "planted")
	phone.Set("junk", "password", "again")
	a.Receive(recordstest.Hold(phone.Batches, phone.ID, 0)...)
	a.Discard(a.Held()...)
	recordstest.Equal(t, "it is remembered", recordstest.Remembers(a.State, "planted"), false)
}

func TestAcceptingAHeldTwinIsLikeSyncing(t *testing.T) {
	recordstest.EachOrder(t, func(owner, phone *recordstest.Device) {
		holdTwin(owner, phone)
		owner.Accept(owner.Held()...)
		owner.Want("bank", "password", "last")
		owner.WantCounts(1, 0, 0)
	})
}

func TestAcceptingOneValueOfAHeldTwinMakesNoSecondRecord(t *testing.T) {
	for text, conflicts := range map[string]int{"first": 1, "last": 0} {
		recordstest.EachOrder(t, func(owner, phone *recordstest.Device) {
			holdTwin(owner, phone)
			owner.Accept(heldValue(owner, text))
			recordstest.Equal(t, "records", owner.Paths(true), []string{"bank"})
			recordstest.Equal(t, "conflicts", len(owner.Conflicts()), conflicts)
		})
	}
}

func TestAcceptedTwinIsNotShownOverALaterValue(t *testing.T) {
	recordstest.EachOrder(t, func(owner, phone *recordstest.Device) {
		phone.Set("bank", "password", "earlier")
		owner.Now += 60_000
		owner.Set("bank", "password", "later")
		owner.Receive(recordstest.Hold(phone.Batches, phone.ID, 0)...)
		owner.Accept(owner.Held()...)
		owner.Want("bank", "password", "later")
		owner.WantCounts(1, 1, 0)
	})
}

func TestAcceptingAcrossACheckpointMakesNoConflict(t *testing.T) {
	a, phone := recordstest.PairOf(t)
	phone.Set("bank", "password", "late")
	phone.Set("bank", "password", "later")
	a.Receive(recordstest.Hold(phone.Batches, phone.ID, 0)...)
	a.Accept(heldValue(a, "late"))
	a.Compact()
	a.Accept(a.Held()...)
	a.Want("bank", "password", "later")
	a.WantCounts(1, 0, 0)
}

func TestAHeldPurgeSparesWhatTheOwnerSavedSince(t *testing.T) {
	owner, phone, tablet := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2), recordstest.NewDevice(t, 3)
	phone.Set("bank", "password", "phone's")
	tablet.Receive(phone.Batches...)
	tablet.Set("bank", "url", "bank.example")
	phone.Purge("bank")
	recordstest.Meet(owner, phone, tablet)
	owner.Hold(phone, 0)
	for _, value := range []string{"one", "two", "three"} {
		owner.Set("bank", "password", value)
	}
	recordstest.Equal(t, "held after a set", heldValue(owner, "phone's").Field, "password")
	owner.Discard(owner.Held()...)
	owner.Want("bank", "password", "three", "url", "bank.example")
	recordstest.Equal(t, "history", recordstest.Texts(recordstest.Must(owner.History("bank"))), []string{"three", "two", "one", "bank.example"})
}

func TestAcceptingCostsInProportionToTheEdits(t *testing.T) {
	a, phone := recordstest.PairOf(t)
	const edits = 1000
	for i := range edits {
		phone.Set("bank", "password", fmt.Sprint(i))
	}
	a.State = recordstest.Load(t, recordstest.Hold(phone.Batches, phone.ID, 0))
	draft, size := recordstest.Must(edit.Accept(a.State, a.Now, a.Random, recordstest.IDsOf(a.Held())...)), 0
	for _, b := range draft.Bodies {
		size += len(b.Data)
	}
	if size > 200*edits {
		t.Fatalf("accepting %d edits takes %d bytes", edits, size)
	}
	a.Save(draft, nil)
	a.Want("bank", "password", fmt.Sprint(edits-1))
	a.WantCounts(1, 0, 0)
}

// The phone saw the twins as one record. Here the owner's has gone its own way.
func TestHeldEditOfOneTwinDoesNotTakeTheOtherWithIt(t *testing.T) {
	for name, act := range map[string]func(*recordstest.Device, string){
		"purge":  func(d *recordstest.Device, path string) { d.Purge(path) },
		"choose": func(d *recordstest.Device, _ string) { d.Choose(heldValue(d, "last")) },
	} {
		t.Run(name, func(t *testing.T) {
			recordstest.EachOrder(t, func(owner, phone *recordstest.Device) {
				holdTwin(owner, phone)
				owner.Move("bank", "shop")
				owner.Hold(phone, 1)
				path, other, password := "bank", "shop", "owner's"
				if heldValue(owner, "last").Path == other {
					path, other, password = "shop", "bank", "first"
				}
				act(owner, path)
				owner.Want(other, "password", password)
				recordstest.Equal(t, "held", len(owner.Held()), 0)
			})
		})
	}
}

func TestAcceptingReplacesTheValueOfARestoredRecord(t *testing.T) {
	recordstest.EachOrder(t, func(owner, phone *recordstest.Device) {
		holdTwin(owner, phone)
		owner.Undo(owner.Remove("bank"))
		owner.Accept(owner.Held()...)
		recordstest.Equal(t, "values", recordstest.LiveValues(owner.State), map[[3]string]bool{{"bank", "password", "last"}: true})
	})
}
