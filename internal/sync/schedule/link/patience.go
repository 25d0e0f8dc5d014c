package link

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// RoundTrip goes by the quickest server, so that a slow one cannot set the pace. Only mailboxes' answers
// keep the measure fresh, so relays count while no mailbox does.
func (t *Table) RoundTrip() time.Duration {
	var mailbox, relay time.Duration
	for _, l := range t.All {
		quickest, rtt := &relay, l.RTT
		if b := l.Box; b != nil {
			quickest = &mailbox
			if b.Outstanding() && !b.Heavy {
				rtt = max(rtt, t.clock.Now-b.SentAt)
			}
		}
		if rtt > 0 && (*quickest == 0 || rtt < *quickest) {
			*quickest = rtt
		}
	}
	return cmp.Or(mailbox, relay)
}

// NoteLate follows an answer, or a timer, that came after so long.
func (t *Table) NoteLate(took time.Duration) {
	if !t.Strained() {
		t.late = 0
	}
	t.late, t.LateAt = max(2*took, t.late*7/8), t.clock.Now
}

// Strained reports whether something has lately come late. What has not come yet may then be only late too.
func (t *Table) Strained() bool { return t.clock.Within(t.LateAt, tuning.LateFor) }

// Slow reports whether answers take so long that more requests, or more servers, would only add to the load.
func (t *Table) Slow() bool { return t.Patience() > tuning.LiveFor/2 }

// Patience is how long to wait for an answer before also asking elsewhere. When answers have lately been late,
// asking again sooner would only add to the load.
func (t *Table) Patience() time.Duration {
	wait := max(tuning.MinPatience, time.Duration(tuning.PatienceTrips)*t.RoundTrip())
	if t.Strained() {
		wait = max(wait, t.late)
	}
	return min(wait, tuning.MaxPatience)
}

// TransferPatience is how long a source's answer may take. A mailbox's slowness says nothing of that, and a queue
// on this device's link is allowed for by TimedOut.
func (t *Table) TransferPatience() time.Duration {
	wait := t.Patience()
	if !t.Strained() {
		wait = min(wait, tuning.MaxStall/2)
	}
	if trip := t.PeerTrip.Least(t.clock.Now); trip != 0 {
		wait = min(wait, max(tuning.LiveFor/2, time.Duration(tuning.PatienceTrips)*trip))
	}
	return wait
}

// LongestGap bounds the time between attempts at something that has stood still since then.
func (t *Table) LongestGap(since, usual time.Duration) time.Duration {
	if t.clock.Now-since > tuning.CallLagging {
		return tuning.Beacon
	}
	return max(usual, 2*t.Patience())
}

// Crowded reports whether answers are slow because machines are busy. Answers that are slow and yet never late show only distance.
func (t *Table) Crowded() bool { return t.Strained() && t.Patience() > tuning.LiveFor/4 }

// TripsAreDear reports whether round trips take long although the link has room, so that it pays to send more in each.
func (t *Table) TripsAreDear() bool { return t.Crowded() && !t.Narrow() }

// InCrowd chooses between the usual wait and one for a crowd.
func (t *Table) InCrowd(usual, longer time.Duration) time.Duration {
	if t.Crowded() {
		return longer
	}
	return usual
}

// TimePath follows a peer's answer by a link. A server can delay an answer, but cannot hasten one.
func (t *Table) TimePath(l *Link, took time.Duration) {
	far := t.Own.PeerDistance()
	if took < far+gauge.LateAfter/2 {
		t.AnsweredByPeer(took)
	}
	if took < min(max(tuning.LiveFor/2, far*3/2), 2*t.PeerTrip.Least(t.clock.Now)+tuning.MinPatience) {
		l.PromptAt = t.clock.Now
	}
}

// Prompt reports whether a link has lately carried a prompt answer, and has not failed since.
func (t *Table) Prompt(l *Link) bool {
	return t.clock.Within(l.PromptAt, tuning.PaceLife) && l.PromptAt > slices.Max(l.FailedAt[:])
}
