package workload

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// Secret derives 32 bytes from the seed for the nth use of a purpose. Anyone
// with the workload file can do the same, so it suits test data only.
func (w *Workload) Secret(purpose string, n int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "keystead-lab/1 %d %s %d", w.Seed, purpose, n))
}

// random returns a stream of its own for each purpose, so that changing one
// part of a workload leaves the draws of the others as they were.
func (w *Workload) random(purpose string, n int) *rand.Rand {
	return rand.New(rand.NewChaCha8(w.Secret(purpose, n)))
}

func (s Size) sigma() float64 {
	if s.Median == 0 || s.Max <= s.Median {
		return 0
	}
	return math.Log(float64(s.Max)/float64(s.Median)) / 3
}

func (s Size) draw(r *rand.Rand) int {
	return min(int(math.Round(float64(s.Median)*math.Exp(s.sigma()*r.NormFloat64()))), max(s.Max, s.Median))
}

// Mean is the distribution's mean, leaving the cap aside.
func (s Size) Mean() float64 { return float64(s.Median) * math.Exp(s.sigma()*s.sigma()/2) }

func exponential(r *rand.Rand, mean Duration) time.Duration {
	return time.Duration(r.ExpFloat64() * float64(mean))
}

// within draws a time below d evenly.
func within(r *rand.Rand, d Duration) time.Duration { return time.Duration(r.Float64() * float64(d)) }

// evenly lists the moments of a steady load.
func evenly(perSecond float64, d Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for i := range int(perSecond*d.D().Seconds() + 1e-6) {
			if !yield(time.Duration((float64(i) + 0.5) / perSecond * float64(time.Second))) {
				return
			}
		}
	}
}

// share is the size of a fraction of n things: at least one, if there are any.
func share(fraction float64, n int) int {
	return min(n, max(1, int(math.Round(fraction*float64(n)))))
}

// zipf draws ranks with weight 1/rank^s. Unlike rand.Zipf it takes any s >= 0,
// and a range that grows between draws.
type zipf struct {
	s    float64
	sums []float64
}

// draw returns a rank below n, counted from 0.
func (z *zipf) draw(r *rand.Rand, n int) int {
	for len(z.sums) < n {
		weight := math.Pow(float64(len(z.sums)+1), -z.s)
		if len(z.sums) > 0 {
			weight += z.sums[len(z.sums)-1]
		}
		z.sums = append(z.sums, weight)
	}
	return sort.SearchFloat64s(z.sums[:n], r.Float64()*z.sums[n-1])
}
