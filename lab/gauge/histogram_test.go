package gauge

import (
	"testing"
	"time"
)

func TestAHistogramBoundsClosely(t *testing.T) {
	var odd, all Histogram
	for ms := 1; ms < 1000; ms += 2 {
		odd.Add(time.Duration(ms) * time.Millisecond)
		all.Add(time.Duration(ms+1) * time.Millisecond)
	}
	all.Merge(odd)
	for _, share := range []float64{0.5, 0.99, 1} {
		if got := all.Bound(share); got < 1000*share || got > 1045*share {
			t.Errorf("a share of %v is within %v ms", share, got)
		}
	}
}
