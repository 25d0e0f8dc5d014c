package records

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/format"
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

// forget keeps no history at all, as a snapshot does once its allowance is used up.
func (f *forgetful) forget() {
	saw := map[format.Hash]bool{}
	for _, b := range f.seen {
		saw[b.Rev] = true
	}
	pieces, _ := f.state().pieces(nil)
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

// Copies, their originals and later edits come in any order, with checkpoints anywhere between them.
func TestCheckpointsDoNotChangeWhatCopiesAmountTo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := pairOf(t)
		serial := 0
		edit := func(d *device) {
			serial++
			path := rapid.SampledFrom([]string{"bank", "mail"}).Draw(t, "path")
			r, err := d.Get(path)
			switch kind := rapid.IntRange(0, 7).Draw(t, "kind"); {
			case kind == 0 && err == nil:
				d.purge(path)
			case kind == 1 && err == nil && !r.Trashed:
				d.remove(path)
			default:
				set := map[string]string{}
				for _, field := range rapid.SampledFrom([][]string{{"password"}, {"note"}, {"password", "note"}}).Draw(t, "fields") {
					set[field] = fmt.Sprint(field, serial)
				}
				d.save(d.Put(d.now, d.random, Change{Path: path, Set: set}))
			}
		}
		for range rapid.IntRange(1, 6).Draw(t, "edits in the store") {
			edit(b)
		}
		b.compact()
		for _, bare := range b.Bare() {
			a.handOver(Copying{Hold: rapid.Bool().Draw(t, "held")}, bare)
		}
		f, originals := forgetful{t: t}, b.batches
		for range rapid.IntRange(1, 12).Draw(t, "steps") {
			switch step := rapid.IntRange(0, 2).Draw(t, "step"); {
			case step == 0:
				edit(a)
			case step == 1 && len(originals) > 0:
				a.receive(originals[0])
				a.State, originals = load(t, a.batches), originals[1:]
			default:
				f.forget()
			}
			f.receive(a.batches...)
			equal(t, "values", liveValues(f.state()), liveValues(a.State))
			equal(t, "digest", f.state().LiveDigest(), a.LiveDigest())
		}
	})
}
