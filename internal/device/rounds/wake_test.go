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
