package edit_test

import (
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// meanwhile is what another device may do to "site" while a command waits for an answer.
var meanwhile = map[string]func(a, b *recordstest.Device){
	"set":    func(a, b *recordstest.Device) { b.Set("site", "password", "unseen"); a.Receive(b.Batches...) },
	"delete": func(a, b *recordstest.Device) { b.Remove("site"); a.Receive(b.Batches...) },
}

func TestResolveReplacesOnlyWhatWasListed(t *testing.T) {
	start := func() (a, b *recordstest.Device, choice edit.Choice) {
		a, b = recordstest.Pair(t)
		a.Set("site", "password", "from a")
		b.Set("site", "password", "from b")
		recordstest.Meet(a, b)
		c := a.Conflicts()[0]
		return a, b, edit.Choice{c.Values[1].ID, c.Version}
	}
	for name, act := range meanwhile {
		a, b, choice := start()
		act(a, b)
		recordstest.Equal(t, "refused after a "+name, errors.Is(recordstest.Second(edit.Resolve(a.State, a.Now, a.Random, choice)), records.ErrChanged), true)
	}
	a, _, choice := start()
	a.Set("site", "username", "another field")
	a.Save(edit.Resolve(a.State, a.Now, a.Random, choice))
	a.Want("site", "username", "another field", "password", "from b")
	recordstest.Equal(t, "no base", errors.Is(recordstest.Second(edit.Resolve(a.State, a.Now, a.Random, edit.Choice{ID: choice.ID})), records.ErrInvalid), true)
}

func TestPurgingAVersionErasesNothingElse(t *testing.T) {
	a, b := recordstest.Pair(t)
	seen := recordstest.Must(a.Get("site")).Version
	b.Set("site", "password", "held")
	a.Receive(recordstest.Hold(b.Batches, b.ID, 0)...)
	recordstest.Equal(t, "refused after a held edit", errors.Is(recordstest.Second(edit.PurgeVersions(a.State, a.Now, a.Random, seen)), records.ErrChanged), true)
	for name, act := range meanwhile {
		a, b = recordstest.Pair(t)
		act(a, b)
		recordstest.Equal(t, "refused after a "+name, errors.Is(recordstest.Second(edit.PurgeVersions(a.State, a.Now, a.Random, seen)), records.ErrChanged), true)
	}
	seen = recordstest.Must(a.Get("site")).Version
	a.Save(edit.PurgeVersions(a.State, a.Now, a.Random, seen))
	recordstest.Equal(t, "records", len(a.Paths(true)), 0)
}

func TestEmptyingTheTrashSparesARecordThatHasChanged(t *testing.T) {
	a, _ := recordstest.Pair(t)
	a.Set("junk", "password", "junk")
	a.Remove("junk")
	a.Remove("site")
	listed := a.List(true)
	a.Restore("site")
	a.Set("site", "password", "unseen")
	a.Remove("site")
	a.Save(edit.EmptyTrash(a.State, a.Now, a.Random, listed[0].Version, listed[1].Version))
	recordstest.Equal(t, "records", a.Paths(true), []string{"site"})
}

func TestRecordsThatClaimOnePathNameEachOther(t *testing.T) {
	d := recordstest.Survivor(t)
	both := d.List(false)
	recordstest.Equal(t, "rivals", [][]string{recordstest.Must(d.Get("bank")).Rivals, both[1].Rivals}, [][]string{{both[1].Path}, {"bank"}})
	d.Remove(both[1].Path)
	recordstest.Equal(t, "rivals in the trash", recordstest.Must(d.Get("bank")).Rivals, []string(nil))
}

func FuzzVersion(f *testing.F) {
	a, _ := recordstest.PairOf(f)
	f.Add(recordstest.Must(a.Get("bank")).Version)
	f.Fuzz(func(t *testing.T, version string) {
		d, _ := recordstest.PairOf(t)
		own := recordstest.Must(d.Get("bank")).Version
		recordstest.Equal(t, "purged", recordstest.Second(edit.PurgeVersions(d.State, d.Now, d.Random, version)) == nil, version == own)
		if draft, err := edit.Put(d.State, d.Now, d.Random, edit.Change{Path: "bank", Set: map[string]string{"k": "v"}, Base: version}); err == nil {
			d.Save(draft, nil)
		}
	})
}

func TestASaveToAPurgedVersionIsInConflict(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		for _, reused := range []bool{false, true} {
			a, b := recordstest.Pair(t)
			seen := recordstest.Must(a.Get("site")).Version
			if a.Purge("site"); reused {
				a.Set("site", "password", "another account's")
			}
			if compacted {
				a.Compact()
			}
			a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "site", Set: map[string]string{"username": "typed"}, Base: seen}))
			b.Receive(a.Batches...)
			for _, d := range []*recordstest.Device{a, b} {
				conflicts := d.Conflicts()
				if len(conflicts) == 0 || slices.ContainsFunc(conflicts, func(c records.Conflict) bool { return c.Field != records.FieldPath }) {
					t.Fatalf("compacted %v, reused %v: the conflicts are %+v", compacted, reused, conflicts)
				}
				if d.Want(conflicts[0].Path, "username", "typed"); reused {
					d.Want("site", "password", "another account's")
				}
			}
		}
	}
}
