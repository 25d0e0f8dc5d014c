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

// calm are the events in which no disk is lost or put back. No script of these is known to fail.
var calm = []string{"chores", "days", "lock", "outage", "renew", "slow-link", "strain", "tight-disk"}

func TestLeftEditsOutlastCalmEvents(t *testing.T) {
	testrun.Long(t)
	debug.SetGCPercent(800) // The heap is tiny, so the default collects without pause.
	for seed := uint64(1); seed <= 40; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := sim.Run(t.Context(), scripts.Left(seed, calm...), seed, nil)
			if r.Failure != nil {
				t.Errorf("%v\nreplay: keystead-lab sim --events %s --seed %d", r.Failure, strings.Join(calm, ","), seed)
			}
		})
	}
}
