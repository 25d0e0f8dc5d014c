package edit_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// handOverErased changes a password more often than an earlier release's snapshot remembers, and hands over only that snapshot.
func handOverErased(t *testing.T, vault, folder *recordstest.Device) {
	for i := range records.FormerDepth + 2 {
		folder.Set("bank", "password", fmt.Sprint(i))
	}
	base := recordstest.ShallowCheckpoint(t, folder.Batches)
	bare := recordstest.Load(t, nil, base).Bare()
	vault.HandOver(edit.HowToCopy{Folder: &edit.EarlierFolder{State: recordstest.Load(t, bare), Saw: base.Saw}}, bare...)
}

func TestHandingOverManyErasedEditsMakesNoConflict(t *testing.T) {
	a, b := recordstest.PairOf(t)
	a.Set("bank", "password", "the vault's")
	recordstest.Meet(a, b)
	handOverErased(t, a, b)
	a.Want("bank", "password", fmt.Sprint(records.FormerDepth+1))
	a.WantCounts(1, 0, 0)
}

func TestHandingOverManyErasedEditsSparesWhatTheyDidNotReplace(t *testing.T) {
	for name, before := range map[string]func(a, b *recordstest.Device){
		"never seen": func(_, _ *recordstest.Device) {},
		"purged":     func(a, b *recordstest.Device) { recordstest.Meet(a, b); b.Purge("bank") },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := recordstest.PairOf(t)
			a.Set("bank", "password", "the vault's")
			before(a, b)
			handOverErased(t, a, b)
			recordstest.Equal(t, "it is current", recordstest.CurrentValues(a.State)["the vault's"], true)
		})
	}
}

func TestHandingOverDoesNotGuessWhichOfTwoValuesReplacedAThird(t *testing.T) {
	a, b := recordstest.PairOf(t)
	thief := recordstest.NewDevice(t, 3)
	a.Set("bank", "password", "the vault's")
	recordstest.Meet(a, thief)
	thief.Set("bank", "password", "thief's")
	b.Set("bank", "password", "own")
	b.Receive(thief.Batches...)
	bare := b.Bare()
	for _, batch := range bare {
		a.HandOver(edit.HowToCopy{Hold: batch.Author == thief.ID, Folder: &edit.EarlierFolder{State: recordstest.Load(t, bare), Saw: recordstest.Everything}}, batch)
	}
	recordstest.Equal(t, "it is current", recordstest.CurrentValues(a.State)["the vault's"], true)
}

// An earlier release handed over the last value alone, and the owner has purged it since.
func TestOldValuesAreNotHandedOverWithoutWhatReplacedThem(t *testing.T) {
	a, b := recordstest.PairOf(t)
	for i := range 2 * records.MaxAncestors {
		b.Set("mail", "password", fmt.Sprint("old ", i))
	}
	a.HandOver(edit.HowToCopy{}, b.Bare()...)
	a.Purge("mail")
	a.Compact()
	bare := b.BareWithPast()
	a.HandOver(edit.HowToCopy{Folder: &edit.EarlierFolder{State: recordstest.Load(t, bare), Saw: recordstest.Everything}}, bare...)
	recordstest.Equal(t, "keeps a purged value", a.Keeps("old "), false)
}
