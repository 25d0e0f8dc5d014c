// Package sleep waits for a time, unless a context ends first.
package sleep

import (
	"context"
	"time"
)

// For returns nil once d has passed, or the context's error.
func For(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}

// Since goes by whichever clock has moved further: one stops during sleep and the other can be set back.
func Since(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }
