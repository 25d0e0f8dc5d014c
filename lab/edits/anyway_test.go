package edits

import (
	"slices"
	"testing"
)

// A move that waits meets no unconfirmed purge or discard, and an owner may insist on one that does not.
func TestSeedsWhoseMovesDoNotWait(t *testing.T) {
	for seed := uint64(1); seed <= 300; seed++ {
		s := draw(seed).insisting()
		if slices.Equal(s, draw(seed)) {
			continue
		}
		if _, found := run(t, s, mode{}); found != nil {
			t.Errorf("seed %d: %v", seed, found)
		}
	}
}
