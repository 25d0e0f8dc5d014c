package gauge

import (
	"errors"
	"slices"
	"testing"
)

func TestPercentile(t *testing.T) {
	values := []int{4, 1, 3, 2}
	for p, want := range map[int]int{1: 1, 50: 2, 51: 3, 99: 4, 100: 4} {
		if got := Percentile(values, p); got != want {
			t.Errorf("percentile %d is %d, want %d", p, got, want)
		}
	}
}

func TestEachCallsOnceForEachNumber(t *testing.T) {
	calls := make([]int, 100)
	err := Each(t.Context(), len(calls), 7, func(i int) error { calls[i]++; return nil })
	if err != nil || slices.Min(calls) != 1 || slices.Max(calls) != 1 {
		t.Fatal(calls, err)
	}
}

func TestEachStopsAtAFailure(t *testing.T) {
	failure, calls := errors.New("failure"), 0
	err := Each(t.Context(), 100, 1, func(int) error { calls++; return failure })
	if !errors.Is(err, failure) || calls != 1 {
		t.Fatal(calls, err)
	}
}
