package fleet

import (
	"context"
	"time"
)

// clock tells run time: monotonic, and zero at the agreed start.
type clock struct{ start time.Time }

// newClock reads the wall clock once, so that later changes to it have no effect.
func newClock(start time.Time) clock {
	now := time.Now()
	return clock{now.Add(start.Round(0).Sub(now))}
}

func (c clock) now() time.Duration { return time.Since(c.start) }

// wait sleeps until run time t, and reports false if ctx ended first.
func (c clock) wait(ctx context.Context, t time.Duration) bool {
	if d := t - c.now(); d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
