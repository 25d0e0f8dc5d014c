package bench

import (
	"fmt"
	"time"

	"keystead.example/keystead/lab/gauge"
)

type sample []time.Duration

func (s sample) String() string {
	ms := func(p int) float64 { return gauge.Percentile(s, p).Seconds() * 1000 }
	return fmt.Sprintf("n %d, p50 %.2f ms, p90 %.2f ms, p99 %.2f ms, max %.2f ms", len(s), ms(50), ms(90), ms(99), ms(100))
}
