package records

import (
	"fmt"
	"testing"
)

// handOverErased changes a password more often than an earlier release's snapshot remembers, and hands over only that snapshot.
func handOverErased(t *testing.T, vault, folder *device) {
	for i := range FormerDepth + 2 {
		folder.set("bank", "password", fmt.Sprint(i))
	}
	base := shallowCheckpoint(t, folder.batches)
	bare := load(t, nil, base).Bare()
	vault.handOver(Copying{Folder: &Folder{State: load(t, bare), Saw: base.Saw}}, bare...)
}

func TestHandingOverManyErasedEditsMakesNoConflict(t *testing.T) {
	a, b := pairOf(t)
	a.set("bank", "password", "the vault's")
	meet(a, b)
	handOverErased(t, a, b)
	a.want("bank", "password", fmt.Sprint(FormerDepth+1))
	a.wantCounts(1, 0, 0)
}

func TestHandingOverManyErasedEditsSparesWhatTheyDidNotReplace(t *testing.T) {
	for name, before := range map[string]func(a, b *device){
		"never seen": func(_, _ *device) {},
		"purged":     func(a, b *device) { meet(a, b); b.purge("bank") },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pairOf(t)
			a.set("bank", "password", "the vault's")
			before(a, b)
			handOverErased(t, a, b)
			equal(t, "it is current", currentValues(a.State)["the vault's"], true)
		})
	}
}

func TestHandingOverDoesNotGuessWhichOfTwoValuesReplacedAThird(t *testing.T) {
	a, b := pairOf(t)
	thief := newDevice(t, 3)
	a.set("bank", "password", "the vault's")
	meet(a, thief)
	thief.set("bank", "password", "thief's")
	b.set("bank", "password", "own")
	b.receive(thief.batches...)
	bare := b.Bare()
	for _, batch := range bare {
		a.handOver(Copying{Hold: batch.Author == thief.id, Folder: &Folder{State: load(t, bare), Saw: everything}}, batch)
	}
	equal(t, "it is current", currentValues(a.State)["the vault's"], true)
}

// An earlier release handed over the last value alone, and the owner has purged it since.
func TestOldValuesAreNotHandedOverWithoutWhatReplacedThem(t *testing.T) {
	a, b := pairOf(t)
	for i := range 2 * maxAncestors {
		b.set("mail", "password", fmt.Sprint("old ", i))
	}
	a.handOver(Copying{}, b.Bare()...)
	a.purge("mail")
	a.compact()
	bare := b.BareWithPast()
	a.handOver(Copying{Folder: &Folder{State: load(t, bare), Saw: everything}}, bare...)
	equal(t, "keeps a purged value", a.keeps("old "), false)
}
