package edit_test

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

const composed, decomposed = "caf\u00e9", "cafe\u0301"

func TestSpellingsOfANameAreOneName(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	a.Set(composed, composed, "from a")
	b.Set(decomposed, decomposed, "from b")
	recordstest.Meet(a, b)
	a.WantCounts(1, 1, 0)
	a.Set(decomposed, decomposed, "agreed")
	a.Want(composed, composed, "agreed")
	a.WantCounts(1, 0, 0)

	a.Set("other", "k", "v")
	recordstest.Equal(t, "taken", errors.Is(recordstest.Second(edit.Move(a.State, a.Now, a.Random, "other", decomposed)), records.ErrExists), true)
	both := edit.Change{Path: "other", Set: map[string]string{composed: "1", decomposed: "2"}}
	recordstest.Equal(t, "given twice", errors.Is(recordstest.Second(edit.Put(a.State, a.Now, a.Random, both)), records.ErrInvalid), true)

	a.Save(edit.Attach(a.State, a.Now, a.Random, "other", decomposed, recordstest.ChunkStore{}.Seal(a, []byte("1"))))
	a.Save(edit.Attach(a.State, a.Now, a.Random, "other", composed, recordstest.ChunkStore{}.Seal(a, []byte("22"))))
	recordstest.Equal(t, "files", recordstest.Must(a.Get("other")).Files, []records.FileInfo{{Name: composed, Size: 2}})
	a.Save(edit.Detach(a.State, a.Now, a.Random, "other", decomposed))
	recordstest.Equal(t, "files", len(recordstest.Must(a.Get("other")).Files), 0)
}

func TestStoredSpellingsStayReachable(t *testing.T) {
	a := recordstest.NewDevice(t, 1)
	a.StoreAsSpelled(decomposed, decomposed, "old")
	a.Set(composed, composed, "new")
	a.Want(composed, decomposed, "new")
	recordstest.Equal(t, "paths", a.Paths(true), []string{decomposed})

	a.StoreAsSpelled(composed, "password", "the other")
	a.Want(decomposed, decomposed, "new")
	a.Want(composed, "password", "the other")
	a.WantCounts(2, 1, 0)
	a.Choose(a.Conflicts()[0].Values[0])
	a.Want(composed+" (2)", "password", "the other")
	a.WantCounts(2, 0, 0)
}

func TestSearchIgnoresAccents(t *testing.T) {
	a := recordstest.NewDevice(t, 1)
	a.Set("Société Générale", "notes", decomposed)
	a.Set("plain", "notes", "cafe")
	recordstest.Equal(t, "without", recordstest.Paths(a.Search("societe")), []string{"Société Générale"})
	recordstest.Equal(t, "with", recordstest.Paths(a.Search("in:hidden "+composed)), []string{"Société Générale", "plain"})
	a.Set("Société Générale", "username", decomposed)
	a.Set("plain", "username", "cafe")
	recordstest.Equal(t, "in a shown field", recordstest.Paths(a.Search(composed)), []string{"Société Générale", "plain"})
}

func TestRemovedNameKeepsItsSpelling(t *testing.T) {
	a := recordstest.NewDevice(t, 1)
	a.Load(transfer.Entry{Path: "r", Fields: map[string]string{decomposed: "good"}})
	good := recordstest.Must(a.History("r"))[0]
	a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "r", Unset: []string{composed}}))
	a.Set("r", composed, "wrong")
	a.Choose(good)
	a.Want("r", decomposed, "good")
}
