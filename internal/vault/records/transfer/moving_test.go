package transfer_test

import (
	"bytes"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestWhatAFollowerBringsReplacesOnlyWhatItSaw(t *testing.T) {
	thief, a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2), recordstest.NewDevice(t, 3)
	for _, path := range []string{"bank", "mail", "gone", "shop", "junk"} {
		a.Set(path, "password", "first")
	}
	b.SetAsTwin("bank", map[string]string{"username": "ann"})
	recordstest.Meet(thief, a, b)
	next := recordstest.Moved(t, 20, recordstest.Former(a.State))
	recordstest.Equal(t, "the writer of a moved value", slices.DeleteFunc(recordstest.Must(next.History("bank")), func(v records.Value) bool { return v.Value != "ann" })[0].Earlier, "d3")
	next.Purge("gone")
	next.Set("mail", "password", "new vault's")
	next.Compact()
	b.Set("bank", "password", "second")
	b.Set("bank", "password", "third")
	b.Set("mail", "password", "follower's")
	b.Remove("junk")
	thief.Set("shop", "password", "thief's")
	recordstest.Meet(thief, b)
	from := recordstest.Former(b.State)
	from.Self = b.ID
	recordstest.Equal(t, "values brought", next.Bring(from), 5)
	held := next.Held()
	recordstest.Equal(t, "the last", []any{held[4].Value, held[4].Earlier, held[4].Writer}, []any{"thief's", "d1", thief.ID})
	recordstest.Equal(t, "the first", []any{held[0].Value, held[0].Earlier, held[0].Writer}, []any{"third", "", next.ID})
	next.Discard(held[4])
	next.AcceptAllHeld()
	recordstest.Equal(t, "brought by the next device", next.Bring(from), 0)
	recordstest.Equal(t, "paths", next.Paths(false), []string{"bank", "mail", "shop"})
	recordstest.Equal(t, "values", recordstest.StandingValues(next.State), []string{"ann", "first", "follower's", "new vault's", "third"})
	next.WantCounts(3, 1, 0)
}

func TestAnAttachmentThatTheMoverLacksComesWithAFollower(t *testing.T) {
	a := recordstest.NewDevice(t, 2)
	seal := func(text string) records.File {
		return recordstest.Must(codec.Seal(bytes.NewReader([]byte(text)), a.Random, func([]byte) error { return nil }))
	}
	late := seal("late")
	a.Load(transfer.Entry{Path: "bank", Fields: map[string]string{"password": "x"}, Files: []transfer.NamedFile{{Name: "card", File: seal("old")}, {Name: "scan", File: late}}})
	a.Save(edit.Attach(a.State, a.Now, a.Random, "bank", "card", late))
	lacking := recordstest.Former(a.State)
	lacking.Holds = func(h format.Hash) bool { return h != late.Chunks[0] }
	recordstest.Equal(t, "named", len(lacking.Unmovable()), 2)
	next := recordstest.Moved(t, 20, lacking)
	recordstest.Equal(t, "attachments shown", len(recordstest.Must(next.Get("bank")).Files), 0)
	recordstest.Equal(t, "earlier ones", len(transfer.EarlierFiles(next.State)), 1)
	recordstest.Equal(t, "brought", next.Bring(recordstest.Former(a.State)), 2)
	next.AcceptAllHeld()
	recordstest.Equal(t, "attachments", recordstest.Must(next.Get("bank")).Files, recordstest.Must(a.Get("bank")).Files)
}

func TestTheWordOfAMoveIsAnOrdinaryEdit(t *testing.T) {
	thief, a := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	isMoved := func() bool { _, _, is := a.MovedTo(); return is }
	thief.Save(transfer.Leave(thief.State, thief.Now, thief.Random, format.Hash{7}))
	recordstest.Meet(thief, a)
	a.Compact()
	recordstest.Equal(t, "moved, and what is listed", []any{isMoved(), len(transfer.Export(a.State))}, []any{true, 0})
	a.Save(transfer.Stay(a.State, a.Now, a.Random))
	recordstest.Equal(t, "moved after it was taken back", isMoved(), false)
	thief.Save(transfer.Leave(thief.State, thief.Now, thief.Random, format.Hash{8}))
	recordstest.Meet(thief, a)
	a.Hold(thief, 1)
	recordstest.Equal(t, "moved by a removed device", isMoved(), false)
	a.WantCounts(0, 0, 0)
}
