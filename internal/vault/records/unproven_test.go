package records_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// forgetful is a device that writes a checkpoint now and then, and keeps nothing else.
type forgetful struct {
	t       recordstest.Tester
	bases   []records.Base
	batches []records.Batch
	seen    []records.Batch
}

func (f *forgetful) receive(batches ...records.Batch) {
	for _, b := range batches {
		if !slices.ContainsFunc(f.seen, func(o records.Batch) bool { return o.Rev == b.Rev }) {
			f.seen, f.batches = append(f.seen, b), append(f.batches, b)
		}
	}
}

func (f *forgetful) state() *records.State { return recordstest.Load(f.t, f.batches, f.bases...) }

// forget keeps no history at all, as an earlier release's snapshot did once its room was used up.
func (f *forgetful) forget() {
	saw := map[format.Hash]bool{}
	for _, b := range f.seen {
		saw[b.Rev] = true
	}
	pieces, _ := f.state().PiecesWithoutOldValues()
	f.bases, f.batches = []records.Base{{Snapshot: slices.Concat(pieces...), Saw: func(o records.Origin) bool { return saw[o.Rev] }}}, nil
}

// The store's first password is dead there, so its copy lacks it. Its replacement is held.
func TestOriginalFillsInWhatItsCopyLacked(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	b.Set("mail", "password", "first")
	b.Set("mail", "password", "late")
	a.HandOver(edit.HowToCopy{}, b.Bare()[0])
	a.HandOver(edit.HowToCopy{Hold: true}, b.Bare()[1])
	f := forgetful{t: t}
	f.receive(a.Batches...)
	f.forget()
	f.receive(b.Batches[0])
	recordstest.Equal(t, "password", recordstest.Must(f.state().Get("mail")).Fields["password"], "first")
}

func TestOriginalDoesNotReviveWhatWasReplacedInItsCopy(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	b.Set("mail", "password", "first")
	b.Set("mail", "password", "second")
	a.HandOver(edit.HowToCopy{}, b.Bare()...)
	a.Set("mail", "password", "third")
	f := forgetful{t: t}
	f.receive(a.Batches...)
	f.forget()
	f.receive(b.Batches...)
	recordstest.Equal(t, "values", recordstest.LiveValues(f.state()), recordstest.LiveValues(a.State))
}

func TestPurgedCopyLeavesNothingOfItsLateAncestors(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	for _, value := range []string{"secret1", "secret2", "secret3"} {
		b.Set("mail", "password", value)
	}
	a.HandOver(edit.HowToCopy{}, b.Bare()...)
	a.Purge("mail")
	f := forgetful{t: t}
	f.receive(a.Batches...)
	f.forget()
	for _, original := range b.Batches {
		f.receive(original)
		recordstest.Equal(t, "a secret is remembered", recordstest.Remembers(f.state(), "secret"), false)
	}
}

// Copies, their originals and later edits come in any order, with checkpoints anywhere between them.
func TestCheckpointsDoNotChangeWhatCopiesAmountTo(t *testing.T) {
	testrun.Long(t)
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		a, b := recordstest.PairOf(t)
		for range 1 + random.IntN(6) {
			b.Scribble(random)
		}
		b.Compact()
		for _, bare := range b.Bare() {
			a.HandOver(edit.HowToCopy{Hold: random.IntN(2) == 0}, bare)
		}
		f, originals := forgetful{t: t}, b.Batches
		var apart []records.Base // checkpoints that another device wrote meanwhile
		for step := range 12 {
			switch kind := random.IntN(7); {
			case kind < 2:
				a.Scribble(random)
			case kind < 4 && len(originals) > 0:
				a.Receive(originals[0])
				a.State, originals = recordstest.Load(t, a.Batches), originals[1:]
			case kind == 4:
				other := forgetful{t: t}
				other.receive(b.Batches[:len(b.Batches)-len(originals)]...)
				other.forget()
				apart = other.bases
			default:
				f.forget()
			}
			f.receive(a.Batches...)
			what := fmt.Sprint("seed ", seed, ", step ", step)
			for _, s := range []*records.State{f.state(), recordstest.Load(t, recordstest.Above(f.batches, apart...), slices.Concat(f.bases, apart)...)} {
				recordstest.Equal(t, what, recordstest.LiveValues(s), recordstest.LiveValues(a.State))
				recordstest.Equal(t, what, s.LiveDigest(), a.LiveDigest())
			}
		}
	}
}

func TestPurgeLeavesNoUnprovenBehind(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	b.Set("mail", "password", "first")
	b.Set("mail", "password", "second")
	a.HandOver(edit.HowToCopy{}, b.Bare()...)
	a.Purge("mail")
	wantOnlyStubs(t, a)
}

// Revisions stop applying and come to apply again, with edits and checkpoints between.
func TestCheckpointsDoNotChangeWhatLiftedCopiesAmountTo(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		a, b := recordstest.PairOf(t)
		heir := recordstest.NewDevice(t, 3)
		heir.Receive(a.Batches...)
		for range 1 + random.IntN(4) {
			b.Scribble(random)
		}
		brought := b.Batches[1:]
		if random.IntN(2) == 0 {
			b.Compact()
			brought = [][]records.Batch{b.Bare(), b.BareWithPast()}[seed%2]
		}
		heir.HandOver(edit.HowToCopy{Hold: random.IntN(4) == 0}, brought...)
		a.Receive(heir.Batches...)
		originalsComeLast := random.IntN(2) == 0
		if !originalsComeLast {
			a.Receive(b.Batches...)
		}
		a.Hold(b, 0)
		edit := func() {
			for range random.IntN(3) {
				if held := a.Held(); len(held) > 0 && random.IntN(3) == 0 {
					a.Discard(held...)
				} else {
					a.Scribble(random)
				}
			}
		}
		edit()
		a.Batches = holdBoth(a.Batches, b.ID, heir.ID)
		a.State = recordstest.Load(t, a.Batches)
		edit()
		f := forgetful{t: t}
		f.receive(a.Batches...)
		f.forget()

		if originalsComeLast && random.IntN(2) == 0 {
			a.Receive(b.Batches...)
			a.Batches = holdBoth(a.Batches, b.ID, heir.ID)
			f.receive(a.Batches...)
			f.forget()
		}

		lifted := []format.DeviceID{b.ID, heir.ID}[random.IntN(2)]
		f.bases[0].Lifted = func(o records.Origin) bool { return o.Author == lifted }
		for i := range a.Batches {
			a.Batches[i].Held = a.Batches[i].Held && a.Batches[i].Author != lifted
		}
		a.State = recordstest.Load(t, a.Batches)
		s, what := f.state(), fmt.Sprint("seed ", seed)
		recordstest.Equal(t, what, recordstest.LiveValues(s), recordstest.LiveValues(a.State))
		recordstest.Equal(t, what, s.LiveDigest(), a.LiveDigest())
	}
}

func holdBoth(batches []records.Batch, x, y format.DeviceID) []records.Batch {
	out := slices.Clone(batches)
	for i, b := range out {
		out[i].Held = b.Author == x || b.Author == y
	}
	return out
}
