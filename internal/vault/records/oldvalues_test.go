package records_test

import (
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

func TestASnapshotKeepsEveryOldValue(t *testing.T) {
	for name, fill := range map[string]func(*recordstest.Device){
		"many of one field": func(a *recordstest.Device) {
			for i := range 500 {
				a.Set("site", "password", fmt.Sprint(i))
			}
		},
		"large ones": func(a *recordstest.Device) {
			for i := range 40 {
				a.Set("site", fmt.Sprint("notes", i%8), strings.Repeat(fmt.Sprint(i%10), records.MaxValue))
			}
		},
		"of a field that was removed": func(a *recordstest.Device) {
			for i := range 30 {
				a.Set("site", "pin", fmt.Sprint(i))
				a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "site", Unset: []string{"pin"}}))
			}
		},
		"paths and deletes": func(a *recordstest.Device) {
			for range 20 {
				a.Save(edit.Move(a.State, a.Now, a.Random, "site", "moved"))
				a.Save(edit.Move(a.State, a.Now, a.Random, "moved", "site"))
				a.Remove("site")
				a.Restore("site")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := recordstest.Pair(t)
			fill(a)
			before := recordstest.IDsOf(recordstest.Must(a.History("site")))
			a.Compact()
			recordstest.Equal(t, "the history", recordstest.IDsOf(recordstest.Must(a.History("site"))), before)
		})
	}
}

func TestASnapshotKeepsEveryOldAttachment(t *testing.T) {
	a, _ := recordstest.Pair(t)
	store, imported := recordstest.ChunkStore{}, transfer.Entry{Path: "imported"}
	for i := range 700 {
		a.Save(edit.Attach(a.State, a.Now, a.Random, "site", fmt.Sprint("scan", i%100), store.Seal(a, fmt.Append(nil, i))))
	}
	for i := range 3 * records.FormerDepth {
		imported.History = append(imported.History, transfer.Past{Time: int64(i + 1), Fields: map[string]string{"password": fmt.Sprint(i)}})
	}
	a.Load(imported)
	a.Compact()
	_, chunks := a.Snapshot()
	recordstest.Equal(t, "chunks", len(chunks), 700)
	recordstest.Equal(t, "imported history", transfer.Export(a.State)[0].History, imported.History)
}

func TestASnapshotKeepsEveryValueThatWasReplacedWhileHeld(t *testing.T) {
	laptop, phone := recordstest.Pair(t)
	seq := phone.Seq
	for i := range 3 * records.FormerDepth {
		phone.Set("site", "password", fmt.Sprint("held ", i))
	}
	recordstest.Meet(laptop, phone)
	laptop.Set("site", "password", "latest")
	before := recordstest.IDsOf(recordstest.Must(laptop.History("site")))
	laptop.Hold(phone, seq)
	base := recordstest.Checkpoint(t, laptop.Batches)
	base.Lifted = recordstest.Everything
	recordstest.Equal(t, "the history once they apply", recordstest.IDsOf(recordstest.Must(recordstest.Load(t, nil, base).History("site"))), before)
}

func TestPurgedRecordsDoNotGrowASnapshot(t *testing.T) {
	a, _ := recordstest.Pair(t)
	a.Agreed = recordstest.Everything
	var sizes []int
	for range 2 {
		for range 200 {
			a.Set("scratch", "notes", "x")
			a.Set("scratch", "notes", "y")
			a.Purge("scratch")
		}
		snapshot, _ := a.Snapshot()
		sizes = append(sizes, len(snapshot))
	}
	recordstest.Equal(t, "size", sizes[1], sizes[0])
}

func TestALongHistoryIsNotSentAgainAndGoesWithOnePurge(t *testing.T) {
	a, _ := recordstest.Pair(t)
	for i := range codec.MaxParents + 500 {
		a.Set("site", "password", fmt.Sprint("old ", i))
	}
	before, _ := a.Pieces()
	a.Set("site", "password", "one more")
	after, _ := a.Pieces()
	fresh := 0
	for _, piece := range after {
		if !slices.ContainsFunc(before, func(old []byte) bool { return slices.Equal(old, piece) }) {
			fresh += len(piece)
		}
	}
	if fresh > 2*records.PieceSize {
		t.Errorf("one edit changed %d bytes of pieces", fresh)
	}
	a.Compact()
	a.Purge("site")
	recordstest.Equal(t, "keeps an old value", a.Keeps("old "), false)
}

// BenchmarkOldValues reports what a history costs: a snapshot's size, and the bytes that its last thousand edits changed.
// One edit in two is of one record, and the rest are spread over 300.
func BenchmarkOldValues(b *testing.B) {
	for _, edits := range []int{1000, 10_000, 100_000} {
		b.Run(fmt.Sprint(edits), func(b *testing.B) {
			a := recordstest.NewDevice(b, 1)
			for i := range 300 {
				a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: fmt.Sprint("site", i), Set: map[string]string{"username": "me@example.com", "password": "first"}}))
			}
			sent := map[string]bool{}
			for i := range edits {
				if i == edits-1000 {
					pieces, _ := a.Pieces()
					for _, piece := range pieces {
						sent[string(piece)] = true
					}
				}
				a.Set(fmt.Sprint("site", i%2*(i/2%300)), "password", fmt.Sprintf("%020d", i))
			}
			pieces, _ := a.Pieces()
			snapshot := slices.Concat(pieces...)
			for b.Loop() {
				recordstest.Load(b, nil, records.Base{Snapshot: snapshot})
			}
			b.ReportMetric(float64(len(snapshot))/1000, "kB")
			b.ReportMetric(float64(len(slices.Concat(slices.DeleteFunc(pieces, func(p []byte) bool { return sent[string(p)] })...)))/1000, "new-kB")
		})
	}
}

func TestPurgingAHistoryLeavesTheRecordAsItIs(t *testing.T) {
	a, _ := recordstest.Pair(t)
	store := recordstest.ChunkStore{}
	for _, text := range []string{"an old scan", "the present scan"} {
		a.Save(edit.Attach(a.State, a.Now, a.Random, "site", "scan", store.Seal(a, []byte(text))))
	}
	a.Set("site", "pin", "1234")
	a.Save(edit.Put(a.State, a.Now, a.Random, edit.Change{Path: "site", Set: map[string]string{"password": "second"}, Unset: []string{"pin"}}))
	a.Save(edit.Archive(a.State, a.Now, a.Random, "site", true))
	before := recordstest.Must(a.Get("site"))
	a.Save(edit.PurgeHistory(a.State, a.Now, a.Random, before.Version, before.Version))
	for range 2 {
		after := recordstest.Must(a.Get("site"))
		after.Version = before.Version
		recordstest.Equal(t, "the record", after, before)
		recordstest.Equal(t, "keeps an old value", a.Keeps("first") || a.Keeps("pin"), false)
		recordstest.Equal(t, "chunks", a.Attachments(), recordstest.Must(a.File("site", "scan")).Chunks)
		a.Compact()
	}
	a.Set("site", "password", "third")
	a.Compact()
	recordstest.Equal(t, "keeps what is replaced later", a.Keeps("second"), true)
}

func TestThePurgeOfAHistoryIsRefusedBesideAConflict(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Set("site", "password", "first")
	b.Set("site", "password", "meanwhile")
	recordstest.Meet(a, b)
	a.WantCounts(1, 1, 0)
	recordstest.Equal(t, "values", slices.Sorted(slices.Values(recordstest.Texts(a.Conflicts()[0].Values))), []string{"first", "meanwhile"})
	recordstest.Equal(t, "refused beside a conflict", errors.Is(recordstest.Second(edit.PurgeHistory(a.State, a.Now, a.Random, recordstest.Must(a.Get("site")).Version)), records.ErrInvalid), true)
}

func TestThePurgeOfAHistoryDoesNotOutrankANewerPassword(t *testing.T) {
	a, b := recordstest.Pair(t)
	for range 5 {
		a.Set("elsewhere", "password", "runs the clock up")
		a.Set("elsewhere", "password", "and on")
	}
	b.Set("site", "password", "meanwhile")
	a.Save(edit.PurgeHistory(a.State, a.Now, a.Random, recordstest.Must(a.Get("site")).Version))
	recordstest.Meet(a, b)
	a.Want("site", "username", "me", "password", "meanwhile")
	a.WantCounts(2, 0, 0)
}

func TestOldValuesThatASnapshotLeftOutComeBackOnce(t *testing.T) {
	a, _ := recordstest.Pair(t)
	a.Set("site", "password", "in force")
	a.Set("site", "password", "rejected")
	bringBack := func(snapshot []byte, later []records.Batch) (*records.State, records.Draft, []transfer.Unpurged) {
		s := recordstest.Load(t, later, records.Base{Snapshot: snapshot})
		v := transfer.SearchPurged(s)
		for _, b := range slices.Concat(a.Batches, later) {
			v.AddEdit(b)
		}
		draft, done, err := v.Unpurge(a.Now, a.Random, transfer.Unpurging{Holds: recordstest.StoresAll})
		recordstest.Equal(t, "error", err, nil)
		return s, draft, done
	}
	whole, _ := a.Snapshot()
	_, _, done := bringBack(whole, nil)
	recordstest.Equal(t, "records beside a whole snapshot", len(done), 0)

	pieces, _ := a.PiecesWithoutOldValues()
	s, draft, done := bringBack(slices.Concat(pieces...), nil)
	recordstest.Equal(t, "records", done, []transfer.Unpurged{{Path: "site", To: "site (last seen)", Unsure: true}})
	n := len(a.Batches)
	a.State = s
	a.Save(draft, nil)
	a.Want("site", "username", "me", "password", "rejected")
	recordstest.Equal(t, "history", recordstest.Texts(recordstest.Must(a.History("site (last seen)"))), []string{"site (last seen)", "in force", "first", "me", "site"})
	a.Set("site", "username", "another")
	_, _, done = bringBack(slices.Concat(pieces...), a.Batches[n:])
	recordstest.Equal(t, "records the second time", len(done), 0)
}
