package transfer_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestImportThenExportIsExact(t *testing.T) {
	a := recordstest.NewDevice(t, 1)
	old := map[string]string{"password": "old", "gone": "x"}
	entries := []transfer.Entry{
		{Path: "archived", Fields: map[string]string{"empty": ""}, Created: -5, Modified: 7, Archived: true},
		{
			Path: "full", Fields: map[string]string{"password": " new\r\n\x00"}, Created: 10, Modified: 50,
			Files:   []transfer.NamedFile{{"a", recordstest.ChunkStore{}.Seal(a, []byte("a"))}, {"empty", recordstest.ChunkStore{}.Seal(a, nil)}},
			History: []transfer.Past{{20, old}, {30, old}, {25, map[string]string{"password": " new\r\n\x00"}}},
		},
		{Path: "trashed", Fields: map[string]string{}, Created: 1, Modified: 2, Trashed: true},
	}
	a.Load(entries...)
	recordstest.Equal(t, "export", transfer.Export(a.State), entries)
	a.Compact()
	recordstest.Equal(t, "export after a checkpoint", transfer.Export(a.State), entries)
}

func TestExportThenImportKeepsEditedHistory(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Set("site", "password", "from a")
	b.Set("site", "password", "from b")
	recordstest.Meet(a, b)
	entries := transfer.Export(a.State)
	recordstest.Equal(t, "versions", len(entries[0].History), 2)
	c := recordstest.NewDevice(t, 3)
	c.Load(entries...)
	recordstest.Equal(t, "export", transfer.Export(c.State), entries)
	_, outcomes := a.Load(entries...)
	recordstest.Equal(t, "into the same vault", outcomes, []transfer.Outcome{transfer.Duplicate})
}

func TestImportNeitherOverwritesNorRepeats(t *testing.T) {
	a, b := recordstest.Pair(t)
	entry := func(password string) transfer.Entry {
		return transfer.Entry{Path: "site", Fields: map[string]string{"password": password}}
	}
	entries := []transfer.Entry{entry("1"), entry("2"), entry("2"), {Path: "line\nbreak", Fields: map[string]string{"a\tb": "1", "a b": "2", "": "3"}}}
	want := []transfer.Outcome{transfer.Renamed, transfer.Renamed, transfer.Duplicate, transfer.Added}
	review, err := transfer.ReviewImport(a.State, entries)
	planned := review.Outcomes
	recordstest.Equal(t, "plan", []any{planned, err}, []any{want, nil})
	_, outcomes := a.Load(entries...)
	recordstest.Equal(t, "outcomes", outcomes, want)
	a.Want("site", "username", "me", "password", "first")
	a.Want("site (3)", "password", "2")
	a.Want("line break", "a b (2)", "1", "a b", "2", "untitled", "3")

	b.Load(entries...)
	recordstest.Meet(a, b)
	a.WantCounts(4, 0, 0)

	// IDs are shown, so they must not help to guess a password.
	c, d := recordstest.NewDevice(t, 3), recordstest.NewDevice(t, 3)
	c.Load(entry("one"))
	d.Load(entry("another"))
	recordstest.Equal(t, "ID", c.List(true)[0].ID, d.List(true)[0].ID)

	a.Set("site (2)", "password", "changed since")
	edit, outcomes := a.Load(entries...)
	recordstest.Equal(t, "again", []any{edit, outcomes}, []any{"", []transfer.Outcome{transfer.Duplicate, transfer.Duplicate, transfer.Duplicate, transfer.Duplicate}})
}

func TestFileLimits(t *testing.T) {
	a, _ := recordstest.Pair(t)
	drop := func([]byte) error { return nil }
	if _, err := codec.Seal(rand.NewChaCha8([32]byte{}), a.Random, drop); !errors.Is(err, records.ErrInvalid) {
		t.Fatalf("an endless file: %v", err)
	}
	largest := func() records.File {
		f := records.File{Size: records.MaxFile, Chunks: make([]format.Hash, records.MaxFile/format.ChunkSize)}
		for i := range f.Chunks {
			recordstest.Must(a.Random.Read(f.Chunks[i][:]))
		}
		return f
	}
	entry := transfer.Entry{Path: "files"}
	for i := range records.MaxChunks / len(largest().Chunks) {
		entry.Files = append(entry.Files, transfer.NamedFile{fmt.Sprint(i), largest()})
	}
	a.Load(entry)
	if _, err := edit.Attach(a.State, a.Now, a.Random, "site", "one more", largest()); !errors.Is(err, records.ErrInvalid) {
		t.Fatalf("a full vault: %v", err)
	}
	for _, f := range entry.Files {
		a.Save(edit.Detach(a.State, a.Now, a.Random, "files", f.Name))
	}
	_, chunks := a.Snapshot()
	recordstest.Equal(t, "chunks kept for history", len(chunks), len(entry.Files)*len(largest().Chunks))
}

func TestExportKeepsBothAttachmentsOfAConflict(t *testing.T) {
	a, b := recordstest.Pair(t)
	store := recordstest.ChunkStore{}
	a.Save(edit.Attach(a.State, a.Now, a.Random, "site", "scan (2)", store.Seal(a, []byte("another"))))
	a.Save(edit.Attach(a.State, a.Now, a.Random, "site", "scan", store.Seal(a, []byte("hidden"))))
	b.Now += 60_000
	for range 2 {
		b.Save(edit.Attach(b.State, b.Now, b.Random, "site", "scan", store.Seal(b, []byte("shown"))))
	}
	recordstest.Meet(a, b)
	got := map[string]string{}
	for _, f := range transfer.Export(a.State)[0].Files {
		var data bytes.Buffer
		recordstest.Equal(t, "error", f.Open(&data, store.Load), nil)
		got[f.Name] = data.String()
	}
	recordstest.Equal(t, "files", got, map[string]string{"scan": "shown", "scan (2)": "another", "scan (3)": "hidden"})
}

func TestUnrelatedImportsOfOneNameStayApart(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	a.Load(transfer.Entry{Path: "wifi", Fields: map[string]string{"password": "home's", "notes": "in the hall"}})
	b.Load(transfer.Entry{Path: "wifi", Fields: map[string]string{"password": "office's"}})
	a.Move("wifi", "home")
	b.Move("wifi", "office")
	recordstest.Meet(a, b)
	a.Want("home", "password", "home's", "notes", "in the hall")
	a.Want("office", "password", "office's")
}

func TestOneTrashImportedOnTwoDevicesIsListedOnce(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	for _, d := range []*recordstest.Device{a, b} {
		d.Load(transfer.Entry{Path: "old", Fields: map[string]string{"password": "x"}, Trashed: true, Created: 1000})
	}
	recordstest.Meet(a, b)
	recordstest.Equal(t, "paths", a.Paths(true), []string{"old"})
}

func TestEitherOfTwoEqualAttachmentsCanBeRead(t *testing.T) {
	a, b := recordstest.Pair(t)
	stores, contents := []recordstest.ChunkStore{{}, {}}, bytes.Repeat([]byte("scan"), format.ChunkSize/2+1)
	for i, d := range []*recordstest.Device{a, b} {
		d.Save(edit.Attach(d.State, d.Now, d.Random, "site", "scan", stores[i].Seal(d, contents)))
	}
	recordstest.Meet(a, b)
	for _, only := range stores {
		for _, f := range []records.File{recordstest.Must(a.File("site", "scan")), transfer.Export(a.State)[0].Files[0].File} {
			var read bytes.Buffer
			recordstest.Equal(t, "error", f.Open(&read, only.Load), nil)
			recordstest.Equal(t, "whole", bytes.Equal(read.Bytes(), contents), true)
		}
	}
}

func TestAnExportNamesAnOldAttachmentThatOnlyAReserveHas(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.AttachText("site", "codes", "old")
	a.AttachText("site", "codes", "new")
	a.Remove("site")
	recordstest.Meet(a, b)
	a.SetStore(recordstest.StoresAll)
	a.Restore("site")
	b.Purge("site")
	recordstest.Meet(a, b)
	recordstest.Equal(t, "left out", transfer.EarlierFiles(a.State), []transfer.EarlierFile{{Path: "site", Name: "codes"}})
}
