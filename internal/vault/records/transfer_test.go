package records

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

type chunkStore map[format.Hash][]byte

func (s chunkStore) seal(d *device, data []byte) File {
	return must(Seal(bytes.NewReader(data), d.random, func(chunk []byte) error {
		s[sha256.Sum256(chunk)] = chunk
		return nil
	}))
}

func (s chunkStore) load(id format.Hash) ([]byte, error) { return s[id], nil }

func sampleEntries(n int) []Entry {
	entries := make([]Entry, n)
	for i := range entries {
		entries[i] = Entry{Path: fmt.Sprintf("web/site-%05d.example", i), Fields: map[string]string{
			"username": fmt.Sprintf("someone%d@example.org", i), "password": fmt.Sprintf("%020d", i),
			"url": fmt.Sprintf("https://site-%05d.example/login", i), "notes": "a short note about this account",
		}}
	}
	return entries
}

func TestImportThenExportIsExact(t *testing.T) {
	a := newDevice(t, 1)
	old := map[string]string{"password": "old", "gone": "x"}
	entries := []Entry{
		{Path: "archived", Fields: map[string]string{"empty": ""}, Created: -5, Modified: 7, Archived: true},
		{
			Path: "full", Fields: map[string]string{"password": " new\r\n\x00"}, Created: 10, Modified: 50,
			Files:   []NamedFile{{"a", chunkStore{}.seal(a, []byte("a"))}, {"empty", chunkStore{}.seal(a, nil)}},
			History: []Past{{20, old}, {30, old}, {25, map[string]string{"password": " new\r\n\x00"}}},
		},
		{Path: "trashed", Fields: map[string]string{}, Created: 1, Modified: 2, Trashed: true},
	}
	a.load(entries...)
	equal(t, "export", a.Export(), entries)
	a.compact()
	equal(t, "export after a checkpoint", a.Export(), entries)
}

func TestExportThenImportKeepsEditedHistory(t *testing.T) {
	a, b := pair(t)
	a.set("site", "password", "from a")
	b.set("site", "password", "from b")
	meet(a, b)
	entries := a.Export()
	equal(t, "versions", len(entries[0].History), 2)
	c := newDevice(t, 3)
	c.load(entries...)
	equal(t, "export", c.Export(), entries)
	_, outcomes := a.load(entries...)
	equal(t, "into the same vault", outcomes, []Outcome{Duplicate})
}

func TestImportNeitherOverwritesNorRepeats(t *testing.T) {
	a, b := pair(t)
	entry := func(password string) Entry {
		return Entry{Path: "site", Fields: map[string]string{"password": password}}
	}
	entries := []Entry{entry("1"), entry("2"), entry("2"), {Path: "line\nbreak", Fields: map[string]string{"a\tb": "1", "a b": "2", "": "3"}}}
	want := []Outcome{Renamed, Renamed, Duplicate, Added}
	review, err := a.ReviewImport(entries)
	planned := review.Outcomes
	equal(t, "plan", []any{planned, err}, []any{want, nil})
	_, outcomes := a.load(entries...)
	equal(t, "outcomes", outcomes, want)
	a.want("site", "username", "me", "password", "first")
	a.want("site (3)", "password", "2")
	a.want("line break", "a b (2)", "1", "a b", "2", "untitled", "3")

	b.load(entries...)
	meet(a, b)
	a.wantCounts(4, 0, 0)

	// IDs are shown, so they must not help to guess a password.
	c, d := newDevice(t, 3), newDevice(t, 3)
	c.load(entry("one"))
	d.load(entry("another"))
	equal(t, "ID", c.List(true)[0].ID, d.List(true)[0].ID)

	a.set("site (2)", "password", "changed since")
	edit, outcomes := a.load(entries...)
	equal(t, "again", []any{edit, outcomes}, []any{"", []Outcome{Duplicate, Duplicate, Duplicate, Duplicate}})
}

func TestFilesRoundTripPadded(t *testing.T) {
	a := newDevice(t, 1)
	for _, size := range []int{0, 1, minPadded, minPadded + 1, format.ChunkSize, format.ChunkSize + 1, 3*format.ChunkSize - 1} {
		store, data := chunkStore{}, must(io.ReadAll(io.LimitReader(a.random, int64(size))))
		a.set("site", "notes", "")
		a.save(a.Attach(a.now, a.random, "site", "f", store.seal(a, data)))
		f := must(a.File("site", "f"))
		var out bytes.Buffer
		if err := f.Open(&out, store.load); err != nil || !bytes.Equal(out.Bytes(), data) {
			t.Fatalf("size %d: got %d bytes, %v", size, out.Len(), err)
		}
		for _, chunk := range store {
			if n := len(chunk) - f.aead().Overhead(); n < minPadded || n&(n-1) != 0 || len(chunk) > format.MaxChunk {
				t.Errorf("size %d: a chunk of %d bytes", size, len(chunk))
			}
			if chunk[0] ^= 1; f.Open(io.Discard, store.load) == nil {
				t.Errorf("size %d: an altered chunk was accepted", size)
			}
			chunk[0] ^= 1
		}
	}
}

func TestFileLimits(t *testing.T) {
	a, _ := pair(t)
	drop := func([]byte) error { return nil }
	if _, err := Seal(rand.NewChaCha8([32]byte{}), a.random, drop); !errors.Is(err, ErrInvalid) {
		t.Fatalf("an endless file: %v", err)
	}
	largest := func() File {
		f := File{Size: MaxFile, Chunks: make([]format.Hash, MaxFile/format.ChunkSize)}
		for i := range f.Chunks {
			must(a.random.Read(f.Chunks[i][:]))
		}
		return f
	}
	entry := Entry{Path: "files"}
	for i := range MaxChunks / len(largest().Chunks) {
		entry.Files = append(entry.Files, NamedFile{fmt.Sprint(i), largest()})
	}
	a.load(entry)
	if _, err := a.Attach(a.now, a.random, "site", "one more", largest()); !errors.Is(err, ErrInvalid) {
		t.Fatalf("a full vault: %v", err)
	}
	for _, f := range entry.Files {
		a.save(a.Detach(a.now, a.random, "files", f.Name))
	}
	_, chunks := a.Snapshot()
	equal(t, "chunks kept for history", len(chunks), len(entry.Files)*len(largest().Chunks))
}

func TestExportKeepsBothAttachmentsOfAConflict(t *testing.T) {
	a, b := pair(t)
	store := chunkStore{}
	a.save(a.Attach(a.now, a.random, "site", "scan (2)", store.seal(a, []byte("another"))))
	a.save(a.Attach(a.now, a.random, "site", "scan", store.seal(a, []byte("hidden"))))
	b.now += 60_000
	for range 2 {
		b.save(b.Attach(b.now, b.random, "site", "scan", store.seal(b, []byte("shown"))))
	}
	meet(a, b)
	got := map[string]string{}
	for _, f := range a.Export()[0].Files {
		var data bytes.Buffer
		equal(t, "error", f.Open(&data, store.load), nil)
		got[f.Name] = data.String()
	}
	equal(t, "files", got, map[string]string{"scan": "shown", "scan (2)": "another", "scan (3)": "hidden"})
}

func TestUnrelatedImportsOfOneNameStayApart(t *testing.T) {
	a, b := newDevice(t, 1), newDevice(t, 2)
	a.load(Entry{Path: "wifi", Fields: map[string]string{"password": "home's", "notes": "in the hall"}})
	b.load(Entry{Path: "wifi", Fields: map[string]string{"password": "office's"}})
	a.move("wifi", "home")
	b.move("wifi", "office")
	meet(a, b)
	a.want("home", "password", "home's", "notes", "in the hall")
	a.want("office", "password", "office's")
}

func TestOneTrashImportedOnTwoDevicesIsListedOnce(t *testing.T) {
	a, b := newDevice(t, 1), newDevice(t, 2)
	for _, d := range []*device{a, b} {
		d.load(Entry{Path: "old", Fields: map[string]string{"password": "x"}, Trashed: true, Created: 1000})
	}
	meet(a, b)
	equal(t, "paths", a.Paths(true), []string{"old"})
}

func TestEitherOfTwoEqualAttachmentsCanBeRead(t *testing.T) {
	a, b := pair(t)
	stores, contents := []chunkStore{{}, {}}, bytes.Repeat([]byte("scan"), format.ChunkSize/2+1)
	for i, d := range []*device{a, b} {
		d.save(d.Attach(d.now, d.random, "site", "scan", stores[i].seal(d, contents)))
	}
	meet(a, b)
	for _, only := range stores {
		for _, f := range []File{must(a.File("site", "scan")), a.Export()[0].Files[0].File} {
			var read bytes.Buffer
			equal(t, "error", f.Open(&read, only.load), nil)
			equal(t, "whole", bytes.Equal(read.Bytes(), contents), true)
		}
	}
}
