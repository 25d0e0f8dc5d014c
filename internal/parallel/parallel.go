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
	var taken atomic.Int64
	next := func(yield func(int, T) bool) {
		for {
			if i := int(taken.Add(1)) - 1; i >= len(items) || !yield(i, items[i]) {
				return
			}
		}
	}
	// Each helper needs one of the places, and the caller takes back those that are left.
	helpers := max(min(workers, len(items), runtime.GOMAXPROCS(0))-1, 0)
	var (
		begun   atomic.Int64
		working sync.WaitGroup
	)
	working.Add(helpers)
	for range helpers {
		go func() {
			if begun.Add(1) <= int64(helpers) {
				defer working.Done()
				work(next)
			}
		}()
	}
	work(next)
	for begun.Add(1) <= int64(helpers) {
		working.Done()
	}
	working.Wait()
}
