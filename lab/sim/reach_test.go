package sim

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

func TestIdleCostsOfTheOuterMailboxes(t *testing.T) {
	testrun.Long(t)
	// Until the budget is met, reached keeps the cost from creeping further up.
	const hours, budget, reached = 6, 180, 210
	hourly := func(t *testing.T, script string) float64 {
		t.Helper()
		w := newWorld(t.Context(), 1, maxEvents, nil)
		if failure := w.run(script).Failure; failure != nil {
			t.Fatal(failure)
		}
		began := w.counts()["B's kB"]
		// Longer waits would be skipped through on connections.
		if failure := w.run(fmt.Sprintf("repeat %d wait 10m", 6*hours)).Failure; failure != nil {
			t.Fatal(failure)
		}
		return (w.counts()["B's kB"] - began) / hours
	}
	for name, before := range map[string]string{
		"five online":        "vault A B C D E\nwait 1h",
		"a peer is away":     "vault A B\nwait 1m\nstop A\nset B bank\nwait 2h",
		"one is in a drawer": "vault A B C\nwait 1m\nstop A\nset B bank\nwait 8d",
	} {
		for transport, limit := range map[string]float64{"": 18, "datagrams": 12} {
			t.Run(name+" "+transport, func(t *testing.T) {
				t.Parallel()
				without := hourly(t, "setup relays=5 mailboxes=6 "+transport+"\n"+before)
				with := hourly(t, "setup relays=5 mailboxes=14 "+transport+"\n"+before)
				if t.Logf("%.0f kB an hour, and %.0f without", with, without); with > without+limit {
					t.Errorf("they add over %.0f", limit)
				}
				var over error
				if with > budget {
					over = fmt.Errorf("%.0f kB an hour is over the budget of %d", with, budget)
				}
				if transport == "datagrams" && name != "five online" && with <= reached {
					knownbug.Shows(t, "idle-budget-is-missed-while-a-peer-is-away", over)
				} else if over != nil {
					t.Error(over)
				}
			})
		}
	}
}

// Long after the last change, a sleeper that lacks nothing is called by the relays alone.
func TestASleeperIsCalledByMailboxOnlyIfItLacksSomething(t *testing.T) {
	t.Parallel()
	for edit, want := range map[string]bool{"": false, "set B bank\n": true} {
		w := newWorld(t.Context(), 1, maxEvents, nil)
		if failure := w.run("setup datagrams\nvault A B\nstop A\ncrash B\n" + edit + "idle").Failure; failure != nil {
			t.Fatal(failure)
		}
		called := map[wire.Role]bool{}
		for path := range w.device("B").idleness.calls {
			called[path.Role] = true
		}
		if !called[wire.Relay] || called[wire.Mailbox] != want {
			t.Errorf("after %q it called by %v", edit, called)
		}
	}
}

// When a mailbox dies, every idle device that used it takes another off standby at once.
func TestAStandInCostsItsMailboxNothing(t *testing.T) {
	situation{
		before: "setup relays=2 mailboxes=4 datagrams\nvault A B\nwait 1h",
		action: "down m1\nwithin 2m expect A,B uses m4 yes", after: "wait 10s",
		limits: figures{"sent": 0},
	}.holdToLimits(t)
}
