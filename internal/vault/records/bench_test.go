package records_test

import (
	"fmt"
	"runtime"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func sizes(b *testing.B, run func(b *testing.B, d *recordstest.Device, entries []transfer.Entry)) {
	for _, n := range []int{3000, 30000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			d, entries := recordstest.NewDevice(b, 1), recordstest.SampleEntries(n)
			d.Load(entries...)
			b.ReportAllocs()
			run(b, d, entries)
		})
	}
}

func heapInUse() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// benchLoad also reports the bytes that a state is loaded from, and the heap it adds.
func benchLoad(b *testing.B, batches []records.Batch, bases ...records.Base) {
	for b.Loop() {
		recordstest.Load(b, batches, bases...)
	}
	before := heapInUse()
	s := recordstest.Load(b, batches, bases...)
	heap, stored := heapInUse()-before, 0
	for _, batch := range batches {
		stored += len(batch.Body)
	}
	for _, base := range bases {
		stored += len(base.Snapshot)
	}
	b.ReportMetric(heap/float64(s.RecordIDs()), "heap-B/record")
	b.ReportMetric(float64(stored)/float64(s.RecordIDs()), "stored-B/record")
}

func BenchmarkLoadImport(b *testing.B) {
	sizes(b, func(b *testing.B, d *recordstest.Device, _ []transfer.Entry) { benchLoad(b, d.Batches) })
}

func BenchmarkLoadSnapshot(b *testing.B) {
	sizes(b, func(b *testing.B, d *recordstest.Device, _ []transfer.Entry) {
		benchLoad(b, nil, recordstest.Checkpoint(b, d.Batches))
	})
}

func BenchmarkLoadSeparateEdits(b *testing.B) {
	sizes(b, func(b *testing.B, _ *recordstest.Device, entries []transfer.Entry) {
		d := recordstest.NewDevice(b, 2)
		for _, e := range entries {
			d.Save(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: e.Path, Set: e.Fields}))
		}
		benchLoad(b, d.Batches)
	})
}

func BenchmarkGet(b *testing.B) {
	sizes(b, func(b *testing.B, d *recordstest.Device, entries []transfer.Entry) {
		for i := 0; b.Loop(); i++ {
			recordstest.Must(d.Get(entries[i%len(entries)].Path))
		}
	})
}

// One record takes every edit, so its history grows as long as the run.
func BenchmarkPutAndApply(b *testing.B) {
	sizes(b, func(b *testing.B, d *recordstest.Device, entries []transfer.Entry) {
		change := edit.Change{Path: entries[0].Path, Set: map[string]string{"password": "a new one"}}
		for b.Loop() {
			d.Apply(records.Batch{Body: recordstest.Must(edit.Put(d.State, d.Now, d.Random, change)).Bodies[0].Data})
		}
	})
}

func BenchmarkWholeVault(b *testing.B) {
	for _, op := range []struct {
		name string
		run  func(*recordstest.Device, []transfer.Entry)
	}{
		{"Snapshot", func(d *recordstest.Device, _ []transfer.Entry) { d.Snapshot() }},
		{"LiveDigest", func(d *recordstest.Device, _ []transfer.Entry) { d.LiveDigest() }},
		{"List", func(d *recordstest.Device, _ []transfer.Entry) { d.List(true) }},
		{"Paths", func(d *recordstest.Device, _ []transfer.Entry) { d.Paths(true) }},
		{"Search", func(d *recordstest.Device, _ []transfer.Entry) { d.Search("site-00042") }},
		{"Import", func(d *recordstest.Device, entries []transfer.Entry) { recordstest.NewDevice(d.T, 2).Load(entries...) }},
	} {
		b.Run(op.name, func(b *testing.B) {
			sizes(b, func(b *testing.B, d *recordstest.Device, entries []transfer.Entry) {
				for b.Loop() {
					op.run(d, entries)
				}
			})
		})
	}
}

// Each purge of an imported item has the records of other imports looked at again, and so has a load after one. Here there are none.
func BenchmarkPurgeOfAnImportedItem(b *testing.B) {
	d, entries := recordstest.NewDevice(b, 1), recordstest.SampleEntries(30000)
	for i := range entries {
		entries[i].Source = transfer.Source{Product: "other", ID: fmt.Sprint(i)}
	}
	d.Load(entries...)
	b.Run("load before", func(b *testing.B) { benchLoad(b, d.Batches) })
	paths := d.Paths(false)
	b.Run("purge", func(b *testing.B) {
		for ; b.Loop(); paths = paths[1:] {
			d.Purge(paths[0])
		}
	})
	b.Run("load after", func(b *testing.B) { benchLoad(b, d.Batches) })
}
