package records

import (
	"bytes"
	"slices"
	"testing"
)

func remembers(s *State, value string) bool {
	snapshot, _ := s.Snapshot()
	return bytes.Contains(snapshot, []byte(value))
}

// A thief's purge had hidden the record's creation from the owner's, so that change lives on without its password.
func TestPurgedHistoryDoesNotReturnFromAnotherSnapshot(t *testing.T) {
	a, thief := newDevice(t, 1), newDevice(t, 2)
	a.set("bank", "password", "secret")
	meet(a, thief)
	a.set("bank", "password", "newer")
	before := checkpoint(t, a.batches)
	thief.purge("bank")
	meet(a, thief)
	a.purge("bank")
	after := checkpoint(t, hold(a.batches, thief.id, 0))
	for _, bases := range [][]Base{{before, after}, {after, before}} {
		equal(t, "it is remembered", remembers(load(t, nil, bases...), "secret"), false)
	}
}

func TestPurgeErasesTheHistoryOfAHeldTwin(t *testing.T) {
	a, b := newDevice(t, 1), newDevice(t, 2)
	a.set("bank", "note", "mine")
	b.set("bank", "password", "secret")
	b.receive(a.batches...)
	b.set("bank", "password", "newer")
	a.receive(b.batches...)
	a.hold(b, 0)
	a.purge("bank")
	equal(t, "it is remembered", remembers(load(t, hold(a.batches, b.id, b.seq)), "secret"), false)
}

// A device with holes lacks some of the edits between a value and its purge.
func TestPurgeDoesNotDependOnTheEditsBetween(t *testing.T) {
	a, b := pairOf(t)
	b.set("bank", "password", "between")
	b.set("bank", "password", "last")
	a.receive(b.batches...)
	a.purge("bank")
	for lacked := 1; lacked < len(a.batches)-1; lacked++ {
		rest := slices.Delete(slices.Clone(a.batches), lacked, lacked+1)
		equal(t, "values", liveValues(load(t, rest)), map[[3]string]bool{})
	}
}

func TestAcceptedPurgeErasesWhatWasAcceptedBeforeIt(t *testing.T) {
	for _, apart := range []bool{false, true} {
		a, b := pairOf(t)
		b.set("bank", "password", "secret")
		b.purge("bank")
		a.set("bank", "note", "keeps the record")
		a.receive(b.batches...)
		a.hold(b, 0)
		if apart { // The acceptance is then newer than all that the purge saw.
			a.accept(heldValue(a, "secret"))
			a.want("bank", "password", "secret", "note", "keeps the record")
		}
		accepted := a.clock
		a.accept(a.Held()...)
		equal(t, "it is remembered", remembers(a.State, "secret"), false)
		// A purge also erases what it names, which would hide a clock that is too low.
		equal(t, "the purge's clock covers the acceptance", !apart || a.lookup("bank").erased >= accepted, true)
	}
}
