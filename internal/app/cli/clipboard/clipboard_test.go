package clipboard

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheClipboardsDelayCountsSleep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct{ jump, want time.Duration }{{0, 45 * time.Second}, {time.Hour, time.Second}, {-time.Hour, 45 * time.Second}} {
			start := time.Now()
			WaitOut(t.Context(), 45*time.Second, func() time.Time {
				if time.Since(start) == 0 {
					return start
				}
				return time.Now().Add(c.jump)
			})
			if got := time.Since(start); got != c.want {
				t.Errorf("after a jump of %v it waited %v", c.jump, got)
			}
		}
	})
}
