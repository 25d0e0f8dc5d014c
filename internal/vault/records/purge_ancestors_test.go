package records

import (
	"fmt"
	"slices"
	"testing"
)

// lackingTheStart returns a device that has only the last edit of a record, and the three before it, which it has given up.
func lackingTheStart(t *testing.T, held bool) (owner, author *device, givenUp []Batch) {
	owner, author = newDevice(t, 1), newDevice(t, 2)
	author.set("bank", "password", "secret")
	author.set("bank", "pin", "secret pin")
	author.set("bank", "code", "secret code")
	givenUp = slices.Clone(author.batches)
	author.set("bank", "note", "hint")
	last := author.newest()
	last.Held = held
	owner.receive(last)
	f := forgetful{t: t, batches: owner.batches}
	f.giveUp(givenUp)
	owner.State = f.state()
	return owner, author, givenUp
}

// takeBack merges a given-up edit into a checkpoint.
func (d *device) takeBack(batches ...Batch) {
	snapshot, _ := d.Snapshot()
	d.State = load(d.t, batches, Base{Snapshot: snapshot})
}

func TestAPurgeEndsTheGivenUpEditsThatItsRecordDescendsFrom(t *testing.T) {
	for _, order := range [][][]int{{{0, 1, 2}}, {{2}, {1}, {0}}, {{0}}, {{0}, {2}, {1}}, {{2}, {0, 1}}} {
		owner, _, givenUp := lackingTheStart(t, false)
		owner.purge("bank")
		for _, some := range order {
			var batches []Batch
			for _, i := range some {
				batches = append(batches, givenUp[i])
			}
			owner.takeBack(batches...)
			equal(t, fmt.Sprint("a secret is remembered in ", order), remembers(owner.State, "secret"), false)
			owner.wantCounts(0, 0, 0)
		}
		equal(t, "digest", owner.LiveDigest(), load(t, slices.Concat(owner.batches, givenUp)).LiveDigest())
	}
}

func TestAnEditBesideAPurgeOverGivenUpEditsSurvivesInConflict(t *testing.T) {
	owner, _, givenUp := lackingTheStart(t, false)
	other := newDevice(t, 3)
	other.receive(givenUp[0])
	other.set("bank", "password", "beside")
	owner.purge("bank")
	owner.takeBack(append(givenUp, other.newest())...)
	owner.want("bank", "password", "beside")
	owner.wantCounts(1, 1, 0)
}

func TestAPurgeOfLessThanTheRecordSparesGivenUpEdits(t *testing.T) {
	for _, held := range []bool{false, true} {
		owner, _, givenUp := lackingTheStart(t, held)
		if held {
			owner.discard(owner.Held()...)
		} else {
			owner.set("bank", "note", "another hint")
			owner.save(owner.PurgeHistory(owner.now, owner.random, must(owner.Get("bank")).Version))
		}
		owner.takeBack(givenUp...)
		equal(t, "password", must(owner.Get("bank")).Fields["password"], "secret")
	}
}

func TestThePaperKeyFindsWhatAPurgeEndedUnseen(t *testing.T) {
	owner, _, givenUp := lackingTheStart(t, false)
	owner.purge("bank")
	owner.takeBack(givenUp...)
	owner.wantCounts(0, 0, 0)
	v := owner.Vanished()
	for _, b := range slices.Concat(givenUp, owner.batches) {
		v.AddEdit(b)
	}
	draft, done, err := v.Unpurge(owner.now, owner.random, Unpurging{Holds: storesAll})
	owner.save(draft, err)
	hasIt := func(u Unpurged) bool { return must(owner.Get(u.To)).Fields["password"] == "secret" }
	equal(t, "the password is back", slices.ContainsFunc(done, hasIt), true)
}
