package push

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/sync/core"
)

// hungDevice is one whose pushes never leave.
type hungDevice struct{ Device }

func (hungDevice) View(f func(*core.Core) error) error { return f(nil) }
func (hungDevice) Online() bool                        { return false }

func (hungDevice) Await(ctx context.Context, _ func(*core.Core) bool) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestAHungServiceDoesNotProlongASyncThatHasTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pusher{device: hungDevice{}, config: Config{Now: time.Now}}
		closing := func() time.Duration {
			began := time.Now()
			p.Finish(t.Context())
			return time.Since(began)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		p.WakePeers(ctx)
		p.EndSync(ctx)
		if took := closing(); took != lastChance {
			t.Errorf("closing took %v after the deadline", took)
		}
		time.Sleep(time.Minute)
		if took := closing(); took != wakeWait {
			t.Errorf("a later push had %v", took)
		}
	})
}
