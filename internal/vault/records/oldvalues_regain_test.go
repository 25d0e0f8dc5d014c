package records_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestRegainingMakesACappedSnapshotWhole(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	store := recordstest.ChunkStore{}
	b.Set("site", "password", "a twin's")
	for i := range 2 * records.FormerDepth {
		a.Set("site", "password", fmt.Sprint(i))
		a.Save(edit.Attach(a.State, a.Now, a.Random, "site", "scan", store.Seal(a, fmt.Append(nil, i))))
		if i == 3 {
			recordstest.Meet(a, b)
		}
	}
	base := recordstest.ShallowCheckpoint(t, a.Batches)
	s := recordstest.Load(t, nil, base)
	recordstest.Equal(t, "found", s.Regain(a.State, base.Saw, recordstest.Everything), true)
	recordstest.Equal(t, "the history", recordstest.IDsOf(recordstest.Must(s.History("site"))), recordstest.IDsOf(recordstest.Must(a.History("site"))))
	_, chunks := s.Snapshot()
	recordstest.Equal(t, "chunks", len(chunks), 2*records.FormerDepth)
}

// The source is any earlier state, which may not know of a purge. Devices write checkpoints until nothing more is found.
func TestRegainingEndsAndAddsOnlyWhatAReplayHas(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		a, b := recordstest.PairOf(t)
		for range 2 + random.IntN(20) {
			if []*recordstest.Device{a, b}[random.IntN(2)].Scribble(random); random.IntN(4) == 0 {
				recordstest.Meet(a, b)
			}
		}
		recordstest.Meet(a, b)
		f := forgetful{t: t}
		f.receive(a.Batches...)
		f.forget()
		s, base := f.state(), f.bases[0]
		live, earlier := s.LiveDigest(), recordstest.Load(t, a.Batches[:1+random.IntN(len(a.Batches))])
		s.Regain(earlier, base.Saw, recordstest.Everything)
		base.Snapshot, _ = s.Snapshot()
		s = recordstest.Load(t, nil, base)
		recordstest.Equal(t, fmt.Sprint("seed ", seed, ": what is alive"), s.LiveDigest(), live)
		recordstest.Equal(t, fmt.Sprint("seed ", seed, ": found again"), s.Regain(earlier, base.Saw, recordstest.Everything), false)
		for _, r := range s.List(true) {
			replayed := recordstest.IDsOf(recordstest.Must(a.History(r.Path)))
			for _, v := range recordstest.Must(s.History(r.Path)) {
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
			a, b := recordstest.Pair(t)
			before := slices.Clone(a.Batches)
			a.Set("site", "password", "secret")
			recordstest.Meet(a, b)
			a.Set("site", "password", "a's")
			b.Set("site", "password", "b's")
			fromA, fromB := a.Bare(), b.Bare()
			recordstest.Meet(a, b)

			third := recordstest.NewDevice(t, 3)
			third.Receive(before...)
			if third.HandOver(edit.HowToCopy{}, fromA...); purged {
				third.Purge("site")
			}
			third.HandOver(edit.HowToCopy{}, fromB...)
			f := forgetful{t: t}
			f.receive(third.Batches...)
			f.forget() // with no mark of the purge
			s := f.state()
			for _, lost := range a.Batches[len(before):] {
				s.DoWithout([]format.Ref{records.RefOf(lost.Origin)})
			}
			s.Regain(a.State, recordstest.Everything, recordstest.Everything)
			snapshot, _ := s.Snapshot()
			recordstest.Equal(t, "the old password is there", recordstest.Remembers(recordstest.Load(t, nil, records.Base{Snapshot: snapshot}), "secret"), !purged)
		})
	}
}
