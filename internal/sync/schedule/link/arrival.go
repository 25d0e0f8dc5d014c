package link

import "time"

// Arrival is what is known of an answer that has yet to come whole.
type Arrival struct {
	Arrived     int64         // bytes of it, at least
	ComingUntil time.Duration // it counts as on its way

	received int64 // by its connection, at lookedAt
	lookedAt time.Duration
}

// Look is given the bytes that the connection has brought, and returns how many more of the answer those show.
// A look from before the request, or before another message came, says nothing of that.
func (a *Arrival) Look(received int64, quietSince, now time.Duration) (gain int64) {
	if a.lookedAt >= quietSince {
		gain = max(received-a.received, 0)
	}
	a.Arrived, a.received, a.lookedAt = a.Arrived+gain, received, now
	return gain
}

// OwesAnswer reports whether a mailbox has yet to answer on its connection.
func OwesAnswer(l *Link) bool { return l.Box != nil && l.Box.Outstanding() && !l.Leased }
