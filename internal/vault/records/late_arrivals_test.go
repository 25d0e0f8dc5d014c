package records_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// Each of these has one rule alone stand between a late arrival and a wrong result.

func nothing(records.Origin) bool { return false }

func TestACopyOfAGivenUpEditIsMerged(t *testing.T) {
	a, b := recordstest.PairOf(t)
	b.Set("mail", "password", "only here")
	original := b.Batches[len(b.Batches)-1]
	without := givingUp(t, b.Batches, b.ID, a.State)
	a.HandOver(edit.HowToCopy{}, original)
	copied := a.Batches[len(a.Batches)-1]
	copied.Original = recordstest.RefOf(original.Origin)
	recordstest.Equal(t, "values", recordstest.LiveValues(recordstest.Load(t, []records.Batch{copied}, without)), recordstest.LiveValues(b.State))
}

func TestAPurgeOfASalvagedValueEndsAnAncestorThatComesAlone(t *testing.T) {
	a, b := recordstest.PairOf(t)
	for _, value := range []string{"secret", "between", "last"} {
		b.Set("bank", "password", value)
	}
	first, last := b.Batches[len(b.Batches)-3], b.Batches[len(b.Batches)-1]
	a.Salvage(b.State, recordstest.Everything, func(o records.Origin) bool { return o == last.Origin })
	a.Purge("bank")
	a.Apply(first)
	recordstest.Equal(t, "values", len(recordstest.LiveValues(a.State)), 0)
}

// Earlier releases wrote no purge marks.
func TestHistoryOfAHoleDoesNotOutliveAPurgeThatLeftNoMark(t *testing.T) {
	a, b := recordstest.PairOf(t)
	for _, value := range []string{"secret", "between", "last"} {
		b.Set("bank", "password", value)
	}
	givenUp := b.Batches[len(b.Batches)-3 : len(b.Batches)-1]
	a.Receive(b.Batches[len(b.Batches)-1])
	b.Set("bank", "note", "beside")
	whole := recordstest.Checkpoint(t, b.Batches)
	a.Purge("bank")
	a.Receive(b.Batches[len(b.Batches)-1])
	f := forgetful{t: t}
	f.receive(a.Batches...)
	f.giveUp(givenUp)
	unmarked := f.state()
	unmarked.DropPurgeMarks()
	snapshot, _ := unmarked.Snapshot()
	merged := recordstest.Load(t, nil, records.Base{Snapshot: snapshot, Saw: recordstest.Everything}, whole)
	recordstest.Equal(t, "it is remembered", recordstest.Remembers(merged, "secret"), false)
}

func TestAnUpgradedVaultRemembersAPurgeOfWhatItHasNotRead(t *testing.T) {
	_, b := recordstest.PairOf(t)
	b.Set("mail", "password", "secret")
	b.Purge("mail")
	sealed, purge := b.Batches[len(b.Batches)-2], b.Batches[len(b.Batches)-1]
	s, _, err := records.Hindsight{Presumes: func(records.Origin, bool) bool { return false }}.Begin(nil, []records.Batch{purge})
	recordstest.Must(s, err).Complete()
	snapshot, _ := s.Snapshot()
	recordstest.Equal(t, "records", len(recordstest.Load(t, []records.Batch{sealed}, records.Base{Snapshot: snapshot}).Paths(true)), 0)
}

func TestUnprovenHidesNoValueOfASuspectSnapshot(t *testing.T) {
	a, b := recordstest.PairOf(t)
	b.Set("mail", "password", "first")
	made := b.Batches[len(b.Batches)-1]
	suspect := recordstest.Checkpoint(t, b.Batches)
	suspect.Saw, suspect.Suspect = nil, &records.Suspicion{Held: nothing, Saw: nothing}
	b.Set("mail", "password", "second")
	a.Salvage(b.State, recordstest.Everything, func(o records.Origin) bool { return o == made.Origin })
	snapshot, _ := a.Snapshot()
	recordstest.Equal(t, "it is remembered without that", recordstest.Remembers(recordstest.Load(t, nil, records.Base{Snapshot: snapshot}), "first"), false)
	recordstest.Equal(t, "held", slices.Contains(recordstest.Texts(recordstest.Load(t, nil, records.Base{Snapshot: snapshot}, suspect).Held()), "first"), true)
}
