package left_test

import (
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/sim"
	"keystead.example/keystead/lab/sim/scripts"
)

// calm are the events in which no disk is lost or put back. Their scripts have no excuse.
var calm = []string{"chores", "days", "lock", "outage", "renew", "slow-link", "strain", "tight-disk"}

func TestLeftEditsOutlastCalmEvents(t *testing.T) {
	testrun.Long(t)
	for seed := uint64(1); seed <= 40; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if failure := sim.Run(t.Context(), scripts.Left(seed, calm...), seed, nil).Failure; failure != nil {
				t.Errorf("%v\nreplay: keystead-lab sim --events %s --seed %d", failure, strings.Join(calm, ","), seed)
			}
		})
	}
}
