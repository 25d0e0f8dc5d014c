package records

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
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

// The record is alive, by an edit beside its purge, and the purge named none of the changes that were given up.
func TestAGivenUpEditBringsNoPurgedHistory(t *testing.T) {
	a, b := pairOf(t)
	for _, value := range []string{"secret", "between", "last"} {
		b.set("bank", "password", value)
	}
	givenUp := b.batches[len(b.batches)-3 : len(b.batches)-1]
	a.receive(b.batches[len(b.batches)-1])
	b.set("bank", "note", "beside")
	a.purge("bank")
	a.receive(b.batches[len(b.batches)-1])
	f := forgetful{t: t}
	f.receive(a.batches...)
	f.giveUp(givenUp)
	f.forget()
	merged := load(t, givenUp, f.bases...)
	equal(t, "it is remembered", remembers(merged, "secret"), false)
	equal(t, "lacks", len(merged.Lacks()), 0)
}

// giveUp writes a checkpoint that does without some batches.
func (f *forgetful) giveUp(lost []Batch) {
	s := f.state()
	for _, b := range lost {
		s.DoWithout([]format.Ref{refOf(b.Origin)})
	}
	snapshot, _ := s.Snapshot()
	f.seen = append(f.seen, lost...)
	f.bases, f.batches = []Base{{Snapshot: snapshot, Saw: func(Origin) bool { return true }}}, nil
}

// Some edits are given up, some are held, and the owner goes on. Then the first come back, one checkpoint at a time.
func TestGivenUpEditsAmountToWhatTheyAlwaysWouldHave(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 11))
		thief, owner := newDevice(t, 1), newDevice(t, 2)
		for range 12 {
			thief.scribble(random)
		}
		all, lost := slices.Clone(thief.batches), []Batch(nil)
		for i, late := 0, random.IntN(len(all)+1); i < len(all); i++ {
			if all[i].Held = i >= late; random.IntN(2) == 0 {
				lost = append(lost, all[i])
			} else {
				owner.receive(all[i])
			}
		}
		f := forgetful{t: t}
		f.receive(owner.batches...)
		f.giveUp(lost)
		for range 6 {
			had := len(owner.batches)
			owner.scribble(random)
			all = append(all, owner.batches[had:]...)
			f.receive(owner.batches[had:]...)
			f.forget()
		}
		random.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
		for _, b := range lost {
			f.batches = []Batch{b}
			f.forget()
		}
		equal(t, fmt.Sprint("values of seed ", seed), liveValues(f.state()), liveValues(load(t, all)))
		equal(t, fmt.Sprint("digest of seed ", seed), f.state().LiveDigest(), load(t, all).LiveDigest())
	}
}
