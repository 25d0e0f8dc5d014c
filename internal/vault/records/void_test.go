package records_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestAnAcceptanceThatCrossesAPurgeIsVoidAndThenSwept(t *testing.T) {
	purger, copier := acceptedTwice(t)
	password := recordstest.Must(copier.Get("site")).Fields["password"]
	purger.Purge("site")
	purger.Compact()
	purger.Receive(copier.Batches...)
	recordstest.Equal(t, "listed", purger.Paths(true), []string{"other"})
	early := recordstest.Must(edit.Sweep(purger.State, purger.Now, purger.Random, func(records.Origin) bool { return false }))
	recordstest.Equal(t, "swept while the purge may yet be held", len(early.Bodies), 0)
	purger.Save(edit.Sweep(purger.State, purger.Now, purger.Random, recordstest.Everything))
	recordstest.Equal(t, "stored", purger.Keeps(password), false)
	recordstest.Equal(t, "left to sweep", len(purger.Void()), 0)
}

func TestAKeptValueThatCrossesAPurgeIsNotCurrent(t *testing.T) {
	a, b := recordstest.Pair(t)
	b.Set("site", "notes", "unseen")
	b.RobbedAt(50)
	b.Discard(b.Held()...)
	b.PurgeHistory("site")
	a.Purge("site")
	a.Receive(b.Batches...)
	a.Want("site", "notes", "unseen")
}

func TestAPurgeOfTheHistoryDoesNotConfirmAThiefsPurge(t *testing.T) {
	thief, owner := acceptedTwice(t)
	cut := thief.Seq
	owner.Set("site", "notes", "unseen")
	thief.Purge("site")
	owner.Receive(thief.Batches...)
	owner.Move("site", "kept")
	owner.PurgeHistory("kept")
	owner.Hold(thief, cut)
	live := slices.ContainsFunc(owner.Lookup("kept").Heads(nil).Of("fpassword"), func(w records.Write) bool { return w.Of.Source().Author == owner.ID })
	recordstest.Equal(t, "the owner's acceptance stands", live, true)
}
