package records

import (
	"errors"
	"testing"
)

const composed, decomposed = "caf\u00e9", "cafe\u0301"

// storeAsSpelled saves a field as earlier releases did, with no regard for other spellings.
func (d *device) storeAsSpelled(path, field, value string) {
	d.save(d.draft(d.now, d.random, func(e *editor) error {
		var none heads
		e.change(e.create(path), []staged{none.over(cell{key: keyPath, value: path}), none.over(fieldCell(field, value))}, nil)
		return nil
	}))
}

func TestSpellingsOfANameAreOneName(t *testing.T) {
	a, b := newDevice(t, 1), newDevice(t, 2)
	a.set(composed, composed, "from a")
	b.set(decomposed, decomposed, "from b")
	meet(a, b)
	a.wantCounts(1, 1, 0)
	a.set(decomposed, decomposed, "agreed")
	a.want(composed, composed, "agreed")
	a.wantCounts(1, 0, 0)

	a.set("other", "k", "v")
	equal(t, "taken", errors.Is(second(a.Move(a.now, a.random, "other", decomposed)), ErrExists), true)
	both := Change{Path: "other", Set: map[string]string{composed: "1", decomposed: "2"}}
	equal(t, "given twice", errors.Is(second(a.Put(a.now, a.random, both)), ErrInvalid), true)

	a.save(a.Attach(a.now, a.random, "other", decomposed, chunkStore{}.seal(a, []byte("1"))))
	a.save(a.Attach(a.now, a.random, "other", composed, chunkStore{}.seal(a, []byte("22"))))
	equal(t, "files", must(a.Get("other")).Files, []FileInfo{{composed, 2}})
	a.save(a.Detach(a.now, a.random, "other", decomposed))
	equal(t, "files", len(must(a.Get("other")).Files), 0)
}

func TestStoredSpellingsStayReachable(t *testing.T) {
	a := newDevice(t, 1)
	a.storeAsSpelled(decomposed, decomposed, "old")
	a.set(composed, composed, "new")
	a.want(composed, decomposed, "new")
	equal(t, "paths", a.Paths(true), []string{decomposed})

	a.storeAsSpelled(composed, "password", "the other")
	a.want(decomposed, decomposed, "new")
	a.want(composed, "password", "the other")
	a.wantCounts(2, 1, 0)
	a.choose(a.Conflicts()[0].Values[0])
	a.want(composed+" (2)", "password", "the other")
	a.wantCounts(2, 0, 0)
}

func TestSearchIgnoresAccents(t *testing.T) {
	a := newDevice(t, 1)
	a.set("Société Générale", "notes", decomposed)
	a.set("plain", "notes", "cafe")
	equal(t, "without", paths(a.Search("societe")), []string{"Société Générale"})
	equal(t, "with", paths(a.Search(composed)), []string{"Société Générale", "plain"})
}

func TestRemovedNameKeepsItsSpelling(t *testing.T) {
	a := newDevice(t, 1)
	a.load(Entry{Path: "r", Fields: map[string]string{decomposed: "good"}})
	good := must(a.History("r"))[0]
	a.save(a.Put(a.now, a.random, Change{Path: "r", Unset: []string{composed}}))
	a.set("r", composed, "wrong")
	a.choose(good)
	a.want("r", decomposed, "good")
}
