package records

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/format"
)

// givingUp returns a checkpoint over all of some batches, by a device that has only salvaged one author's.
func givingUp(t tester, all []Batch, lost format.DeviceID, unusable *State) Base {
	isLost := func(b Batch) bool { return b.Author == lost }
	s := load(t, slices.DeleteFunc(slices.Clone(all), isLost))
	for _, b := range all {
		if isLost(b) {
			s.DoWithout([]format.Ref{refOf(b.Origin)})
		}
	}
	s.Salvage(unusable, func(Origin) bool { return true }, func(o Origin) bool { return o.Author == lost })
	snapshot, _ := s.Snapshot()
	return Base{Snapshot: snapshot, Saw: func(Origin) bool { return true }}
}

func TestSnapshotDropsNothingThatItDidWithout(t *testing.T) {
	a, b := pairOf(t)
	b.set("mail", "password", "only here")
	whole := checkpoint(t, b.batches)
	without := givingUp(t, b.batches, b.id, a.State)
	later := checkpoint(t, nil, without)
	for _, base := range []Base{without, later} {
		equal(t, "values", liveValues(load(t, nil, base, whole)), liveValues(b.State))
	}
}

func TestPurgedHoleDoesNotReturnFromASnapshotThatHasIt(t *testing.T) {
	for _, salvaged := range []bool{false, true} {
		a, b := pairOf(t)
		b.set("mail", "password", "secret")
		b.set("mail", "password", "secret too")
		whole, unusable := checkpoint(t, b.batches), load(t, b.batches)
		a.receive(b.batches...)
		a.purge("mail")
		if !salvaged {
			unusable = a.State
		}
		without := givingUp(t, a.batches, b.id, unusable)
		equal(t, "records", load(t, nil, without, whole).Paths(true), []string{"bank"})
	}
}

func TestHistoryOfAHoleDoesNotOutliveAPurge(t *testing.T) {
	a, b := pairOf(t)
	b.set("bank", "password", "secret")
	b.set("bank", "password", "between")
	b.set("bank", "password", "last")
	whole := checkpoint(t, b.batches)
	a.Salvage(b.State, func(Origin) bool { return true }, func(o Origin) bool { return o.Author == b.id })
	a.purge("bank")
	without := givingUp(t, append(a.batches, b.batches[1:]...), b.id, b.State)
	equal(t, "it is remembered", remembers(load(t, nil, without, whole), "secret"), false)
}
