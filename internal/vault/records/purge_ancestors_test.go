package records_test

import (
	"fmt"
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// lackingTheStart returns a device that has only the last edit of a record, and the three before it, which it has given up.
func lackingTheStart(t *testing.T, held bool) (owner, author *recordstest.Device, givenUp []records.Batch) {
	owner, author = recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	author.Set("bank", "password", "secret")
	author.Set("bank", "pin", "secret pin")
	author.Set("bank", "code", "secret code")
	givenUp = slices.Clone(author.Batches)
	author.Set("bank", "note", "hint")
	last := author.Newest()
	last.Held = held
	owner.Receive(last)
	f := forgetful{t: t, batches: owner.Batches}
	f.giveUp(givenUp)
	owner.State = f.state()
	return owner, author, givenUp
}

func TestAPurgeEndsTheGivenUpEditsThatItsRecordDescendsFrom(t *testing.T) {
	for _, order := range [][][]int{{{0, 1, 2}}, {{2}, {1}, {0}}, {{0}}, {{0}, {2}, {1}}, {{2}, {0, 1}}} {
		owner, _, givenUp := lackingTheStart(t, false)
		owner.Purge("bank")
		for _, some := range order {
			var batches []records.Batch
			for _, i := range some {
				batches = append(batches, givenUp[i])
			}
			owner.TakeBack(batches...)
			recordstest.Equal(t, fmt.Sprint("a secret is remembered in ", order), recordstest.Remembers(owner.State, "secret"), false)
			owner.WantCounts(0, 0, 0)
		}
		recordstest.Equal(t, "digest", owner.LiveDigest(), recordstest.Load(t, slices.Concat(owner.Batches, givenUp)).LiveDigest())
	}
}

func TestAnEditBesideAPurgeOverGivenUpEditsSurvivesInConflict(t *testing.T) {
	owner, _, givenUp := lackingTheStart(t, false)
	other := recordstest.NewDevice(t, 3)
	other.Receive(givenUp[0])
	other.Set("bank", "password", "beside")
	owner.Purge("bank")
	owner.TakeBack(append(givenUp, other.Newest())...)
	owner.Want("bank", "password", "beside")
	owner.WantCounts(1, 1, 0)
}

func TestAPurgeOfLessThanTheRecordSparesGivenUpEdits(t *testing.T) {
	for _, held := range []bool{false, true} {
		owner, _, givenUp := lackingTheStart(t, held)
		if held {
			owner.Discard(owner.Held()...)
		} else {
			owner.Set("bank", "note", "another hint")
			owner.Save(edit.PurgeHistory(owner.State, owner.Now, owner.Random, recordstest.Must(owner.Get("bank")).Version))
		}
		owner.TakeBack(givenUp...)
		recordstest.Equal(t, "password", recordstest.Must(owner.Get("bank")).Fields["password"], "secret")
	}
}

func TestThePaperKeyFindsWhatAPurgeEndedUnseen(t *testing.T) {
	owner, _, givenUp := lackingTheStart(t, false)
	owner.Purge("bank")
	owner.TakeBack(givenUp...)
	owner.WantCounts(0, 0, 0)
	v := transfer.SearchPurged(owner.State)
	for _, b := range slices.Concat(givenUp, owner.Batches) {
		v.AddEdit(b)
	}
	draft, done, err := v.Unpurge(owner.Now, owner.Random, transfer.Unpurging{Holds: recordstest.StoresAll})
	owner.Save(draft, err)
	hasIt := func(u transfer.Unpurged) bool {
		return recordstest.Must(owner.Get(u.To)).Fields["password"] == "secret"
	}
	recordstest.Equal(t, "the password is back", slices.ContainsFunc(done, hasIt), true)
}
