package tuning

import (
	"testing"
	"time"
)

// Each wait can be changed by itself, but some rules work only while one is shorter than another.
func TestWaitsKeepTheirOrder(t *testing.T) {
	const promise = 30 * time.Second
	for _, c := range []struct {
		rule            string
		shorter, longer time.Duration
	}{
		{"a device takes over another's calls within the promise", AwayGap + CallSlack, promise},
		{"a holder deposits for a lost author within the promise", HolderWait + 2*MaxPatience, promise},
		{"a vault without relays adds a mailbox within the promise", SpareWait + Stagger, promise},
		{"a mailbox gets a stand-in before it is dropped", MailboxLate, MailboxDead},
		{"the further mailboxes are read before a round is over", HedgeAfter, RoundLimit},
		{"a round is over before a peer is reported", RoundLimit, StaleWait},
		{"each beacon finds the slot old", LongestSlotLife, Beacon},
		{"a source is tried again before its measure has expired", RarestTrial + TrialFor, PaceLife},
	} {
		if c.shorter >= c.longer {
			t.Errorf("%s: %v is not under %v", c.rule, c.shorter, c.longer)
		}
	}
}
