package sim

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/testrun"
)

// The lists are long enough for standby, and every slot is old enough to be renewed.
const (
	longLists  = "setup relays=5 mailboxes=6 latency=0 datagrams\n"
	sixApart   = longLists + "vault A B C D E F\nwait 10m\noffline all\nwait 1m\nedits all 2 300\nwait 6h\n"
	twoAsleep  = longLists + "vault A B C D E\nlink all 100ms\nwait 10m\noffline A,B,C\nwait 1m\nstop E\nset D bank one\nwait 1m\nstop D\n"
	untilQuiet = "wait 130s"
)

// A returnCase is the end of an outage, and the most that each device which returns may do, on average.
type returnCase struct {
	name, before, after string
	devices             int
	limits              []limit
}

// Six mailboxes are each read once and written once. What goes beyond that must serve somebody.
func TestWhatAReturnSends(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	const crowded = "link all 40ms\ncpu all 30ms\nonline all\nwithin 30s expect all agree\n"
	for _, c := range []returnCase{
		{"six in a crowd", sixApart, crowded + untilQuiet, 6, []limit{{"messages", 28}, {reads, 8.4}, {checkIns, 6.2}}},
		{"three find a sleeper's edit", twoAsleep + "wait 2h", "online A,B,C\n" + untilQuiet, 3, []limit{{"messages", 41}, {reads, 8.8}, {checkIns, 6.4}, {notifying, 0.5}}},
		{"one of them brings an edit", twoAsleep + "set A shop two\nwait 2h", "online A,B,C\n" + untilQuiet, 3, []limit{{"messages", 47.5}, {reads, 11.5}, {checkIns, 7.7}, {notifying, 2.8}}},
	} {
		t.Run(c.name, c.holdToLimits)
	}
}

func (c returnCase) holdToLimits(t *testing.T) {
	t.Parallel()
	const seeds = 20
	spent := make([]int, len(c.limits))
	for seed := range uint64(seeds) {
		w := newWorld(t.Context(), seed+1, maxEvents, nil)
		w.shareProcessor()
		for part, script := range []string{c.before, c.after} {
			if r := w.run(script); r.Failure != nil {
				t.Fatalf("seed %d: %v", seed+1, r.Failure)
			}
			for i, limit := range c.limits {
				spent[i] += []int{-1, 1}[part] * w.env.Stats[limit.stat]
			}
		}
	}
	var all string
	for i, limit := range c.limits {
		each := float64(spent[i]) / float64(c.devices*seeds)
		if all += fmt.Sprintf("%s %.2f; ", limit.stat, each); each > limit.most {
			t.Errorf("%s: %.2f, and the limit is %v", limit.stat, each, limit.most)
		}
	}
	t.Log(all)
}

// Peers meet on the first relay. A handshake with another, which happened to be dialled first, would only delay that.
func TestOnlyTheFirstRelayIsDialledInAnOutage(t *testing.T) {
	t.Parallel()
	w := newWorld(t.Context(), 1, maxEvents, nil)
	for _, step := range []struct {
		script string
		held   int
	}{{longLists + "vault A B C\nwait 1m", 2}, {"offline all\nwait 1m", 1}, {"online all\nwait 10s", 2}} {
		if r := w.run(step.script); r.Failure != nil {
			t.Fatal(r.Failure)
		}
		for _, d := range w.devices {
			held := 0
			for _, l := range d.carrier.lines {
				if d.Core.Scheduler.Holds(l.path) {
					held++
				}
			}
			if held != step.held {
				t.Errorf("after %q, %s wants %d connections, and should want %d", step.script, d.Name, held, step.held)
			}
		}
	}
}
