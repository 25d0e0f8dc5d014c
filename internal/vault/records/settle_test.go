package records

import (
	"fmt"
	"testing"
)

// eachOrder runs a test with several pairs of new devices, since much depends on which twin has the lower ID.
func eachOrder(t *testing.T, test func(owner, other *device)) {
	t.Helper()
	for i := range byte(8) {
		test(newDevice(t, 2*i+1), newDevice(t, 2*i+2))
	}
}

// holdTwin has both devices create "bank". The phone then replaces both passwords, and all its edits are held.
func holdTwin(owner, phone *device) {
	owner.set("bank", "password", "owner's")
	phone.set("bank", "password", "first")
	phone.receive(owner.batches...)
	phone.set("bank", "password", "last")
	owner.receive(phone.batches...)
	owner.hold(phone, 0)
}

func heldValue(d *device, text string) Value {
	for _, v := range d.Held() {
		if v.Value == text {
			return v
		}
	}
	d.t.Fatalf("%q is not held", text)
	return Value{}
}

func TestDiscardingAHeldTwinKeepsTheOwnersRecord(t *testing.T) {
	eachOrder(t, func(owner, phone *device) {
		holdTwin(owner, phone)
		owner.discard(owner.Held()...)
		owner.want("bank", "password", "owner's")
		owner.wantCounts(1, 0, 0)
	})
}

// The record only seems to be wholly held, because this device has yet to read the edit that made it.
func TestDiscardingSparesAValueThatHasYetToArrive(t *testing.T) {
	a, phone := pairOf(t)
	phone.set("bank", "password", "held")
	late := newDevice(t, 3)
	late.receive(hold(phone.batches[1:], phone.id, 0)...)
	late.discard(late.Held()...)
	late.receive(a.batches...)
	late.want("bank", "password", "old")
}

func TestDiscardingAWhollyHeldRecordErasesIt(t *testing.T) {
	a, phone := pairOf(t)
	phone.set("junk", "password", "planted")
	phone.set("junk", "password", "again")
	a.receive(hold(phone.batches, phone.id, 0)...)
	a.discard(a.Held()...)
	equal(t, "it is remembered", remembers(a.State, "planted"), false)
}

func TestAcceptingAHeldTwinIsLikeSyncing(t *testing.T) {
	eachOrder(t, func(owner, phone *device) {
		holdTwin(owner, phone)
		owner.accept(owner.Held()...)
		owner.want("bank", "password", "last")
		owner.wantCounts(1, 0, 0)
	})
}

func TestAcceptingOneValueOfAHeldTwinMakesNoSecondRecord(t *testing.T) {
	for text, conflicts := range map[string]int{"first": 1, "last": 0} {
		eachOrder(t, func(owner, phone *device) {
			holdTwin(owner, phone)
			owner.accept(heldValue(owner, text))
			equal(t, "records", owner.Paths(true), []string{"bank"})
			equal(t, "conflicts", len(owner.Conflicts()), conflicts)
		})
	}
}

func TestAcceptedTwinIsNotShownOverALaterValue(t *testing.T) {
	eachOrder(t, func(owner, phone *device) {
		phone.set("bank", "password", "earlier")
		owner.now += 60_000
		owner.set("bank", "password", "later")
		owner.receive(hold(phone.batches, phone.id, 0)...)
		owner.accept(owner.Held()...)
		owner.want("bank", "password", "later")
		owner.wantCounts(1, 1, 0)
	})
}

func TestAcceptingAcrossACheckpointMakesNoConflict(t *testing.T) {
	a, phone := pairOf(t)
	phone.set("bank", "password", "late")
	phone.set("bank", "password", "later")
	a.receive(hold(phone.batches, phone.id, 0)...)
	a.accept(heldValue(a, "late"))
	a.compact()
	a.accept(a.Held()...)
	a.want("bank", "password", "later")
	a.wantCounts(1, 0, 0)
}

func TestAcceptedPurgeSparesWhatTheOwnerSavedSince(t *testing.T) {
	owner, phone, tablet := newDevice(t, 1), newDevice(t, 2), newDevice(t, 3)
	phone.set("bank", "password", "phone's")
	tablet.receive(phone.batches...)
	tablet.set("bank", "url", "bank.example")
	phone.purge("bank")
	meet(owner, phone, tablet)
	owner.hold(phone, 0)
	for _, value := range []string{"one", "two", "three"} {
		owner.set("bank", "password", value)
	}
	equal(t, "held after a set", heldValue(owner, "phone's").Field, "password")
	owner.accept(owner.Held()...)
	owner.want("bank", "password", "three", "url", "bank.example")
	equal(t, "history", texts(must(owner.History("bank"))), []string{"three", "two", "one", "bank.example"})
}

func TestAcceptingCostsInProportionToTheEdits(t *testing.T) {
	a, phone := pairOf(t)
	const edits = 1000
	for i := range edits {
		phone.set("bank", "password", fmt.Sprint(i))
	}
	a.State = load(t, hold(phone.batches, phone.id, 0))
	draft, size := must(a.Accept(a.now, a.random, idsOf(a.Held())...)), 0
	for _, b := range draft.Bodies {
		size += len(b.Data)
	}
	if size > 200*edits {
		t.Fatalf("accepting %d edits takes %d bytes", edits, size)
	}
	a.save(draft, nil)
	a.want("bank", "password", fmt.Sprint(edits-1))
	a.wantCounts(1, 0, 0)
}

// The phone saw the twins as one record. Here the owner's has gone its own way.
func TestHeldEditOfOneTwinDoesNotTakeTheOtherWithIt(t *testing.T) {
	for name, act := range map[string]func(*device, string){
		"purge":  func(d *device, path string) { d.purge(path) },
		"choose": func(d *device, _ string) { d.choose(heldValue(d, "last")) },
	} {
		t.Run(name, func(t *testing.T) {
			eachOrder(t, func(owner, phone *device) {
				holdTwin(owner, phone)
				owner.move("bank", "shop")
				owner.hold(phone, 1)
				path, other, password := "bank", "shop", "owner's"
				if heldValue(owner, "last").Path == other {
					path, other, password = "shop", "bank", "first"
				}
				act(owner, path)
				owner.want(other, "password", password)
				equal(t, "held", len(owner.Held()), 0)
			})
		})
	}
}

func TestAcceptingReplacesTheValueOfARestoredRecord(t *testing.T) {
	eachOrder(t, func(owner, phone *device) {
		holdTwin(owner, phone)
		owner.undo(owner.remove("bank"))
		owner.accept(owner.Held()...)
		equal(t, "values", liveValues(owner.State), map[[3]string]bool{{"bank", "password", "last"}: true})
	})
}
