package parallel

import (
	"iter"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestShareDoesEachItemOnceAndNothingAfterItReturns(t *testing.T) {
	var late atomic.Int64
	for round := range 5000 {
		var returned atomic.Bool
		done := make([]int, round%20)
		Share(make([]struct{}, len(done)), 8, func(share iter.Seq2[int, struct{}]) {
			for i := range share {
				if round%3 == 0 {
					runtime.Gosched()
				}
				done[i]++
			}
			if returned.Load() {
				late.Add(1)
			}
		})
		if returned.Store(true); late.Load() > 0 || slices.ContainsFunc(done, func(n int) bool { return n != 1 }) {
			t.Fatalf("items were done %v times, and %d goroutines worked too late", done, late.Load())
		}
	}
}

// A virtual clock would stand still if the caller waited for a mutex.
func TestShareWaitsForAHelperThatSleeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ended atomic.Int64
		Share(make([]struct{}, 8), 8, func(share iter.Seq2[int, struct{}]) {
			for i := range share {
				time.Sleep(time.Duration(i+1) * time.Second)
				ended.Add(1)
			}
		})
		if ended.Load() != 8 {
			t.Errorf("%d items had been done", ended.Load())
		}
	})
}
