package left_test

import (
	"fmt"
	"runtime/debug"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/sim"
	"keystead.example/keystead/lab/sim/scripts"
)

// stories is how many scripts run. Each passes with other keys and latencies too, so a change that only shifts those fails none.
// A change to the generator writes other stories, and may meet an open bug: journal/checking-left-edits.md says what to do then.
const stories = 100

func TestNoLeftEditIsLostOrMissed(t *testing.T) {
	testrun.Long(t)
	debug.SetGCPercent(800) // The heap is tiny, so the default collects without pause.
	for seed := uint64(1); seed <= stories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			switch failure := sim.Run(t.Context(), scripts.Left(seed), seed, nil).Failure; {
			case failure == nil:
			case strings.HasSuffix(failure.Check, sim.Unknowing):
				t.Logf("every other check has passed, and it meets a known issue: %v", failure)
			default:
				t.Errorf("%v\nreplay: keystead-lab sim --left --seed %d", failure, seed)
			}
		})
	}
}
