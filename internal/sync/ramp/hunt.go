package ramp

import "time"

const (
	// One mailbox that answers may be hiding a deposit.
	enoughAnswers = 2
	// huntGap is the least that a mailbox has to answer, before another is asked.
	huntGap = 400 * time.Millisecond
)

// Hunt is the search for an absent peer's deposit, after an outage. A read costs a mailbox little, and the owner waits for it.
// So one more mailbox opens at each step, whatever the Ramp says, until enough have answered. The zero Hunt opens none.
type Hunt struct {
	ranks  int           // that may be open by now
	nextAt time.Duration // zero once it is over
}

// Quarry is what a device knows when it asks whether to hunt on.
type Quarry struct {
	Now, Patience time.Duration
	// Ranks is how many mailboxes the vault watches, and Answers how many of those have answered.
	Ranks, Answers int
	// Missing says that a peer is not here, and Behind that such a one has shown something that this device lacks.
	Missing, Behind bool
}

// BeginHunt starts one.
func BeginHunt(now time.Duration) Hunt { return Hunt{ranks: enoughAnswers, nextAt: now + huntGap} }

// Step opens one more rank, or ends the hunt, if it is time for that. Slow answers lengthen the steps, so that a crowd adds little to its own load.
func (h *Hunt) Step(q Quarry) {
	switch {
	case h.nextAt == 0 || q.Now < h.nextAt:
	case h.ranks < q.Ranks && (q.Missing && q.Answers < enoughAnswers || q.Behind):
		h.ranks, h.nextAt = h.ranks+1, q.Now+max(huntGap, q.Patience/4)
	default:
		h.nextAt = 0
	}
}

// Opens reports whether the mailbox of a rank need not wait for its turn. It takes none either, or a dead one would hold up the relays.
func (h *Hunt) Opens(rank int) bool { return rank < h.ranks }

// Deadline returns when to step again, or zero.
func (h *Hunt) Deadline() time.Duration { return h.nextAt }
