package records

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

func TestRegainingMakesACappedSnapshotWhole(t *testing.T) {
	a, b := newDevice(t, 1), newDevice(t, 2)
	store := chunkStore{}
	b.set("site", "password", "a twin's")
	for i := range 2 * FormerDepth {
		a.set("site", "password", fmt.Sprint(i))
		a.save(a.Attach(a.now, a.random, "site", "scan", store.seal(a, fmt.Append(nil, i))))
		if i == 3 {
			meet(a, b)
		}
	}
	base := shallowCheckpoint(t, a.batches)
	s := load(t, nil, base)
	equal(t, "found", s.Regain(a.State, base.Saw, everything), true)
	equal(t, "the history", idsOf(must(s.History("site"))), idsOf(must(a.History("site"))))
	_, chunks := s.Snapshot()
	equal(t, "chunks", len(chunks), 2*FormerDepth)
}

// The source is any earlier state, which may not know of a purge. Devices write checkpoints until nothing more is found.
func TestRegainingEndsAndAddsOnlyWhatAReplayHas(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		a, b := pairOf(t)
		for range 2 + random.IntN(20) {
			if []*device{a, b}[random.IntN(2)].scribble(random); random.IntN(4) == 0 {
				meet(a, b)
			}
		}
		meet(a, b)
		f := forgetful{t: t}
		f.receive(a.batches...)
		f.forget()
		s, base := f.state(), f.bases[0]
		live, earlier := s.LiveDigest(), load(t, a.batches[:1+random.IntN(len(a.batches))])
		s.Regain(earlier, base.Saw, everything)
		base.Snapshot, _ = s.Snapshot()
		s = load(t, nil, base)
		equal(t, fmt.Sprint("seed ", seed, ": what is alive"), s.LiveDigest(), live)
		equal(t, fmt.Sprint("seed ", seed, ": found again"), s.Regain(earlier, base.Saw, everything), false)
		for _, r := range s.List(true) {
			replayed := idsOf(must(a.History(r.Path)))
			for _, v := range must(s.History(r.Path)) {
				if !slices.Contains(replayed, v.ID) {
					t.Fatalf("seed %d: %s has %q, which a replay has not", seed, r.Path, v.Value)
				}
			}
		}
	}
}

func TestRegainingFillsInAnEditThatWasGivenUp(t *testing.T) {
	for name, purged := range map[string]bool{"kept": false, "purged, and kept alive by a crossing edit": true} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t)
			before := slices.Clone(a.batches)
			a.set("site", "password", "secret")
			meet(a, b)
			a.set("site", "password", "a's")
			b.set("site", "password", "b's")
			fromA, fromB := a.Bare(), b.Bare()
			meet(a, b)

			third := newDevice(t, 3)
			third.receive(before...)
			if third.handOver(Copying{}, fromA...); purged {
				third.purge("site")
			}
			third.handOver(Copying{}, fromB...)
			f := forgetful{t: t}
			f.receive(third.batches...)
			f.forget() // with no mark of the purge
			s := f.state()
			for _, lost := range a.batches[len(before):] {
				s.DoWithout([]format.Ref{lost.ref()})
			}
			s.Regain(a.State, everything, everything)
			snapshot, _ := s.Snapshot()
			equal(t, "the old password is there", remembers(load(t, nil, Base{Snapshot: snapshot}), "secret"), !purged)
		})
	}
}
