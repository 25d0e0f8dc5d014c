package sim

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/sim/scripts"
)

func TestDevicesBehindGatewaysKeepThePromisesAndReplay(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	forwarded := 0
	for seed := uint64(1); seed <= 3; seed++ {
		for i, script := range []string{scripts.Phones(seed), scripts.Random(seed)} {
			r := check(t.Context(), scripts.WithGateways(script), seed, nil, i == 0)
			if forwarded += r.Stats["datagrams forwarded"]; r.Failure != nil {
				t.Errorf("seed %d: %v in:\n%s", seed, r.Failure, script)
			}
		}
	}
	if forwarded == 0 {
		t.Error("no datagram went through a gateway")
	}
}

func TestRoughNetworksKeepThePromisesAndReplay(t *testing.T) {
	testrun.Long(t)
	for seed := uint64(1); seed <= 6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requests, lost := 0, 0
			for i, script := range []string{scripts.Phones(seed), scripts.Random(seed), scripts.Copies(seed)} {
				r := check(t.Context(), scripts.WithDatagrams(script, true), seed, nil, i == 0)
				if requests, lost = requests+r.Stats["requests by datagram"], lost+r.Stats["datagrams lost"]; r.Failure != nil {
					t.Errorf("%v in:\n%s", r.Failure, script)
				}
			}
			if requests == 0 || lost == 0 {
				t.Errorf("%d requests went by datagram, and %d datagrams were lost", requests, lost)
			}
		})
	}
}
