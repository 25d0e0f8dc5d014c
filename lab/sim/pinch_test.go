package sim

import (
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/sim/scripts"
)

func TestOnePathThatDeliversIsEnough(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for seed := uint64(1); seed <= 60; seed++ {
		plain := scripts.OnePath(seed)
		for _, script := range []string{plain, scripts.WithDatagrams(plain, false)} {
			if r := Run(t.Context(), script, seed, nil); r.Failure != nil {
				t.Errorf("seed %d: %v\n%s", seed, r.Failure, script)
			}
		}
	}
}
