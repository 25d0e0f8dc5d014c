// Package parallel spreads independent pieces of work over processors.
package parallel

import (
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
)

// Share hands out items to at most the given number of goroutines, of which the caller is one.
// It does not wait for one that has yet to begin, which on a busy processor can take seconds.
func Share[T any](items []T, workers int, work func(iter.Seq2[int, T])) {
	var (
		taken   atomic.Int64
		working sync.RWMutex
	)
	next := func(yield func(int, T) bool) {
		for {
			if i := int(taken.Add(1)) - 1; i >= len(items) || !yield(i, items[i]) {
				return
			}
		}
	}
	for range min(workers, len(items), runtime.GOMAXPROCS(0)) - 1 {
		go func() {
			if working.TryRLock() {
				defer working.RUnlock()
				work(next)
			}
		}()
	}
	work(next)
	working.Lock() // for good
}
