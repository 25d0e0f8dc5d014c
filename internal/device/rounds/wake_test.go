package rounds

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/device/errs"
)

// A wake that finds no network waits for as long as it may. It must still close the folder, and say why it failed.
func TestAWakeEndsItsWorkInTimeToLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		_, err := Wake(ctx, nil, func(ctx context.Context, _ []byte, _ *atomic.Bool) error {
			<-ctx.Done()
			time.Sleep(500 * time.Millisecond)
			return errs.ErrUnreached
		})
		if !errors.Is(err, errs.ErrUnreached) {
			t.Errorf("it returned %v", err)
		}
		time.Sleep(time.Second) // The work of a wake that failed this must end too.
	})
}

// An app that cancels a wake opens the folder next, so it waits for the work. Only its deadline may cut that short.
func TestACancelledWakeWaitsForItsWorkUntilTheDeadline(t *testing.T) {
	for closing, wantEnded := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			var ended atomic.Bool
			_, err := Wake(ctx, nil, func(context.Context, []byte, *atomic.Bool) error {
				cancel()
				time.Sleep(closing)
				ended.Store(true)
				return errs.ErrUnreached
			})
			if !errors.Is(err, context.Canceled) || ended.Load() != wantEnded {
				t.Errorf("with %v to close, it returned %v, and the work had ended: %v", closing, err, ended.Load())
			}
			time.Sleep(closing)
		})
	}
}
