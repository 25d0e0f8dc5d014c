package records

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestASnapshotKeepsEveryOldValue(t *testing.T) {
	for name, fill := range map[string]func(*device){
		"many of one field": func(a *device) {
			for i := range 500 {
				a.set("site", "password", fmt.Sprint(i))
			}
		},
		"large ones": func(a *device) {
			for i := range 40 {
				a.set("site", fmt.Sprint("notes", i%8), strings.Repeat(fmt.Sprint(i%10), MaxValue))
			}
		},
		"of a field that was removed": func(a *device) {
			for i := range 30 {
				a.set("site", "pin", fmt.Sprint(i))
				a.save(a.Put(a.now, a.random, Change{Path: "site", Unset: []string{"pin"}}))
			}
		},
		"paths and deletes": func(a *device) {
			for range 20 {
				a.save(a.Move(a.now, a.random, "site", "moved"))
				a.save(a.Move(a.now, a.random, "moved", "site"))
				a.remove("site")
				a.restore("site")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := pair(t)
			fill(a)
			before := idsOf(must(a.History("site")))
			a.compact()
			equal(t, "the history", idsOf(must(a.History("site"))), before)
		})
	}
}

func TestASnapshotKeepsEveryOldAttachment(t *testing.T) {
	a, _ := pair(t)
	store, imported := chunkStore{}, Entry{Path: "imported"}
	for i := range 700 {
		a.save(a.Attach(a.now, a.random, "site", fmt.Sprint("scan", i%100), store.seal(a, fmt.Append(nil, i))))
	}
	for i := range 3 * FormerDepth {
		imported.History = append(imported.History, Past{int64(i + 1), map[string]string{"password": fmt.Sprint(i)}})
	}
	a.load(imported)
	a.compact()
	_, chunks := a.Snapshot()
	equal(t, "chunks", len(chunks), 700)
	equal(t, "imported history", a.Export()[0].History, imported.History)
}

func TestASnapshotKeepsEveryValueThatWasReplacedWhileHeld(t *testing.T) {
	laptop, phone := pair(t)
	seq := phone.seq
	for i := range 3 * FormerDepth {
		phone.set("site", "password", fmt.Sprint("held ", i))
	}
	meet(laptop, phone)
	laptop.set("site", "password", "latest")
	before := idsOf(must(laptop.History("site")))
	laptop.hold(phone, seq)
	base := checkpoint(t, laptop.batches)
	base.Lifted = everything
	equal(t, "the history once they apply", idsOf(must(load(t, nil, base).History("site"))), before)
}

func TestPurgedRecordsDoNotGrowASnapshot(t *testing.T) {
	a, _ := pair(t)
	var sizes []int
	for range 2 {
		for range 200 {
			a.set("scratch", "notes", "x")
			a.set("scratch", "notes", "y")
			a.purge("scratch")
		}
		snapshot, _ := a.Snapshot()
		sizes = append(sizes, len(snapshot))
	}
	equal(t, "size", sizes[1], sizes[0])
}

func TestALongHistoryIsNotSentAgainAndGoesWithOnePurge(t *testing.T) {
	a, _ := pair(t)
	for i := range maxParents + 500 {
		a.set("site", "password", fmt.Sprint("old ", i))
	}
	before, _ := a.Pieces()
	a.set("site", "password", "one more")
	after, _ := a.Pieces()
	fresh := 0
	for _, piece := range after {
		if !slices.ContainsFunc(before, func(old []byte) bool { return slices.Equal(old, piece) }) {
			fresh += len(piece)
		}
	}
	if fresh > 2*PieceSize {
		t.Errorf("one edit changed %d bytes of pieces", fresh)
	}
	a.compact()
	a.purge("site")
	equal(t, "keeps an old value", a.keeps("old "), false)
}

// BenchmarkOldValues reports what a history costs: a snapshot's size, and the bytes that its last thousand edits changed.
// One edit in two is of one record, and the rest are spread over 300.
func BenchmarkOldValues(b *testing.B) {
	for _, edits := range []int{1000, 10_000, 100_000} {
		b.Run(fmt.Sprint(edits), func(b *testing.B) {
			a := newDevice(b, 1)
			for i := range 300 {
				a.save(a.Put(a.now, a.random, Change{Path: fmt.Sprint("site", i), Set: map[string]string{"username": "me@example.com", "password": "first"}}))
			}
			sent := map[string]bool{}
			for i := range edits {
				if i == edits-1000 {
					pieces, _ := a.Pieces()
					for _, piece := range pieces {
						sent[string(piece)] = true
					}
				}
				a.set(fmt.Sprint("site", i%2*(i/2%300)), "password", fmt.Sprintf("%020d", i))
			}
			pieces, _ := a.Pieces()
			snapshot := slices.Concat(pieces...)
			for b.Loop() {
				load(b, nil, Base{Snapshot: snapshot})
			}
			b.ReportMetric(float64(len(snapshot))/1000, "kB")
			b.ReportMetric(float64(len(slices.Concat(slices.DeleteFunc(pieces, func(p []byte) bool { return sent[string(p)] })...)))/1000, "new-kB")
		})
	}
}

func TestPurgingAHistoryLeavesTheRecordAsItIs(t *testing.T) {
	a, _ := pair(t)
	store := chunkStore{}
	for _, text := range []string{"an old scan", "the present scan"} {
		a.save(a.Attach(a.now, a.random, "site", "scan", store.seal(a, []byte(text))))
	}
	a.set("site", "pin", "1234")
	a.save(a.Put(a.now, a.random, Change{Path: "site", Set: map[string]string{"password": "second"}, Unset: []string{"pin"}}))
	a.save(a.Archive(a.now, a.random, "site", true))
	before := must(a.Get("site"))
	a.save(a.PurgeHistory(a.now, a.random, before.Version, before.Version))
	for range 2 {
		after := must(a.Get("site"))
		after.Version = before.Version
		equal(t, "the record", after, before)
		equal(t, "keeps an old value", a.keeps("first") || a.keeps("pin"), false)
		equal(t, "chunks", a.Attachments(), must(a.File("site", "scan")).Chunks)
		a.compact()
	}
	a.set("site", "password", "third")
	a.compact()
	equal(t, "keeps what is replaced later", a.keeps("second"), true)
}

func TestAnEditThatCrossesThePurgeOfAHistoryIsInConflict(t *testing.T) {
	a, b := pair(t)
	a.save(a.PurgeHistory(a.now, a.random, must(a.Get("site")).Version))
	b.set("site", "password", "meanwhile")
	meet(a, b)
	a.wantCounts(1, 1, 0)
	equal(t, "values", slices.Sorted(slices.Values(texts(a.Conflicts()[0].Values))), []string{"first", "meanwhile"})
	equal(t, "refused beside a conflict", errors.Is(second(a.PurgeHistory(a.now, a.random, must(a.Get("site")).Version)), ErrInvalid), true)
}

func TestThePurgeOfAHistoryDoesNotOutrankANewerPassword(t *testing.T) {
	a, b := pair(t)
	for range 5 {
		a.set("elsewhere", "password", "runs the clock up")
		a.set("elsewhere", "password", "and on")
	}
	b.set("site", "password", "meanwhile")
	a.save(a.PurgeHistory(a.now, a.random, must(a.Get("site")).Version))
	meet(a, b)
	equal(t, "values, the shown one first", texts(a.Conflicts()[0].Values), []string{"meanwhile", "first"})
}
