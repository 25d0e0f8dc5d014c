package sim

import (
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/sim/scripts"
)

// In seed 40 a device learns of its removal in mid-transfer. In seed 43 two mailboxes have different room for attachments.
func TestTurns(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, seed := range []uint64{1, 2, 3, 4, 40, 43} {
		if r := Run(t.Context(), scripts.WithTurns(scripts.Random(seed), "turns"), seed, nil); r.Failure != nil {
			t.Errorf("seed %d: %v", seed, r.Failure)
		}
	}
}

// In seeds 13 and 69 a device leaves with part of an attachment sent. Seed 81 goes by bundle.
func TestTurnsWithDevicesAwayOrLocked(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, seed := range []uint64{1, 2, 13, 69, 81} {
		if r := Run(t.Context(), scripts.WithTurns(scripts.Random(seed), "turns any"), seed, nil); r.Failure != nil {
			t.Errorf("%v\nreplay: keystead-lab sim --turns --seed %d", r.Failure, seed)
		}
	}
}
