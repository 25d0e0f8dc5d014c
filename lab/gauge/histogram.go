package gauge

import (
	"maps"
	"math"
	"slices"
	"time"
)

// perOctave makes a Histogram's answers at most 4.5% too high.
const perOctave = 16

// Histogram counts waits by their logarithm, where there are too many to keep.
type Histogram map[int]int

// Add counts one wait.
func (h *Histogram) Add(wait time.Duration) {
	h.add(int(math.Ceil(perOctave*math.Log2(float64(max(1, wait.Microseconds()))))), 1)
}

func (h *Histogram) add(bucket, n int) {
	if *h == nil {
		*h = Histogram{}
	}
	(*h)[bucket] += n
}

// Merge counts all of another's waits.
func (h *Histogram) Merge(other Histogram) {
	for bucket, n := range other {
		h.add(bucket, n)
	}
}

// Over counts the waits that were longer than some milliseconds, as Bound would give them.
func (h *Histogram) Over(ms float64) (count int) {
	for bucket, n := range *h {
		if boundOf(bucket) > ms {
			count += n
		}
	}
	return count
}

func boundOf(bucket int) float64 { return math.Exp2(float64(bucket)/perOctave) / 1000 }

// Bound returns the milliseconds within which a share of the waits ended, or 0 if there were none.
func (h *Histogram) Bound(share float64) float64 {
	total, sum := h.Over(0), 0
	for _, bucket := range slices.Sorted(maps.Keys(*h)) {
		if sum += (*h)[bucket]; float64(sum) >= share*float64(total) {
			return boundOf(bucket)
		}
	}
	return 0
}
