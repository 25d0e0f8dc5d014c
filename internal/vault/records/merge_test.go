package records

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// pair returns two devices that share the record "site".
func pair(t *testing.T) (a, b *device) {
	a, b = newDevice(t, 1), newDevice(t, 2)
	a.save(a.Put(a.now, a.random, Change{Path: "site", Set: map[string]string{"username": "me", "password": "first"}}))
	meet(a, b)
	return a, b
}

func TestChangesToDifferentPartsAllSurvive(t *testing.T) {
	a, b := pair(t)
	c := newDevice(t, 3)
	meet(a, c)
	a.set("site", "totp", "secret")
	b.save(b.Move(b.now, b.random, "site", "renamed"))
	c.save(c.Attach(c.now, c.random, "site", "codes.txt", chunkStore{}.seal(c, []byte("123"))))
	meet(a, b, c)
	for _, d := range []*device{a, b, c} {
		d.want("renamed", "username", "me", "password", "first", "totp", "secret")
		equal(t, "files", must(d.Get("renamed")).Files, []FileInfo{{"codes.txt", 3}})
		d.wantCounts(1, 0, 0)
	}
}

func TestConflictIsKeptUntilOneDeviceChooses(t *testing.T) {
	for _, path := range []string{"site", "created on both"} {
		a, b := pair(t)
		a.set(path, "password", "from a")
		b.set(path, "password", "from b")
		meet(a, b)
		equal(t, "views", present(t, a.State), present(t, b.State))
		c := a.Conflicts()[0]
		equal(t, "conflict", []any{c.Path, c.Field, texts(c.Values), c.Values[1].Origin.Author}, []any{path, "password", []string{"from a", "from b"}, b.id})
		a.set(path, "notes", "an edit to another field resolves nothing")
		equal(t, "conflicts", must(a.Get(path)).Conflicts, []string{"password"})
		b.choose(c.Values[1])
		meet(a, b)
		equal(t, "password", must(a.Get(path)).Fields["password"], "from b")
		equal(t, "conflicts", len(a.Conflicts()), 0)
	}
}

func TestEqualValuesAreNoConflict(t *testing.T) {
	a, b := pair(t)
	for _, d := range []*device{a, b} {
		d.set("site", "password", "same")
		d.save(d.Attach(d.now, d.random, "site", "f", chunkStore{}.seal(d, []byte("same"))))
	}
	meet(a, b)
	a.wantCounts(1, 0, 0)
}

func TestSavingAnOldVersionOverwritesNothing(t *testing.T) {
	a, b := pair(t)
	opened := must(b.Get("site"))
	a.set("site", "username", "from a")
	a.set("site", "password", "from a")
	a.save(a.Move(a.now, a.random, "site", "moved"))
	meet(a, b)
	b.save(b.Put(b.now, b.random, Change{Path: "site", Set: map[string]string{"password": "from b"}, Base: opened.Version}))
	b.want("moved", "username", "from a", "password", "from b")
	equal(t, "values", texts(b.Conflicts()[0].Values), []string{"from b", "from a"})
	b.wantCounts(1, 1, 0)

	b.purge("moved")
	b.save(b.Put(b.now, b.random, Change{Path: "site", Set: map[string]string{"notes": "typed"}, Base: opened.Version}))
	b.want("site", "notes", "typed")
}

func TestEditBeatsDeleteAndIsReported(t *testing.T) {
	a, b := pair(t)
	a.now += 1e9
	a.remove("site")
	base := checkpoint(t, a.batches)
	b.set("site", "notes", "edited")
	b.State = load(t, above(b.batches, base), base)
	b.want("site", "username", "me", "password", "first", "notes", "edited")
	values := b.Conflicts()[0].Values
	equal(t, "values", texts(values), []string{"kept", "deleted"})
	b.choose(values[1])
	b.wantCounts(0, 0, 0)
}

func TestTrashGivesUpItsPath(t *testing.T) {
	a, _ := pair(t)
	a.remove("site")
	a.set("site", "password", "second")
	a.want("site", "password", "second")
	old := a.List(true)[1]
	equal(t, "old record", []any{old.Trashed, old.Path}, []any{true, "site~" + old.ID})

	a.remove("site")
	a.save(a.Undelete(a.now, a.random, "site"))
	a.want("site", "password", "second")
	a.save(a.Undelete(a.now, a.random, old.Path))
	a.want("site (2)", "username", "me", "password", "first")

	for range 3 * pathProbes {
		a.remove("site")
		a.set("site", "notes", "again")
		a.want("site", "notes", "again")
	}
	a.wantCounts(2, 0, 0)
}

func TestTwoRecordsMovedToOnePath(t *testing.T) {
	a, b := pair(t)
	a.set("other", "password", "other's")
	meet(a, b)
	a.save(a.Move(a.now, a.random, "site", "x"))
	b.save(b.Move(b.now, b.random, "other", "x"))
	shown := "x~" + must(b.Get("x")).ID
	b.set(shown, "password", "took the suffix")
	meet(a, b)
	equal(t, "paths", paths(a.List(true)), []string{"x", shown, shown + "~"})
	a.want(shown+"~", "password", "other's")
	a.wantCounts(3, 1, 0)
	a.choose(a.Conflicts()[0].Values[0])
	a.want("x (2)", "password", "other's")
	a.wantCounts(3, 0, 0)
}

func TestPurgeErasesAllButAConcurrentEdit(t *testing.T) {
	a, b := pair(t)
	a.set("site", "password", "second")
	a.save(a.Attach(a.now, a.random, "site", "f", chunkStore{}.seal(a, []byte("file"))))
	meet(a, b)
	a.remove("site")
	equal(t, "purges", must(a.Purge(a.now, a.random, "site")).Purges, true)
	a.purge("site")
	equal(t, "digest", a.LiveDigest(), load(t, nil).LiveDigest())
	equal(t, "log", len(a.Log(0)), 0)

	b.set("site", "password", "third")
	b.set("site", "password", "fourth")
	meet(a, b)
	a.want("site", "password", "fourth")
	equal(t, "history", texts(must(a.History("site"))), []string{"fourth", "deleted", "third"})
	snapshot, chunks := a.Snapshot()
	for _, secret := range []string{"first", "second", "username"} {
		equal(t, secret+" in the snapshot", bytes.Contains(snapshot, []byte(secret)), false)
	}
	equal(t, "chunks", len(chunks), 0)
	a.wantCounts(1, 1, 0)
	a.choose(a.Conflicts()[0].Values[0])
	a.wantCounts(1, 0, 0)
}

func TestEditThatOutlivesAPurgeYieldsItsPath(t *testing.T) {
	for i := range 2 {
		a, b := pair(t)
		a.purge("site")
		a.set("site", "password", "new record")
		b.now += 1e6
		b.set("site", "password", "old record")
		meet(a, b)
		a.choose(a.Conflicts()[i].Values[0])
		a.want("site", "password", "new record")
		a.want("site (2)", "password", "old record")
		a.wantCounts(2, 0, 0)
	}
}

func TestDeleteDoesNotReviveAPurgedRecord(t *testing.T) {
	a, b := pair(t)
	a.purge("site")
	b.save(b.Move(b.now, b.random, "site", "moved"))
	b.remove("moved")
	meet(a, b)
	equal(t, "records", paths(a.List(true)), []string(nil))
}

func TestHeldWritePassesOnAReplacementButMakesNone(t *testing.T) {
	a, thief := pair(t)
	thief.set("site", "password", "held")
	meet(a, thief)
	base := checkpoint(t, hold(a.batches, thief.id, 0))
	alone := load(t, nil, base)
	equal(t, "password", must(alone.Get("site")).Fields["password"], "first")
	equal(t, "held", texts(alone.Held()), []string{"held"})

	a.set("site", "password", "third")
	for _, a.State = range []*State{load(t, hold(a.batches, thief.id, 0)), load(t, above(a.batches, base), base)} {
		a.want("site", "username", "me", "password", "third")
		a.wantCounts(1, 0, 0)
	}
}

func TestHeldWritesAreChosenOrDiscarded(t *testing.T) {
	start := func() *device {
		a, thief := pair(t)
		thief.set("site", "password", "held 1")
		thief.set("site", "password", "held 2")
		thief.set("new", "notes", "held 3")
		thief.remove("site")
		meet(a, thief)
		a.hold(thief, 0)
		equal(t, "held", texts(a.Held()), []string{"held 3", "new", "deleted", "held 2", "held 1"})
		return a
	}
	a := start()
	a.choose(slices.Delete(a.Held(), 2, 3)...)
	a.want("site", "username", "me", "password", "held 2")
	a.want("new", "notes", "held 3")
	a.wantCounts(2, 0, 1)

	a = start()
	a.choose(a.Held()[0])
	a.want("new", "notes", "held 3")
	a.wantCounts(2, 0, 3)

	a = start()
	a.discard(a.Held()...)
	a.compact()
	a.want("site", "username", "me", "password", "first")
	a.wantCounts(1, 0, 0)
}

func TestHeldPurgeErasesNothing(t *testing.T) {
	a, thief := pair(t)
	a.set("site", "password", "second")
	meet(a, thief)
	thief.purge("site")
	meet(a, thief)
	a.hold(thief, 0)
	a.compact()
	equal(t, "history", texts(must(a.History("site"))), []string{"second", "first", "me"})
	equal(t, "held", a.Held()[0].Field, FieldPurge)
	a.choose(a.Held()...)
	a.wantCounts(0, 0, 0)
}

func TestHeldCopiesAndTheirCopiesNeverApply(t *testing.T) {
	for _, heldBefore := range []bool{true, false} {
		a, b := pair(t)
		b.set("site", "password", "leftover")
		if heldBefore {
			first, _ := a.Copy(b.batches[len(b.batches)-1].Body, Copying{Hold: true})
			a.save(a.copies(Copying{}, Batch{Body: first.Bodies[0].Data}), nil)
		} else {
			a.save(a.copies(Copying{Hold: true}, b.batches...), nil)
		}
		base := checkpoint(t, a.batches)
		base.Lifted = everything
		a.State = load(t, nil, base)
		a.want("site", "username", "me", "password", "first")
		equal(t, "bodies a second time", len(a.copies(Copying{Hold: true}, b.batches...).Bodies), 0)
		a.choose(a.Held()...)
		a.want("site", "username", "me", "password", "leftover")
		a.wantCounts(1, 0, 0)
	}
}

func TestUnknownKeysSurviveEditsAndCheckpoints(t *testing.T) {
	a, b := pair(t)
	future := cell{flags: writeChunks | 0x10, key: "zfuture", value: "from a later version", chunks: bytes.Repeat([]byte{7}, hashSize)}
	a.save(a.edit(a.now, a.random, "site", func(*editor, *record, heads) ([]cell, error) { return []cell{future}, nil }))
	meet(a, b)
	b.set("site", "password", "second")
	b.compact()
	b.want("site", "username", "me", "password", "second")
	snapshot, chunks := b.Snapshot()
	equal(t, "kept", []any{bytes.Contains(snapshot, future.append(nil)), len(chunks)}, []any{true, 1})

	equal(t, "newer", b.Newer(), false)
	b.Apply(Batch{Body: []byte{version + 1}})
	equal(t, "newer", b.Newer(), true)
}

func TestLargeChangesAreSplit(t *testing.T) {
	a := newDevice(t, 1)
	fields := map[string]string{}
	for i := range 3 * maxWrites {
		fields[fmt.Sprint("small", i)] = "\x00\xff\r\n"
	}
	for i := range 3 {
		fields[fmt.Sprint(i, strings.Repeat("n", MaxName-1))] = strings.Repeat("v", MaxValue)
	}
	path := strings.Repeat("p", MaxPath)
	a.save(a.Put(a.now, a.random, Change{Path: path, Set: fields}))
	equal(t, "split", len(a.batches) >= 3, true)
	a.compact()
	equal(t, "fields", must(a.Get(path)).Fields, fields)
	equal(t, "versions", len(a.Export()[0].History), 0)
}

func TestBadInputIsRefused(t *testing.T) {
	a, _ := pair(t)
	a.set("other", "password", "x")
	put := func(c Change) error { return second(a.Put(a.now, a.random, c)) }
	for want, errs := range map[error][]error{
		ErrInvalid: {
			put(Change{}),
			put(Change{Path: "a\nb"}),
			put(Change{Path: "a\u009bb"}),
			put(Change{Path: "\xff"}),
			put(Change{Path: strings.Repeat("p", MaxPath+1)}),
			put(Change{Path: "site", Set: map[string]string{"": "x"}}),
			put(Change{Path: "site", Set: map[string]string{"\x1b[2J": "x"}}),
			put(Change{Path: "site", Set: map[string]string{"notes": strings.Repeat("v", MaxValue+1)}}),
			put(Change{Path: "site", Base: "AAAA"}),
			second(a.Move(a.now, a.random, "site", "")),
			second(a.Attach(a.now, a.random, "site", "f", File{Size: 1})),
			second(a.Discard(a.now, a.random, must(a.History("site"))[0].ID)),
		},
		ErrExists: {second(a.Move(a.now, a.random, "site", "other"))},
		ErrNotFound: {
			put(Change{Path: "none", Unset: []string{"x"}}),
			second(a.Get("site~" + must(a.Get("site")).ID)),
			second(a.Undelete(a.now, a.random, "site")),
			second(a.Detach(a.now, a.random, "site", "f")),
			second(a.Purge(a.now, a.random, "site", "none")),
			second(a.Choose(a.now, a.random, "")),
			second(a.Undo(a.now, a.random, "no such edit")),
		},
	} {
		for i, err := range errs {
			if !errors.Is(err, want) {
				t.Errorf("case %d: got %v, want %v", i, err, want)
			}
		}
	}
}

func second[T any](_ T, err error) error { return err }

func TestSearch(t *testing.T) {
	a, _ := pair(t)
	a.set("Bank/Übersee", "url", "https://Example.org")
	a.set("bank/old", "url", "example.org")
	a.remove("bank/old")
	equal(t, "words", paths(a.Search("übersee EXAMPLE")), []string{"Bank/Übersee"})
	equal(t, "trash", paths(a.Search("old")), []string(nil))
	equal(t, "password", paths(a.Search("first")), []string(nil))
}
