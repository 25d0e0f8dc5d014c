package records

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

// forgetful is a device that writes a checkpoint now and then, and keeps nothing else.
type forgetful struct {
	t       tester
	bases   []Base
	batches []Batch
	seen    []Batch
}

func (f *forgetful) receive(batches ...Batch) {
	for _, b := range batches {
		if !slices.ContainsFunc(f.seen, func(o Batch) bool { return o.Rev == b.Rev }) {
			f.seen, f.batches = append(f.seen, b), append(f.batches, b)
		}
	}
}

func (f *forgetful) state() *State { return load(f.t, f.batches, f.bases...) }

// forget keeps no history at all, as an earlier release's snapshot did once its room was used up.
func (f *forgetful) forget() {
	saw := map[format.Hash]bool{}
	for _, b := range f.seen {
		saw[b.Rev] = true
	}
	pieces, _ := f.state().piecesWithoutOldValues()
	f.bases, f.batches = []Base{{Snapshot: slices.Concat(pieces...), Saw: func(o Origin) bool { return saw[o.Rev] }}}, nil
}

// The store's first password is dead there, so its copy lacks it. Its replacement is held.
func TestOriginalFillsInWhatItsCopyLacked(t *testing.T) {
	a, b := newDevice(t, 1), newDevice(t, 2)
	b.set("mail", "password", "first")
	b.set("mail", "password", "late")
	a.handOver(Copying{}, b.Bare()[0])
	a.handOver(Copying{Hold: true}, b.Bare()[1])
	f := forgetful{t: t}
	f.receive(a.batches...)
	f.forget()
	f.receive(b.batches[0])
	equal(t, "password", must(f.state().Get("mail")).Fields["password"], "first")
}

func TestOriginalDoesNotReviveWhatWasReplacedInItsCopy(t *testing.T) {
	a, b := newDevice(t, 1), newDevice(t, 2)
	b.set("mail", "password", "first")
	b.set("mail", "password", "second")
	a.handOver(Copying{}, b.Bare()...)
	a.set("mail", "password", "third")
	f := forgetful{t: t}
	f.receive(a.batches...)
	f.forget()
	f.receive(b.batches...)
	equal(t, "values", liveValues(f.state()), liveValues(a.State))
}

func TestPurgedCopyLeavesNothingOfItsLateAncestors(t *testing.T) {
	a, b := newDevice(t, 1), newDevice(t, 2)
	for _, value := range []string{"secret1", "secret2", "secret3"} {
		b.set("mail", "password", value)
	}
	a.handOver(Copying{}, b.Bare()...)
	a.purge("mail")
	f := forgetful{t: t}
	f.receive(a.batches...)
	f.forget()
	for _, original := range b.batches {
		f.receive(original)
		equal(t, "a secret is remembered", remembers(f.state(), "secret"), false)
	}
}

// scribble makes one edit of any kind to one of two records.
func (d *device) scribble(random *rand.Rand) {
	path := []string{"bank", "bank", "mail"}[random.IntN(3)]
	r, err := d.Get(path)
	switch kind := random.IntN(8); {
	case kind == 0 && err == nil:
		d.purge(path)
	case kind == 1 && err == nil && !r.Trashed:
		d.remove(path)
	default:
		set := map[string]string{}
		for _, field := range [][]string{{"password"}, {"note"}, {"password", "note"}}[random.IntN(3)] {
			set[field] = fmt.Sprint(field, d.id[0], "-", d.seq)
		}
		d.save(d.Put(d.now, d.random, Change{Path: path, Set: set}))
	}
}

// Copies, their originals and later edits come in any order, with checkpoints anywhere between them.
func TestCheckpointsDoNotChangeWhatCopiesAmountTo(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		a, b := pairOf(t)
		for range 1 + random.IntN(6) {
			b.scribble(random)
		}
		b.compact()
		for _, bare := range b.Bare() {
			a.handOver(Copying{Hold: random.IntN(2) == 0}, bare)
		}
		f, originals := forgetful{t: t}, b.batches
		var apart []Base // checkpoints that another device wrote meanwhile
		for step := range 12 {
			switch kind := random.IntN(7); {
			case kind < 2:
				a.scribble(random)
			case kind < 4 && len(originals) > 0:
				a.receive(originals[0])
				a.State, originals = load(t, a.batches), originals[1:]
			case kind == 4:
				other := forgetful{t: t}
				other.receive(b.batches[:len(b.batches)-len(originals)]...)
				other.forget()
				apart = other.bases
			default:
				f.forget()
			}
			f.receive(a.batches...)
			what := fmt.Sprint("seed ", seed, ", step ", step)
			for _, s := range []*State{f.state(), load(t, above(f.batches, apart...), slices.Concat(f.bases, apart)...)} {
				equal(t, what, liveValues(s), liveValues(a.State))
				equal(t, what, s.LiveDigest(), a.LiveDigest())
			}
		}
	}
}

func TestPurgeLeavesNoUnprovenBehind(t *testing.T) {
	a, b := newDevice(t, 1), newDevice(t, 2)
	b.set("mail", "password", "first")
	b.set("mail", "password", "second")
	a.handOver(Copying{}, b.Bare()...)
	a.purge("mail")
	snapshot, _ := a.Snapshot()
	equal(t, "changes", len(load(t, nil, Base{Snapshot: snapshot}).changes), 0)
}

// Revisions stop applying and come to apply again, with edits and checkpoints between.
func TestCheckpointsDoNotChangeWhatLiftedCopiesAmountTo(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		a, b := pairOf(t)
		heir := newDevice(t, 3)
		heir.receive(a.batches...)
		for range 1 + random.IntN(4) {
			b.scribble(random)
		}
		brought := b.batches[1:]
		if random.IntN(2) == 0 {
			b.compact()
			brought = [][]Batch{b.Bare(), b.BareWithPast()}[seed%2]
		}
		heir.handOver(Copying{Hold: random.IntN(4) == 0}, brought...)
		a.receive(heir.batches...)
		originalsComeLast := random.IntN(2) == 0
		if !originalsComeLast {
			a.receive(b.batches...)
		}
		a.hold(b, 0)
		edit := func() {
			for range random.IntN(3) {
				if held := a.Held(); len(held) > 0 && random.IntN(3) == 0 {
					a.discard(held...)
				} else {
					a.scribble(random)
				}
			}
		}
		edit()
		a.batches = holdBoth(a.batches, b.id, heir.id)
		a.State = load(t, a.batches)
		edit()
		f := forgetful{t: t}
		f.receive(a.batches...)
		f.forget()

		if originalsComeLast && random.IntN(2) == 0 {
			a.receive(b.batches...)
			a.batches = holdBoth(a.batches, b.id, heir.id)
			f.receive(a.batches...)
			f.forget()
		}

		lifted := []format.DeviceID{b.id, heir.id}[random.IntN(2)]
		f.bases[0].Lifted = func(o Origin) bool { return o.Author == lifted }
		for i := range a.batches {
			a.batches[i].Held = a.batches[i].Held && a.batches[i].Author != lifted
		}
		a.State = load(t, a.batches)
		s, what := f.state(), fmt.Sprint("seed ", seed)
		equal(t, what, liveValues(s), liveValues(a.State))
		equal(t, what, s.LiveDigest(), a.LiveDigest())
	}
}

func holdBoth(batches []Batch, x, y format.DeviceID) []Batch {
	out := slices.Clone(batches)
	for i, b := range out {
		out[i].Held = b.Author == x || b.Author == y
	}
	return out
}
