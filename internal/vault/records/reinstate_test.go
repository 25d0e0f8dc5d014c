package records

import (
	"slices"
	"testing"
)

// reinstated returns the passwords that a snapshot gives once the thief's edits are held.
func reinstated(t *testing.T, snapshot *State, thief *device) (passwords []string) {
	applies := func(o Origin) bool { return o.Author != thief.id }
	snapshot.Reinstate(applies)
	copies := load(t, slices.DeleteFunc(snapshot.Bare(), func(b Batch) bool { return !applies(b.Origin) }))
	for _, v := range must(copies.History("bank")) {
		if v.Field == "password" {
			passwords = append(passwords, v.Value)
		}
	}
	return passwords
}

func TestOnlyWhatAThiefAloneReplacedIsReinstated(t *testing.T) {
	owner, thief := pairOf(t)
	owner.set("bank", "password", "older")
	owner.set("bank", "password", "good")
	thief.receive(owner.batches...)
	thief.set("bank", "password", "evil")
	thief.set("bank", "password", "worse")
	equal(t, "passwords", reinstated(t, load(t, nil, checkpoint(t, thief.batches)), thief), []string{"good"})
	owner.receive(thief.batches...)
	owner.set("bank", "password", "newest")
	equal(t, "passwords", reinstated(t, load(t, nil, checkpoint(t, owner.batches)), thief), []string{"newest"})
}

// The thief leaves the owner's replacement of a password out of the history, so that it seems that he alone replaced it.
func TestAHistoryWithAGapIsNotConfirmed(t *testing.T) {
	owner, thief := pairOf(t)
	owner.set("bank", "password", "leaked")
	thief.receive(owner.batches...)
	owner.set("bank", "password", "left out")
	leftOut := owner.batches[len(owner.batches)-1]
	owner.set("bank", "password", "good")
	thief.set("bank", "password", "evil")
	thief.receive(owner.batches...)
	equal(t, "the true one", thief.ConfirmsHistory(load(t, nil, checkpoint(t, thief.batches))), true)
	rest := slices.DeleteFunc(slices.Clone(thief.batches), func(b Batch) bool { return b.Rev == leftOut.Rev })
	forged := load(t, nil, checkpoint(t, rest))
	equal(t, "its current values", thief.Confirms(forged), true)
	equal(t, "its history", thief.ConfirmsHistory(forged), false)
}
