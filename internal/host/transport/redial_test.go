package transport

import (
	"testing"
	"testing/synctest"
	"time"
)

// The model is Firefox's FailDelayManager, with its longest first delay.
func TestAnOutageOfAnyLengthLeavesFirefoxsDelayShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r redials
		var delay time.Duration
		var failedAt time.Time
		for range 1000 {
			time.Sleep(3 * time.Second)
			if time.Since(failedAt) >= time.Minute+delay {
				delay = 0
			}
			if r.mustAsk("relay") {
				if time.Since(failedAt) > forgottenAfter {
					t.Fatal("a server that answers no request is never dialled")
				}
				continue
			}
			time.Sleep(time.Until(failedAt.Add(delay)))
			r.note("relay", false)
			if delay, failedAt = max(delay*3/2, 400*time.Millisecond), time.Now(); delay > 11*time.Second {
				t.Fatalf("Firefox would hold the next socket back for %v", delay)
			}
		}
		if r.note("relay", true); r.mustAsk("relay") || r.mustAsk("mailbox") {
			t.Error("it asks first of an address that has not failed")
		}
	})
}
