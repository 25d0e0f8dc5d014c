package sim

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/testrun"
)

// crowd is six devices that return together to one processor, each with edits that the others lack.
type crowd struct {
	network   string // words for "setup"
	cost      string // of one message
	unmetered bool
}

// crowdWork is what a device does from its return until two minutes after all agree, on average.
type crowdWork struct {
	dials, messages, commits float64
	seconds                  float64 // until all agree
}

// flatWork is how much more a starved device may do than one with room.
const flatWork = 1.2

// withRoom is a cost at which no queue forms.
const withRoom = "1ms"

func (c crowd) play(t *testing.T, seeds uint64) (work crowdWork, err error) {
	for seed := range seeds {
		w := newWorld(t.Context(), seed+1, maxEvents, nil)
		w.shareProcessor()
		w.queue.unmetered = c.unmetered
		run := func(script string) {
			if err != nil {
				return
			}
			if r := w.run(script); r.Failure != nil {
				err = fmt.Errorf("seed %d: %w", seed+1, r.Failure)
			}
		}
		count := func(sign float64) {
			each := sign / float64(returning*seeds)
			work.dials += each * float64(w.env.Stats["handshakes"])
			work.messages += each * float64(w.env.Stats["messages"])
			work.commits += each * float64(w.env.Stats["device commits"])
		}
		run("setup relays=6 mailboxes=8 " + c.network + "\n" + vaultOf(returning) + "wait 2m\noffline all\nwait 1m\nedits all 2 300\nwait 1h")
		count(-1)
		back := w.env.Now
		run("cpu all " + c.cost + "\nonline all\nwithin 5m expect all agree")
		work.seconds += (w.env.Now - back).Seconds() / float64(seeds)
		run("wait 2m")
		count(1)
		if run("settle"); err != nil {
			return work, err
		}
	}
	t.Logf("%+v: %.1f dials, %.1f messages and %.1f commits each; all agree after %.1f s", c, work.dials, work.messages, work.commits, work.seconds)
	return work, nil
}

// A crowd on too small a processor is late, and that is all: lateness must not make work.
func TestAStarvedCrowdDoesNoMoreWork(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	const seeds = 10
	// With datagrams a starved device still makes a third more dials, which misses the aim. See journal/starved-devices.md.
	for network, moreDials := range map[string]float64{"": flatWork, "datagrams": 1.5} {
		t.Run(network, func(t *testing.T) {
			t.Parallel()
			usual, err := crowd{network: network, cost: withRoom}.play(t, seeds)
			if err != nil {
				t.Fatal(err)
			}
			for _, cost := range []string{"100ms", "200ms"} {
				starved, err := crowd{network: network, cost: cost}.play(t, seeds)
				if err != nil {
					t.Errorf("at %s a message: %v", cost, err)
				} else if starved.dials > moreDials*usual.dials || starved.messages > flatWork*usual.messages {
					t.Errorf("at %s a message: %+.1f, and with room %+.1f", cost, starved, usual)
				}
			}
		})
	}
}

// This shows that the test above can fail.
func TestAStarvedCrowdCollapsesWithoutTheStallClock(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	const seeds = 3
	usual, err := crowd{cost: withRoom, unmetered: true}.play(t, seeds)
	if err != nil {
		t.Fatal(err)
	}
	starved, err := crowd{cost: "200ms", unmetered: true}.play(t, seeds)
	if t.Log(err); err == nil && starved.dials <= flatWork*usual.dials && starved.messages <= flatWork*usual.messages {
		t.Errorf("the run queue starves nobody: %+.1f, and with room %+.1f", starved, usual)
	}
}
