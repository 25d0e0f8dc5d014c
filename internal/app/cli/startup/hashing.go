package startup

import (
	"iter"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"

	"keystead.example/keystead/internal/parallel"
	"keystead.example/keystead/internal/proto/crypt"
)

// makeRoom leaves the heap with free memory, already written to, for hashing a passphrase.
//
// Argon2 reads each block before it first writes it. On fresh memory Linux answers that
// with two faults a page and an interrupt to every other lane, which takes longer than the
// hashing. Handing the memory back takes a collection, so a large heap is left alone.
func makeRoom(cost crypt.Cost) {
	const (
		smallHeap = 64 << 20
		// slack is for whatever else is allocated before the hashing starts.
		slack = 2 << 20
		piece = 2 << 20
	)
	if runtime.GOOS != "linux" || cost != crypt.DefaultCost {
		return
	}
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	if metrics.Read(heap); heap[0].Value.Uint64() > smallHeap {
		return
	}
	pieces := slices.Collect(slices.Chunk(make([]byte, int(cost.MemoryKiB)<<10+slack), piece))
	parallel.Share(pieces, int(cost.Lanes), func(share iter.Seq2[int, []byte]) {
		for _, memory := range share {
			for at := 0; at < len(memory); at += os.Getpagesize() {
				memory[at] = 1
			}
		}
	})
	clear(pieces)
	runtime.GC()
}
