package replica_test

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/records"
)

// Each test here tries a case below a limit, which must pass, and then the same case past it.

func (d *device) importAll(entries []records.Entry) {
	d.vault.Helper()
	d.edit(func(s *records.State) (records.Draft, error) {
		draft, _, err := s.Import(d.vault.wall, rand.Reader, entries)
		return draft, err
	})
}

func TestAPeerShowsAllOfAFolderMoveOrNone(t *testing.T) {
	t.Parallel()
	moving := func(count int) error {
		v, d := newVault(t, 2)
		laptop, phone := d[0], d[1]
		entries := make([]records.Entry, count)
		for i := range entries {
			entries[i] = records.Entry{Path: fmt.Sprint("old/", strings.Repeat("n", 200), i), Fields: map[string]string{"password": "p"}}
		}
		laptop.importAll(entries)
		meet(d...)
		laptop.edit(func(s *records.State) (records.Draft, error) { return s.MoveFolder(v.wall, rand.Reader, "old", "new") })
		var wrong error
		moved := 0
		laptop.Paginate(nil, laptop.RevisionsFor(laptop.peer(phone)), -1, func(page *format.Letter, _ bool) {
			laptop.send(phone, page)
			state, err := phone.Records()
			v.ok(err)
			if moved = strings.Count(strings.Join(state.Paths(false), " "), "new/"); moved != 0 && moved != count {
				wrong = fmt.Errorf("the phone shows %d of %d records in the new folder", moved, count)
			}
		})
		if moved != count {
			t.Fatalf("in the end %d of %d records have moved", moved, count)
		}
		return wrong
	}
	if err := moving(100); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "W-a-peer-shows-part-of-a-large-edit", moving(3000))
}

func TestAPurgeIsErasedAfterTwoLargeImportsHaveMerged(t *testing.T) {
	t.Parallel()
	withFiles := func(each int) error {
		v, all := newVault(t, 2)
		all[0].put("secret")
		meet(all...)
		var chunks [2][]format.Hash
		for n, d := range all {
			entries := make([]records.Entry, each/10)
			for i := range entries {
				entries[i].Path = fmt.Sprint(d.Self().Name, "/", i)
				for j := range 10 {
					data := []byte(fmt.Sprint(entries[i].Path, "/", j))
					file := records.File{Digest: sha256.Sum256(data), Size: 1, Chunks: []format.Hash{d.PutChunk(data)}}
					chunks[n] = append(chunks[n], file.Chunks...)
					entries[i].Files = append(entries[i].Files, records.NamedFile{Name: fmt.Sprint(j), File: file})
				}
			}
			d.importAll(entries)
		}
		meet(all...)
		for i, d := range all {
			for _, h := range chunks[1-i] {
				d.TakeChunk(h, all[1-i].ChunkData(h))
			}
			if d.commit(); d.Missing() > 0 {
				t.Fatalf("%s lacks %d items", d.Self().Name, d.Missing())
			}
		}
		all[0].edit(func(s *records.State) (records.Draft, error) { return s.Purge(v.wall, rand.Reader, "secret") })
		meet(all...)
		before := all[0].Status().Head
		if all[0].WriteCheckpoint(); all[0].Status().Head == before {
			return errors.New("no checkpoint follows the purge, so nothing is erased")
		}
		return nil
	}
	if err := withFiles(20); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "S3-merged-attachments-end-all-erasing", withFiles(format.MaxChunksPerCheckpoint/2+20))
}

func TestAFinalPurgeLeavesNoBytesInAPeersSnapshot(t *testing.T) {
	t.Parallel()
	afterDaysApart := func(days int) error {
		v, all := newVault(t, 3)
		purge := func(d *device, path string) {
			d.edit(func(s *records.State) (records.Draft, error) { return s.Purge(v.wall, rand.Reader, path) })
		}
		meetDaily := func(days int, some ...*device) {
			for range days {
				v.wall += (25 * time.Hour).Milliseconds()
				for _, d := range some {
					meet(some...)
					d.WriteCheckpoint()
					d.commit()
				}
				meet(some...)
			}
		}
		laptop := all[0]
		laptop.edit(func(s *records.State) (records.Draft, error) {
			return s.Put(v.wall, rand.Reader, records.Change{Path: "secret", Set: map[string]string{"password": "must be gone"}})
		})
		meet(all...)
		purge(laptop, "secret")
		v.ok(laptop.EmptyAttic())
		laptop.commit()
		all[1].put("scrap")
		purge(all[1], "scrap")
		meetDaily(days, all[1:]...)
		meetDaily(3, all...)
		if laptop.StoresFinalHistory() {
			t.Fatal("the laptop has not erased")
		}
		if bytes.Contains(laptop.Plaintexts(v.paper, laptop.attic), []byte("must be gone")) {
			return errors.New("the paper key opens the purged password on the laptop")
		}
		return nil
	}
	if err := afterDaysApart(1); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "L5-final-bytes-reach-the-attic", afterDaysApart(9))
}
