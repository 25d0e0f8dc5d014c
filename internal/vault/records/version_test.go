package records

import (
	"errors"
	"testing"
)

// meanwhile is what another device may do to "site" while a command waits for an answer.
var meanwhile = map[string]func(a, b *device){
	"set":    func(a, b *device) { b.set("site", "password", "unseen"); a.receive(b.batches...) },
	"delete": func(a, b *device) { b.remove("site"); a.receive(b.batches...) },
}

func TestResolveReplacesOnlyWhatWasListed(t *testing.T) {
	start := func() (a, b *device, choice Choice) {
		a, b = pair(t)
		a.set("site", "password", "from a")
		b.set("site", "password", "from b")
		meet(a, b)
		c := a.Conflicts()[0]
		return a, b, Choice{c.Values[1].ID, c.Version}
	}
	for name, act := range meanwhile {
		a, b, choice := start()
		act(a, b)
		equal(t, "refused after a "+name, errors.Is(second(a.Resolve(a.now, a.random, choice)), ErrChanged), true)
	}
	a, _, choice := start()
	a.set("site", "username", "another field")
	a.save(a.Resolve(a.now, a.random, choice))
	a.want("site", "username", "another field", "password", "from b")
	equal(t, "no base", errors.Is(second(a.Resolve(a.now, a.random, Choice{ID: choice.ID})), ErrInvalid), true)
}

func TestPurgingAVersionErasesNothingElse(t *testing.T) {
	a, b := pair(t)
	seen := must(a.Get("site")).Version
	b.set("site", "password", "held")
	a.receive(hold(b.batches, b.id, 0)...)
	equal(t, "refused after a held edit", errors.Is(second(a.PurgeVersions(a.now, a.random, seen)), ErrChanged), true)
	for name, act := range meanwhile {
		a, b = pair(t)
		act(a, b)
		equal(t, "refused after a "+name, errors.Is(second(a.PurgeVersions(a.now, a.random, seen)), ErrChanged), true)
	}
	seen = must(a.Get("site")).Version
	a.save(a.PurgeVersions(a.now, a.random, seen))
	equal(t, "records", len(a.Paths(true)), 0)
}

func TestEmptyingTheTrashSparesARecordThatHasChanged(t *testing.T) {
	a, _ := pair(t)
	a.set("junk", "password", "junk")
	a.remove("junk")
	a.remove("site")
	listed := a.List(true)
	a.restore("site")
	a.set("site", "password", "unseen")
	a.remove("site")
	a.save(a.EmptyTrash(a.now, a.random, listed[0].Version, listed[1].Version))
	equal(t, "records", a.Paths(true), []string{"site"})
}

func TestRecordsThatClaimOnePathNameEachOther(t *testing.T) {
	d := survivor(t)
	both := d.List(false)
	equal(t, "rivals", [][]string{must(d.Get("bank")).Rivals, both[1].Rivals}, [][]string{{both[1].Path}, {"bank"}})
	d.remove(both[1].Path)
	equal(t, "rivals in the trash", must(d.Get("bank")).Rivals, []string(nil))
}

func FuzzVersion(f *testing.F) {
	a, _ := pairOf(f)
	f.Add(must(a.Get("bank")).Version)
	f.Fuzz(func(t *testing.T, version string) {
		d, _ := pairOf(t)
		own := must(d.Get("bank")).Version
		equal(t, "purged", second(d.PurgeVersions(d.now, d.random, version)) == nil, version == own)
		if draft, err := d.Put(d.now, d.random, Change{Path: "bank", Set: map[string]string{"k": "v"}, Base: version}); err == nil {
			d.save(draft, nil)
		}
	})
}
