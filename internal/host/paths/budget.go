package paths

import (
	"slices"
	"time"
)

const (
	// TurnGap is the longest between two of a device's redials, however many of its servers are down.
	TurnGap = 2 * time.Second
	// quickTurns is how many redials may follow each other at once, after a time without any.
	quickTurns = 3
	// briefConnect ends before the kernel's third SYN. Two packets a turn is what a refused dial costs too.
	briefConnect = 1900 * time.Millisecond
)

// Budget is shared by all of a device's paths, so that its load on servers in trouble does not grow with their
// number or their silence. Redials take turns, and only one at a time may wait long for a connection, since the
// kernel repeats an unanswered SYN every second. It reads no clock, so the simulator runs it too.
type Budget struct {
	booked       time.Time     // the turns handed out last until then
	vacant       []time.Time   // those of them that have been given back
	patientUntil time.Time     // of the one redial that may wait long
	answerTook   time.Duration // for the latest connection to be made or refused
	outageEnded  time.Time
}

// Turn books the next turn for a redial that is due, and returns its time. No path is left
// undialled for longer than the promise of 30 seconds allows, counted from since.
func (b *Budget) Turn(now, since time.Time, upTo func(time.Duration) time.Duration) time.Time {
	if b.vacant = slices.DeleteFunc(b.vacant, now.After); len(b.vacant) > 0 && !b.vacant[0].After(since.Add(MaxBackoff)) {
		turn := b.vacant[0]
		b.vacant = b.vacant[1:]
		return turn
	}
	turn := latest(now, b.booked.Add(-(quickTurns-1)*TurnGap))
	if last := since.Add(MaxBackoff); turn.After(last) {
		return latest(now, last)
	}
	b.booked = latest(now, b.booked).Add(TurnGap - upTo(TurnGap/4))
	return turn
}

// GiveBack frees the turn of a path that is no longer wanted. Several in a row would otherwise leave the device deaf to an outage's end.
func (b *Budget) GiveBack(turn time.Time) {
	b.vacant = append(b.vacant, turn)
	slices.SortFunc(b.vacant, time.Time.Compare)
}

// ConnectWithin returns how long a dial that begins now may take to reach its server's machine.
func (b *Budget) ConnectWithin(now time.Time, path *Backoff) time.Duration {
	limit := path.dialTimeout()
	switch {
	case path.failures == 0:
	case now.Before(b.patientUntil):
		limit = min(limit, max(briefConnect, 2*b.answerTook))
	default:
		b.patientUntil = now.Add(limit)
	}
	return limit
}

// Answered follows a connection that was made or refused before its deadline.
func (b *Budget) Answered(deadline time.Time, took time.Duration) {
	if b.answerTook = took; deadline.Equal(b.patientUntil) {
		b.patientUntil = time.Time{}
	}
}

// EndsOutage follows a role's first path that comes back, and reports whether the device's other paths
// should now be hurried. They are not for a server that is merely flapping.
func (b *Budget) EndsOutage(now time.Time) bool {
	if now.Sub(b.outageEnded) < spareAfter {
		return false
	}
	b.outageEnded = now
	b.Renew()
	return true
}

// Renew forgets the turns that are booked, since every path is about to be dialled afresh.
func (b *Budget) Renew() { b.booked, b.vacant, b.patientUntil = time.Time{}, nil, time.Time{} }

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
