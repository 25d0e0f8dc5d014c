package sim

import (
	"testing"

	"keystead.example/keystead/internal/testrun"
)

// Four devices return and find the edit of a fifth, which sleeps. Word of its arrival is spread over time, and none of it is left out.
func TestWordForASleeperIsSpreadAfterAnOutage(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	var early, all int
	for seed := range uint64(20) {
		w := newWorld(t.Context(), seed+1, maxEvents, nil)
		var commits []int
		for _, script := range []string{
			servers + vaultOf(5) + "offline B C D E\nwait 1m\nedits A 1 300\nwait 1m\noffline A\nwait 10m\n",
			"online B C D E\nwait 7s\n",
			"wait 23s\n",
			"offline B C D E\nonline A\nwait 10s\nexpect A local-only 0\n",
		} {
			if r := w.run(script); r.Failure != nil {
				t.Fatalf("seed %d: %v", seed+1, r.Failure)
			}
			commits = append(commits, w.env.Stats["mailbox commits"])
		}
		early, all = early+commits[1]-commits[0], all+commits[2]-commits[0]
	}
	if t.Logf("%d of %d check-ins came within 7 s", early, all); all == 0 || 2*early > all {
		t.Fail()
	}
}

// What wakes nobody waits longer still, and has all been written two minutes after the outage.
func TestCheckInsThatWakeNobodyOutlastTheCrowd(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	const outage = servers + "vault A B C D\nwait 1m\noffline A,B,C\nwait 1m\nset D bank one\nwait 1m\nstop D\nwait 2h\n"
	var commits [4]int
	for seed := range uint64(10) {
		w := newWorld(t.Context(), seed+1, maxEvents, nil)
		for part, script := range []string{outage, "online A,B,C\nwait 30s", "wait 90s", "offline A,B,C\nstart D\nwithin 5s expect D local-only 0"} {
			before := w.env.Stats["mailbox commits"]
			if r := w.run(script); r.Failure != nil {
				t.Fatalf("seed %d: %v", seed+1, r.Failure)
			}
			commits[part] += w.env.Stats["mailbox commits"] - before
		}
	}
	if t.Logf("%d check-ins in the first 30 s, and %d later", commits[1], commits[2]); 4*commits[2] < commits[1] {
		t.Fail()
	}
}
