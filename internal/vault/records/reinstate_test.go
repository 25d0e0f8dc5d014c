package records_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// reinstated returns the passwords that a snapshot gives once the thief's edits are held.
func reinstated(t *testing.T, snapshot *records.State, thief *recordstest.Device) (passwords []string) {
	applies := func(o records.Origin) bool { return o.Author != thief.ID }
	snapshot.Reinstate(applies)
	copies := recordstest.Load(t, slices.DeleteFunc(snapshot.Bare(), func(b records.Batch) bool { return !applies(b.Origin) }))
	for _, v := range recordstest.Must(copies.History("bank")) {
		if v.Field == "password" {
			passwords = append(passwords, v.Value)
		}
	}
	return passwords
}

func TestOnlyWhatAThiefAloneReplacedIsReinstated(t *testing.T) {
	owner, thief := recordstest.PairOf(t)
	owner.Set("bank", "password", "older")
	owner.Set("bank", "password", "good")
	thief.Receive(owner.Batches...)
	thief.Set("bank", "password", "evil")
	thief.Set("bank", "password", "worse")
	recordstest.Equal(t, "passwords", reinstated(t, recordstest.Load(t, nil, recordstest.Checkpoint(t, thief.Batches)), thief), []string{"good"})
	owner.Receive(thief.Batches...)
	owner.Set("bank", "password", "newest")
	recordstest.Equal(t, "passwords", reinstated(t, recordstest.Load(t, nil, recordstest.Checkpoint(t, owner.Batches)), thief), []string{"newest"})
}

// The thief leaves the owner's replacement of a password out of the history, so that it seems that he alone replaced it.
func TestAHistoryWithAGapIsNotConfirmed(t *testing.T) {
	owner, thief := recordstest.PairOf(t)
	owner.Set("bank", "password", "leaked")
	thief.Receive(owner.Batches...)
	owner.Set("bank", "password", "left out")
	leftOut := owner.Batches[len(owner.Batches)-1]
	owner.Set("bank", "password", "good")
	thief.Set("bank", "password", "evil")
	thief.Receive(owner.Batches...)
	recordstest.Equal(t, "the true one", thief.ConfirmsHistory(recordstest.Load(t, nil, recordstest.Checkpoint(t, thief.Batches))), true)
	rest := slices.DeleteFunc(slices.Clone(thief.Batches), func(b records.Batch) bool { return b.Rev == leftOut.Rev })
	forged := recordstest.Load(t, nil, recordstest.Checkpoint(t, rest))
	recordstest.Equal(t, "its current values", thief.Confirms(forged), true)
	recordstest.Equal(t, "its history", thief.ConfirmsHistory(forged), false)
}
