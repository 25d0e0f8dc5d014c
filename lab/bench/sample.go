package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

type sample []time.Duration

// percentile is the nearest-rank one.
func percentile[T cmp.Ordered](values []T, p int) T {
	return slices.Sorted(slices.Values(values))[(len(values)*p+99)/100-1]
}

func (s sample) String() string {
	ms := func(p int) float64 { return percentile(s, p).Seconds() * 1000 }
	return fmt.Sprintf("n %d, p50 %.2f ms, p90 %.2f ms, p99 %.2f ms, max %.2f ms", len(s), ms(50), ms(90), ms(99), ms(100))
}
