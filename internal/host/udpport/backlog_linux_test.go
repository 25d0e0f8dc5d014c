package udpport

import (
	"testing"
	"time"
)

func TestOnlyAQueueThatNeverEmptiesIsCutAndItGrowsBack(t *testing.T) {
	b := backlog{size: queueSize}
	for i, step := range []struct {
		taken, polls int
		elapsed      time.Duration
		want         int
	}{
		{99, 100, standingWait, queueSize},
		{5000, 5000, standingWait, queueSize},
		{100, 100, standingWait, 100 * perDatagram},
		{100, 100, 2 * standingWait, 50 * perDatagram},
		{99, 100, trimEvery, 100 * perDatagram},
		{1, 1, standingWait, minQueueSize},
		{0, 0, time.Hour, queueSize},
	} {
		b.taken, b.full = step.taken, step.taken
		if b.resize(step.polls, step.elapsed); b.size != step.want {
			t.Fatalf("step %d: %d bytes, not %d", i, b.size, step.want)
		}
	}
}
