// Package gauge holds what the lab's measurements share: percentiles, parallel
// calls, and a server process whose processor time and memory can be read.
package gauge

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Percentile returns the nearest-rank percentile of one or more values, for p from 1 to 100.
func Percentile[T cmp.Ordered](values []T, p int) T {
	return slices.Sorted(slices.Values(values))[(len(values)*p+99)/100-1]
}

// Each calls f(0) to f(n-1), width at a time, until one fails or ctx ends.
func Each(ctx context.Context, n, width int, f func(int) error) error {
	var next atomic.Int64
	group, running := errgroup.WithContext(ctx)
	for range width {
		group.Go(func() error {
			for running.Err() == nil {
				i := int(next.Add(1)) - 1
				if i >= n {
					break
				}
				if err := f(i); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
