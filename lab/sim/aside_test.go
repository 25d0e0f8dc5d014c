package sim

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/sim/scripts"
)

func TestWorkAsideKeepsThePromises(t *testing.T) {
	testrun.Long(t)
	for seed := uint64(1); seed <= 10; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			works := 0
			for _, script := range []string{scripts.Random(seed), scripts.Tangles(seed), scripts.Traitor(seed, []string{"wrong", "empty"})} {
				r := Run(t.Context(), "setup aside\n"+script, seed, nil)
				if works += r.Stats["works set aside"]; r.Failure != nil {
					t.Errorf("%v in:\n%s", r.Failure, script)
				}
			}
			if works == 0 {
				t.Error("no work was set aside")
			}
		})
	}
}
