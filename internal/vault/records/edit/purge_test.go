package edit_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// A thief's purge had hidden the record's creation from the owner's, so that change lives on without its password.
func TestPurgedHistoryDoesNotReturnFromAnotherSnapshot(t *testing.T) {
	a, thief := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	a.Set("bank", "password", "secret")
	recordstest.Meet(a, thief)
	a.Set("bank", "password", "newer")
	before := recordstest.Checkpoint(t, a.Batches)
	thief.Purge("bank")
	recordstest.Meet(a, thief)
	a.Purge("bank")
	after := recordstest.Checkpoint(t, recordstest.Hold(a.Batches, thief.ID, 0))
	for _, bases := range [][]records.Base{{before, after}, {after, before}} {
		recordstest.Equal(t, "it is remembered", recordstest.Remembers(recordstest.Load(t, nil, bases...), "secret"), false)
	}
}

func TestPurgeErasesTheHistoryOfAHeldTwin(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	a.Set("bank", "note", "mine")
	b.Set("bank", "password", "secret")
	b.Receive(a.Batches...)
	b.Set("bank", "password", "newer")
	a.Receive(b.Batches...)
	a.Hold(b, 0)
	a.Purge("bank")
	recordstest.Equal(t, "it is remembered", recordstest.Remembers(recordstest.Load(t, recordstest.Hold(a.Batches, b.ID, b.Seq)), "secret"), false)
}

// A device with holes lacks some of the edits between a value and its purge.
func TestPurgeDoesNotDependOnTheEditsBetween(t *testing.T) {
	a, b := recordstest.PairOf(t)
	b.Set("bank", "password", "between")
	b.Set("bank", "password", "last")
	a.Receive(b.Batches...)
	a.Purge("bank")
	for lacked := 1; lacked < len(a.Batches)-1; lacked++ {
		rest := slices.Delete(slices.Clone(a.Batches), lacked, lacked+1)
		recordstest.Equal(t, "values", recordstest.LiveValues(recordstest.Load(t, rest)), map[[3]string]bool{})
	}
}

func TestARepeatedPurgeErasesWhatWasAcceptedBeforeIt(t *testing.T) {
	for _, apart := range []bool{false, true} {
		a, b := recordstest.PairOf(t)
		b.Set("bank", "password", "secret")
		b.Purge("bank")
		a.Set("bank", "note", "keeps the record")
		a.Receive(b.Batches...)
		a.Hold(b, 0)
		if apart { // The acceptance is then newer than all that the purge saw.
			a.Accept(heldValue(a, "secret"))
			a.Want("bank", "password", "secret", "note", "keeps the record")
		}
		a.PurgeAgain()
		recordstest.Equal(t, "it is remembered", recordstest.Remembers(a.State, "secret"), false)
	}
}

func TestThePurgeOfAHistorySparesATwinThatADiscardedValueWouldReplace(t *testing.T) {
	recordstest.EachOrder(t, func(a, b *recordstest.Device) {
		a.Set("bank", "password", "ours")
		b.Set("bank", "password", "theirs")
		thief := recordstest.NewDevice(t, 99)
		thief.Receive(slices.Concat(a.Batches, b.Batches)...)
		thief.Set("bank", "password", "over both")
		b.Move("bank", "other")
		a.Receive(slices.Concat(b.Batches, thief.Batches)...)
		a.Hold(thief, 0)
		a.Discard(a.Held()...)
		a.PurgeHistory("bank")
		a.PurgeHistory("other")
		a.Want("bank", "password", "ours")
		a.Want("other", "password", "theirs")
	})
}
