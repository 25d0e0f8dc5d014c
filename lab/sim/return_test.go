package sim

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/testrun"
)

const returning = 6

type limit struct {
	stat string
	most float64
}

// Six devices come back from an outage, each at its next dial, with edits that the others lack.
func TestAReturnStaysCheap(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	countReturn(t, servers, "", "wait 4s\nexpect all agree\nwait 56s",
		limit{"steps", 54}, limit{"envelopes sealed", 10}, limit{"envelopes opened", 20}, limit{"device commits", 4.8}, limit{"messages", 20}, limit{"bytes", 70_000})
}

// In a crowd they do little else until they agree, even if one has many edits and another saves meanwhile.
func TestInACrowdEditsGoFirst(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	const before, after = "edits A 30 600\nlink all 400ms\nlag all 600ms\nwait 1m\n", "wait 5s\nset B bank one\nwait 6s\nexpect all agree"
	countReturn(t, servers, before, after, limit{"handshakes", 2}, limit{"envelopes sealed", 7}, limit{"messages", 8})
	// Only a longer list has servers for standby, whose dials must wait too.
	countReturn(t, "setup relays=4 mailboxes=5 latency=0\n", before, after, limit{"handshakes", 2})
}

// countReturn holds what each device does after an outage to some limits. It averages over seeds, since the order of arrival moves the counts.
func countReturn(t *testing.T, setup, before, after string, limits ...limit) {
	const seeds = 10
	spent := make([]int, len(limits))
	for seed := range uint64(seeds) {
		w := newWorld(t.Context(), seed+1, maxEvents, nil)
		for part, script := range []string{setup + vaultOf(returning) + "offline all\nwait 1m\nedits all 2 300\nwait 6h\n" + before, "online all\n" + after} {
			if r := w.run(script); r.Failure != nil {
				t.Fatalf("seed %d: %v", seed+1, r.Failure)
			}
			for i, limit := range limits {
				spent[i] += []int{-1, 1}[part] * w.env.Stats[limit.stat]
			}
		}
	}
	var all string
	for i, limit := range limits {
		each := float64(spent[i]) / (returning * seeds)
		if all += fmt.Sprintf("%s %.1f; ", limit.stat, each); each == 0 || each > limit.most {
			t.Errorf("%s: %.1f, and the limit is %v", limit.stat, each, limit.most)
		}
	}
	t.Log(all)
}
