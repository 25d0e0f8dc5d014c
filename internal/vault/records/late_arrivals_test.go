package records

import (
	"maps"
	"slices"
	"testing"
)

// Each of these has one rule alone stand between a late arrival and a wrong result.

func nothing(Origin) bool { return false }

func TestACopyOfAGivenUpEditIsMerged(t *testing.T) {
	a, b := pairOf(t)
	b.set("mail", "password", "only here")
	original := b.batches[len(b.batches)-1]
	without := givingUp(t, b.batches, b.id, a.State)
	a.handOver(Copying{}, original)
	copied := a.batches[len(a.batches)-1]
	copied.Original = refOf(original.Origin)
	equal(t, "values", liveValues(load(t, []Batch{copied}, without)), liveValues(b.State))
}

func TestAPurgeOfASalvagedValueEndsAnAncestorThatComesAlone(t *testing.T) {
	a, b := pairOf(t)
	for _, value := range []string{"secret", "between", "last"} {
		b.set("bank", "password", value)
	}
	first, last := b.batches[len(b.batches)-3], b.batches[len(b.batches)-1]
	a.Salvage(b.State, everything, func(o Origin) bool { return o == last.Origin })
	a.purge("bank")
	a.Apply(first)
	equal(t, "values", len(liveValues(a.State)), 0)
}

// Earlier releases wrote no purge marks.
func TestHistoryOfAHoleDoesNotOutliveAPurgeThatLeftNoMark(t *testing.T) {
	a, b := pairOf(t)
	for _, value := range []string{"secret", "between", "last"} {
		b.set("bank", "password", value)
	}
	givenUp := b.batches[len(b.batches)-3 : len(b.batches)-1]
	a.receive(b.batches[len(b.batches)-1])
	b.set("bank", "note", "beside")
	whole := checkpoint(t, b.batches)
	a.purge("bank")
	a.receive(b.batches[len(b.batches)-1])
	f := forgetful{t: t}
	f.receive(a.batches...)
	f.giveUp(givenUp)
	unmarked := f.state()
	maps.DeleteFunc(unmarked.tombstones, func(id changeID, _ []tombstone) bool { return isPurgeMark(id) })
	for _, r := range unmarked.records {
		r.erased = 0
	}
	snapshot, _ := unmarked.Snapshot()
	merged := load(t, nil, Base{Snapshot: snapshot, Saw: everything}, whole)
	equal(t, "it is remembered", remembers(merged, "secret"), false)
}

func TestAnUpgradedVaultRemembersAPurgeOfWhatItHasNotRead(t *testing.T) {
	_, b := pairOf(t)
	b.set("mail", "password", "secret")
	b.purge("mail")
	sealed, purge := b.batches[len(b.batches)-2], b.batches[len(b.batches)-1]
	s, _, err := Hindsight{Presumes: func(Origin, bool) bool { return false }}.Begin(nil, []Batch{purge})
	must(s, err).Complete()
	snapshot, _ := s.Snapshot()
	equal(t, "records", len(load(t, []Batch{sealed}, Base{Snapshot: snapshot}).Paths(true)), 0)
}

func TestUnprovenHidesNoValueOfASuspectSnapshot(t *testing.T) {
	a, b := pairOf(t)
	b.set("mail", "password", "first")
	made := b.batches[len(b.batches)-1]
	suspect := checkpoint(t, b.batches)
	suspect.Saw, suspect.Suspect = nil, &Suspicion{Held: nothing, Saw: nothing}
	b.set("mail", "password", "second")
	a.Salvage(b.State, everything, func(o Origin) bool { return o == made.Origin })
	snapshot, _ := a.Snapshot()
	equal(t, "it is remembered without that", remembers(load(t, nil, Base{Snapshot: snapshot}), "first"), false)
	equal(t, "held", slices.Contains(texts(load(t, nil, Base{Snapshot: snapshot}, suspect).Held()), "first"), true)
}
