package records_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestChangesToDifferentPartsAllSurvive(t *testing.T) {
	a, b := recordstest.Pair(t)
	c := recordstest.NewDevice(t, 3)
	recordstest.Meet(a, c)
	a.Set("site", "totp", "secret")
	b.Save(edit.Move(b.State, b.Now, b.Random, "site", "renamed"))
	c.Save(edit.Attach(c.State, c.Now, c.Random, "site", "codes.txt", recordstest.ChunkStore{}.Seal(c, []byte("123"))))
	recordstest.Meet(a, b, c)
	for _, d := range []*recordstest.Device{a, b, c} {
		d.Want("renamed", "username", "me", "password", "first", "totp", "secret")
		recordstest.Equal(t, "files", recordstest.Must(d.Get("renamed")).Files, []records.FileInfo{{"codes.txt", 3}})
		d.WantCounts(1, 0, 0)
	}
}

func TestConflictIsKeptUntilOneDeviceChooses(t *testing.T) {
	for _, path := range []string{"site", "created on both"} {
		a, b := recordstest.Pair(t)
		a.Set(path, "password", "from a")
		b.Set(path, "password", "from b")
		recordstest.Meet(a, b)
		recordstest.Equal(t, "views", recordstest.Present(t, a.State), recordstest.Present(t, b.State))
		c := a.Conflicts()[0]
		recordstest.Equal(t, "conflict", []any{c.Path, c.Field, recordstest.Texts(c.Values), c.Values[1].Origin.Author}, []any{path, "password", []string{"from a", "from b"}, b.ID})
		a.Set(path, "notes", "an edit to another field resolves nothing")
		recordstest.Equal(t, "conflicts", recordstest.Must(a.Get(path)).Conflicts, []string{"password"})
		b.Choose(c.Values[1])
		recordstest.Meet(a, b)
		recordstest.Equal(t, "password", recordstest.Must(a.Get(path)).Fields["password"], "from b")
		recordstest.Equal(t, "conflicts", len(a.Conflicts()), 0)
	}
}

func TestEqualValuesAreNoConflict(t *testing.T) {
	a, b := recordstest.Pair(t)
	for _, d := range []*recordstest.Device{a, b} {
		d.Set("site", "password", "same")
		d.Save(edit.Attach(d.State, d.Now, d.Random, "site", "f", recordstest.ChunkStore{}.Seal(d, []byte("same"))))
	}
	recordstest.Meet(a, b)
	a.WantCounts(1, 0, 0)
}

func TestSavingAnOldVersionOverwritesNothing(t *testing.T) {
	a, b := recordstest.Pair(t)
	opened := recordstest.Must(b.Get("site"))
	a.Set("site", "username", "from a")
	a.Set("site", "password", "from a")
	a.Save(edit.Move(a.State, a.Now, a.Random, "site", "moved"))
	recordstest.Meet(a, b)
	b.Save(edit.Put(b.State, b.Now, b.Random, edit.Change{Path: "site", Set: map[string]string{"password": "from b"}, Base: opened.Version}))
	b.Want("moved", "username", "from a", "password", "from b")
	recordstest.Equal(t, "values", recordstest.Texts(b.Conflicts()[0].Values), []string{"from b", "from a"})
	b.WantCounts(1, 1, 0)

	b.Purge("moved")
	b.Save(edit.Put(b.State, b.Now, b.Random, edit.Change{Path: "site", Set: map[string]string{"notes": "typed"}, Base: opened.Version}))
	b.Want("site", "notes", "typed")
}

func TestEditBeatsDeleteAndIsReported(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Now += 1e9
	a.Remove("site")
	base := recordstest.Checkpoint(t, a.Batches)
	b.Set("site", "notes", "edited")
	b.State = recordstest.Load(t, recordstest.Above(b.Batches, base), base)
	b.Want("site", "username", "me", "password", "first", "notes", "edited")
	values := b.Conflicts()[0].Values
	recordstest.Equal(t, "values", recordstest.Texts(values), []string{"kept", "deleted"})
	b.Choose(values[1])
	b.WantCounts(0, 0, 0)
}

func TestTrashGivesUpItsPath(t *testing.T) {
	a, _ := recordstest.Pair(t)
	a.Remove("site")
	a.Set("site", "password", "second")
	a.Want("site", "password", "second")
	old := a.List(true)[1]
	recordstest.Equal(t, "old record", []any{old.Trashed, old.Path}, []any{true, "site~" + old.ID})

	a.Remove("site")
	a.Save(edit.Undelete(a.State, a.Now, a.Random, "site"))
	a.Want("site", "password", "second")
	a.Save(edit.Undelete(a.State, a.Now, a.Random, old.Path))
	a.Want("site (2)", "username", "me", "password", "first")

	for range 3 * codec.PathProbes {
		a.Remove("site")
		a.Set("site", "notes", "again")
		a.Want("site", "notes", "again")
	}
	a.WantCounts(2, 0, 0)
}

func TestTwoRecordsMovedToOnePath(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Set("other", "password", "other's")
	recordstest.Meet(a, b)
	a.Save(edit.Move(a.State, a.Now, a.Random, "site", "x"))
	b.Save(edit.Move(b.State, b.Now, b.Random, "other", "x"))
	shown := "x~" + recordstest.Must(b.Get("x")).ID
	b.Set(shown, "password", "took the suffix")
	recordstest.Meet(a, b)
	recordstest.Equal(t, "paths", recordstest.Paths(a.List(true)), []string{"x", shown, shown + "~"})
	a.Want(shown+"~", "password", "other's")
	a.WantCounts(3, 1, 0)
	a.Choose(a.Conflicts()[0].Values[0])
	a.Want("x (2)", "password", "other's")
	a.WantCounts(3, 0, 0)
}

func TestPurgeErasesAllButAConcurrentEdit(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Set("site", "password", "second")
	a.Save(edit.Attach(a.State, a.Now, a.Random, "site", "f", recordstest.ChunkStore{}.Seal(a, []byte("file"))))
	recordstest.Meet(a, b)
	a.Remove("site")
	recordstest.Equal(t, "purges", recordstest.Must(edit.Purge(a.State, a.Now, a.Random, "site")).Purges, true)
	a.Purge("site")
	wantOnlyStubs(t, a)
	recordstest.Equal(t, "log", len(a.Log(0)), 0)

	b.Set("site", "password", "third")
	b.Set("site", "password", "fourth")
	recordstest.Meet(a, b)
	a.Want("site", "password", "fourth")
	recordstest.Equal(t, "history", recordstest.Texts(recordstest.Must(a.History("site"))), []string{"fourth", "third"})
	snapshot, chunks := a.Snapshot()
	for _, secret := range []string{"first", "second", "username"} {
		recordstest.Equal(t, secret+" in the snapshot", bytes.Contains(snapshot, []byte(secret)), false)
	}
	recordstest.Equal(t, "chunks", len(chunks), 0)
	a.WantCounts(1, 1, 0)
	a.Choose(a.Conflicts()[0].Values[0])
	a.WantCounts(1, 0, 0)
}

func TestEditThatOutlivesAPurgeYieldsItsPath(t *testing.T) {
	for i := range 2 {
		a, b := recordstest.Pair(t)
		a.Purge("site")
		a.Set("site", "password", "new record")
		b.Now += 1e6
		b.Set("site", "password", "old record")
		recordstest.Meet(a, b)
		a.Choose(a.Conflicts()[i].Values[0])
		a.Want("site", "password", "new record")
		a.Want("site (2)", "password", "old record")
		a.WantCounts(2, 0, 0)
	}
}

func TestDeleteDoesNotReviveAPurgedRecord(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Purge("site")
	b.Save(edit.Move(b.State, b.Now, b.Random, "site", "moved"))
	b.Remove("moved")
	recordstest.Meet(a, b)
	recordstest.Equal(t, "records", recordstest.Paths(a.List(true)), []string(nil))
}

func TestHeldWritePassesOnAReplacementButMakesNone(t *testing.T) {
	a, thief := recordstest.Pair(t)
	thief.Set("site", "password", "held")
	recordstest.Meet(a, thief)
	base := recordstest.Checkpoint(t, recordstest.Hold(a.Batches, thief.ID, 0))
	alone := recordstest.Load(t, nil, base)
	recordstest.Equal(t, "password", recordstest.Must(alone.Get("site")).Fields["password"], "first")
	recordstest.Equal(t, "held", recordstest.Texts(alone.Held()), []string{"held"})

	a.Set("site", "password", "third")
	for _, a.State = range []*records.State{recordstest.Load(t, recordstest.Hold(a.Batches, thief.ID, 0)), recordstest.Load(t, recordstest.Above(a.Batches, base), base)} {
		a.Want("site", "username", "me", "password", "third")
		a.WantCounts(1, 0, 0)
	}
}

func TestHeldWritesAreChosenOrDiscarded(t *testing.T) {
	start := func() *recordstest.Device {
		a, thief := recordstest.Pair(t)
		thief.Set("site", "password", "held 1")
		thief.Set("site", "password", "held 2")
		thief.Set("new", "notes", "held 3")
		thief.Remove("site")
		recordstest.Meet(a, thief)
		a.Hold(thief, 0)
		recordstest.Equal(t, "held", recordstest.Texts(a.Held()), []string{"held 3", "new", "deleted", "held 2", "held 1"})
		return a
	}
	a := start()
	a.Choose(slices.Delete(a.Held(), 2, 3)...)
	a.Want("site", "username", "me", "password", "held 2")
	a.Want("new", "notes", "held 3")
	a.WantCounts(2, 0, 1)

	a = start()
	a.Choose(a.Held()[0])
	a.Want("new", "notes", "held 3")
	a.WantCounts(2, 0, 3)

	a = start()
	a.Discard(a.Held()...)
	a.Compact()
	a.Want("site", "username", "me", "password", "first")
	a.WantCounts(1, 0, 0)
}

func TestHeldPurgeErasesNothing(t *testing.T) {
	a, thief := recordstest.Pair(t)
	a.Set("site", "password", "second")
	recordstest.Meet(a, thief)
	thief.Purge("site")
	recordstest.Meet(a, thief)
	a.Hold(thief, 0)
	a.Compact()
	recordstest.Equal(t, "history", recordstest.Texts(recordstest.Must(a.History("site"))), []string{"second", "first", "me"})
	recordstest.Equal(t, "held", a.Held()[0].Field, records.FieldPurge)
	a.PurgeAgain()
	a.WantCounts(0, 0, 0)
}

func TestHeldCopiesAndTheirCopiesNeverApply(t *testing.T) {
	for _, heldBefore := range []bool{true, false} {
		a, b := recordstest.Pair(t)
		b.Set("site", "password", "stray")
		if heldBefore {
			first, _ := edit.Copy(a.State, b.Batches[len(b.Batches)-1].Body, edit.HowToCopy{Hold: true})
			a.Save(recordstest.Copies(a.State, edit.HowToCopy{}, records.Batch{Body: first.Bodies[0].Data}), nil)
		} else {
			a.Save(recordstest.Copies(a.State, edit.HowToCopy{Hold: true}, b.Batches...), nil)
		}
		base := recordstest.Checkpoint(t, a.Batches)
		base.Lifted = recordstest.Everything
		a.State = recordstest.Load(t, nil, base)
		a.Want("site", "username", "me", "password", "first")
		recordstest.Equal(t, "bodies a second time", len(recordstest.Copies(a.State, edit.HowToCopy{Hold: true}, b.Batches...).Bodies), 0)
		a.Choose(a.Held()...)
		a.Want("site", "username", "me", "password", "stray")
		a.WantCounts(1, 0, 0)
	}
}

func TestUnknownKeysSurviveEditsAndCheckpoints(t *testing.T) {
	a, b := recordstest.Pair(t)
	future := codec.Cell{Flags: codec.WriteChunks | 0x10, Key: "zfuture", Value: "from a later version", Chunks: bytes.Repeat([]byte{7}, codec.HashSize)}
	a.Save(edit.Record(a.State, a.Now, a.Random, "site", func(*edit.Editor, *records.Merged, records.Heads) ([]codec.Cell, error) {
		return []codec.Cell{future}, nil
	}))
	recordstest.Meet(a, b)
	b.Set("site", "password", "second")
	b.Compact()
	b.Want("site", "username", "me", "password", "second")
	snapshot, chunks := b.Snapshot()
	recordstest.Equal(t, "kept", []any{bytes.Contains(snapshot, future.Append(nil)), len(chunks)}, []any{true, 1})

	recordstest.Equal(t, "newer", b.Newer(), false)
	b.Apply(records.Batch{Body: []byte{codec.Version + 1}})
	recordstest.Equal(t, "newer", b.Newer(), true)
}

func TestLargeChangesAreSplit(t *testing.T) {
	a := recordstest.NewDevice(t, 1)
	fields := map[string]string{}
	for i := range 3 * codec.MaxWrites {
		fields[fmt.Sprint("small", i)] = "\x00\xff\r\n"
	}
	for i := range 3 {
		fields[fmt.Sprint(i, strings.Repeat("n", records.MaxName-1))] = strings.Repeat("v", records.MaxValue)
	}
	path := strings.Repeat("p", records.MaxPath)
	a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: path, Set: fields}))
	recordstest.Equal(t, "split", len(a.Batches) >= 3, true)
	a.Compact()
	recordstest.Equal(t, "fields", recordstest.Must(a.Get(path)).Fields, fields)
	recordstest.Equal(t, "versions", len(transfer.Export(a.State)[0].History), 0)
}

func TestBadInputIsRefused(t *testing.T) {
	a, _ := recordstest.Pair(t)
	a.Set("other", "password", "x")
	put := func(c edit.Change) error { return recordstest.Second(edit.Put(a.State, a.Now, a.Random, c)) }
	for want, errs := range map[error][]error{
		records.ErrInvalid: {
			put(edit.Change{}),
			put(edit.Change{Path: "a\nb"}),
			put(edit.Change{Path: "a\u009bb"}),
			put(edit.Change{Path: "\xff"}),
			put(edit.Change{Path: strings.Repeat("p", records.MaxPath+1)}),
			put(edit.Change{Path: "site", Set: map[string]string{"": "x"}}),
			put(edit.Change{Path: "site", Set: map[string]string{"\x1b[2J": "x"}}),
			put(edit.Change{Path: "site", Set: map[string]string{"notes": strings.Repeat("v", records.MaxValue+1)}}),
			put(edit.Change{Path: "site", Base: "AAAA"}),
			recordstest.Second(edit.Move(a.State, a.Now, a.Random, "site", "")),
			recordstest.Second(edit.Attach(a.State, a.Now, a.Random, "site", "f", records.File{Size: 1})),
			recordstest.Second(edit.Discard(a.State, a.Now, a.Random, recordstest.Must(a.History("site"))[0].ID)),
		},
		records.ErrExists: {recordstest.Second(edit.Move(a.State, a.Now, a.Random, "site", "other"))},
		records.ErrNotFound: {
			put(edit.Change{Path: "none", Unset: []string{"x"}}),
			recordstest.Second(a.Get("site~" + recordstest.Must(a.Get("site")).ID)),
			recordstest.Second(edit.Undelete(a.State, a.Now, a.Random, "site")),
			recordstest.Second(edit.Detach(a.State, a.Now, a.Random, "site", "f")),
			recordstest.Second(edit.Purge(a.State, a.Now, a.Random, "site", "none")),
			recordstest.Second(edit.Choose(a.State, a.Now, a.Random, "")),
			recordstest.Second(edit.Undo(a.State, a.Now, a.Random, "no such edit")),
		},
	} {
		for i, err := range errs {
			if !errors.Is(err, want) {
				t.Errorf("case %d: got %v, want %v", i, err, want)
			}
		}
	}
}

func TestSearch(t *testing.T) {
	a, _ := recordstest.Pair(t)
	a.Set("Bank/Übersee", "url", "https://Example.org")
	a.Set("bank/old", "url", "example.org")
	a.Remove("bank/old")
	recordstest.Equal(t, "words", recordstest.Paths(a.Search("übersee EXAMPLE")), []string{"Bank/Übersee"})
	recordstest.Equal(t, "trash", recordstest.Paths(a.Search("old")), []string(nil))
	recordstest.Equal(t, "password", recordstest.Paths(a.Search("first")), []string(nil))
}

func TestSearchSkipsPrivateKeys(t *testing.T) {
	const pem = "-----BEGIN OPENSSH PRIVATE KEY-----\nsecret\n-----END OPENSSH PRIVATE KEY-----"
	a, _ := recordstest.Pair(t)
	for _, field := range []string{records.FieldPasskey, "passkey", "passkey2", "content.Passkeys.key"} {
		a.Set("keys", field, `{"keyValue":"secret"}`)
	}
	a.Set("keys", "privateKey", pem)
	a.Set("keys", "cut", "-----BEGIN PGP PRIVATE KEY BLOCK-----\nsecret")
	a.Set("keys", "notes", "above "+pem+" between "+pem+" below")
	a.Set("keys", "KPEX_PASSKEY_RELYING_PARTY", "bank.example")
	recordstest.Equal(t, "a key", recordstest.Paths(a.Search("in:hidden secret")), []string(nil))
	recordstest.Equal(t, "the rest", recordstest.Paths(a.Search("in:hidden above between below bank.example")), []string{"keys"})
}
