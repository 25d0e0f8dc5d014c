package records_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// givingUp returns a checkpoint over all of some batches, by a device that has only salvaged one author's.
func givingUp(t recordstest.Tester, all []records.Batch, lost format.DeviceID, unusable *records.State) records.Base {
	isLost := func(b records.Batch) bool { return b.Author == lost }
	s := recordstest.Load(t, slices.DeleteFunc(slices.Clone(all), isLost))
	for _, b := range all {
		if isLost(b) {
			s.DoWithout([]format.Ref{recordstest.RefOf(b.Origin)})
		}
	}
	s.Salvage(unusable, func(records.Origin) bool { return true }, func(o records.Origin) bool { return o.Author == lost })
	snapshot, _ := s.Snapshot()
	return records.Base{Snapshot: snapshot, Saw: func(records.Origin) bool { return true }}
}

func TestSnapshotDropsNothingThatItDidWithout(t *testing.T) {
	a, b := recordstest.PairOf(t)
	b.Set("mail", "password", "only here")
	whole := recordstest.Checkpoint(t, b.Batches)
	without := givingUp(t, b.Batches, b.ID, a.State)
	later := recordstest.Checkpoint(t, nil, without)
	for _, base := range []records.Base{without, later} {
		recordstest.Equal(t, "values", recordstest.LiveValues(recordstest.Load(t, nil, base, whole)), recordstest.LiveValues(b.State))
	}
}

func TestPurgedHoleDoesNotReturnFromASnapshotThatHasIt(t *testing.T) {
	for _, salvaged := range []bool{false, true} {
		a, b := recordstest.PairOf(t)
		b.Set("mail", "password", "secret")
		b.Set("mail", "password", "secret too")
		whole, unusable := recordstest.Checkpoint(t, b.Batches), recordstest.Load(t, b.Batches)
		a.Receive(b.Batches...)
		a.Purge("mail")
		if !salvaged {
			unusable = a.State
		}
		without := givingUp(t, a.Batches, b.ID, unusable)
		recordstest.Equal(t, "records", recordstest.Load(t, nil, without, whole).Paths(true), []string{"bank"})
	}
}

func TestHistoryOfAHoleDoesNotOutliveAPurge(t *testing.T) {
	a, b := recordstest.PairOf(t)
	b.Set("bank", "password", "secret")
	b.Set("bank", "password", "between")
	b.Set("bank", "password", "last")
	whole := recordstest.Checkpoint(t, b.Batches)
	a.Salvage(b.State, func(records.Origin) bool { return true }, func(o records.Origin) bool { return o.Author == b.ID })
	a.Purge("bank")
	without := givingUp(t, append(a.Batches, b.Batches[1:]...), b.ID, b.State)
	recordstest.Equal(t, "it is remembered", recordstest.Remembers(recordstest.Load(t, nil, without, whole), "secret"), false)
}

// The record is alive, by an edit beside its purge, and the purge named none of the changes that were given up.
func TestAGivenUpEditBringsNoPurgedHistory(t *testing.T) {
	a, b := recordstest.PairOf(t)
	for _, value := range []string{"secret", "between", "last"} {
		b.Set("bank", "password", value)
	}
	givenUp := b.Batches[len(b.Batches)-3 : len(b.Batches)-1]
	a.Receive(b.Batches[len(b.Batches)-1])
	b.Set("bank", "note", "beside")
	a.Purge("bank")
	a.Receive(b.Batches[len(b.Batches)-1])
	f := forgetful{t: t}
	f.receive(a.Batches...)
	f.giveUp(givenUp)
	f.forget()
	merged := recordstest.Load(t, givenUp, f.bases...)
	recordstest.Equal(t, "it is remembered", recordstest.Remembers(merged, "secret"), false)
	recordstest.Equal(t, "lacks", len(merged.Lacks()), 0)
}

// giveUp writes a checkpoint that does without some batches.
func (f *forgetful) giveUp(lost []records.Batch) {
	s := f.state()
	for _, b := range lost {
		s.DoWithout([]format.Ref{recordstest.RefOf(b.Origin)})
	}
	snapshot, _ := s.Snapshot()
	f.seen = append(f.seen, lost...)
	f.bases, f.batches = []records.Base{{Snapshot: snapshot, Saw: func(records.Origin) bool { return true }}}, nil
}

// Some edits are given up, some are held, and the owner goes on. Then the first come back, one checkpoint at a time.
func TestGivenUpEditsAmountToWhatTheyAlwaysWouldHave(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 11))
		thief, owner := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
		for range 12 {
			thief.Scribble(random)
		}
		all, lost := slices.Clone(thief.Batches), []records.Batch(nil)
		for i, late := 0, random.IntN(len(all)+1); i < len(all); i++ {
			if all[i].Held = i >= late; random.IntN(2) == 0 {
				lost = append(lost, all[i])
			} else {
				owner.Receive(all[i])
			}
		}
		f := forgetful{t: t}
		f.receive(owner.Batches...)
		f.giveUp(lost)
		for range 6 {
			had := len(owner.Batches)
			owner.Scribble(random)
			all = append(all, owner.Batches[had:]...)
			f.receive(owner.Batches[had:]...)
			f.forget()
		}
		random.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
		for _, b := range lost {
			f.batches = []records.Batch{b}
			f.forget()
		}
		recordstest.Equal(t, fmt.Sprint("values of seed ", seed), recordstest.LiveValues(f.state()), recordstest.LiveValues(recordstest.Load(t, all)))
		recordstest.Equal(t, fmt.Sprint("digest of seed ", seed), f.state().LiveDigest(), recordstest.Load(t, all).LiveDigest())
	}
}
