package sim

import (
	"fmt"
	"testing"
)

// Six devices come back from an outage, each at its next dial, with edits that the others lack. The
// counts are each device's, over the next minute, and averaged over seeds since the order of arrival moves them.
func TestAReturnStaysCheap(t *testing.T) {
	t.Parallel()
	const devices, seeds = 6, 10
	limits := []struct {
		stat string
		most float64
	}{{"steps", 60}, {"envelopes sealed", 10}, {"envelopes opened", 20}, {"device commits", 6}, {"messages", 20}, {"bytes", 70_000}}
	spent := make([]int, len(limits))
	for seed := range uint64(seeds) {
		w := newWorld(t.Context(), seed+1, maxEvents, nil)
		for part, script := range []string{servers + vaultOf(devices) + "offline all\nwait 1m\nedits all 2 300\nwait 6h\n", "online all\nwait 4s\nexpect all agree\nwait 56s"} {
			if r := w.run(script); r.Failure != nil {
				t.Fatalf("seed %d: %v", seed+1, r.Failure)
			}
			for i, limit := range limits {
				spent[i] += []int{-1, 1}[part] * w.stats[limit.stat]
			}
		}
	}
	var all string
	for i, limit := range limits {
		each := float64(spent[i]) / (devices * seeds)
		if all += fmt.Sprintf("%s %.1f; ", limit.stat, each); each == 0 || each > limit.most {
			t.Errorf("%s: %.1f, and the limit is %v", limit.stat, each, limit.most)
		}
	}
	t.Log(all)
}
