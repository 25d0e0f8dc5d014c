package records

import (
	"fmt"
	"runtime"
	"testing"
)

func sizes(b *testing.B, run func(b *testing.B, d *device, entries []Entry)) {
	for _, n := range []int{3000, 30000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			d, entries := newDevice(b, 1), sampleEntries(n)
			d.load(entries...)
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
func benchLoad(b *testing.B, batches []Batch, bases ...Base) {
	for b.Loop() {
		load(b, batches, bases...)
	}
	before := heapInUse()
	s := load(b, batches, bases...)
	heap, stored := heapInUse()-before, 0
	for _, batch := range batches {
		stored += len(batch.Body)
	}
	for _, base := range bases {
		stored += len(base.Snapshot)
	}
	b.ReportMetric(heap/float64(len(s.records)), "heap-B/record")
	b.ReportMetric(float64(stored)/float64(len(s.records)), "stored-B/record")
}

func BenchmarkLoadImport(b *testing.B) {
	sizes(b, func(b *testing.B, d *device, _ []Entry) { benchLoad(b, d.batches) })
}

func BenchmarkLoadSnapshot(b *testing.B) {
	sizes(b, func(b *testing.B, d *device, _ []Entry) { benchLoad(b, nil, checkpoint(b, d.batches)) })
}

func BenchmarkLoadSeparateEdits(b *testing.B) {
	sizes(b, func(b *testing.B, _ *device, entries []Entry) {
		d := newDevice(b, 2)
		for _, e := range entries {
			d.save(d.Put(d.now, d.random, Change{Path: e.Path, Set: e.Fields}))
		}
		benchLoad(b, d.batches)
	})
}

func BenchmarkGet(b *testing.B) {
	sizes(b, func(b *testing.B, d *device, entries []Entry) {
		for i := 0; b.Loop(); i++ {
			must(d.Get(entries[i%len(entries)].Path))
		}
	})
}

// One record takes every edit, so its history grows as long as the run.
func BenchmarkPutAndApply(b *testing.B) {
	sizes(b, func(b *testing.B, d *device, entries []Entry) {
		change := Change{Path: entries[0].Path, Set: map[string]string{"password": "a new one"}}
		for b.Loop() {
			d.Apply(Batch{Body: must(d.Put(d.now, d.random, change)).Bodies[0].Data})
		}
	})
}

func BenchmarkWholeVault(b *testing.B) {
	for _, op := range []struct {
		name string
		run  func(*device, []Entry)
	}{
		{"Snapshot", func(d *device, _ []Entry) { d.Snapshot() }},
		{"LiveDigest", func(d *device, _ []Entry) { d.LiveDigest() }},
		{"List", func(d *device, _ []Entry) { d.List(true) }},
		{"Paths", func(d *device, _ []Entry) { d.Paths(true) }},
		{"Search", func(d *device, _ []Entry) { d.Search("site-00042") }},
		{"Import", func(d *device, entries []Entry) { newDevice(d.t, 2).load(entries...) }},
	} {
		b.Run(op.name, func(b *testing.B) {
			sizes(b, func(b *testing.B, d *device, entries []Entry) {
				for b.Loop() {
					op.run(d, entries)
				}
			})
		})
	}
}
