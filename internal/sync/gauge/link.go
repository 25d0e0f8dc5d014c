package gauge

import (
	"slices"
	"time"
)

const (
	// slowestRate is the bytes a second of the slowest link that is supported.
	slowestRate = 7 << 10
	// wideRate is one at which a vault's letters cannot fill a link.
	wideRate = 64 << 10
	// An answer is late after lateTrips round trips, or LateAfter if that is more. A lost packet costs two of them.
	lateTrips = 3
	LateAfter = 700 * time.Millisecond
	// jitter is how much longer than the least an answer may take, and still show that there is no queue.
	jitter = 100 * time.Millisecond
	// farthest bounds the round trip to a server that is put down to distance. A satellite takes 0.6 s.
	farthest = time.Second
	// jamQueue is the queue that counts as a jam, and LongestJam how long one is believed.
	jamQueue   = 500 * time.Millisecond
	LongestJam = 10 * time.Second
	// FilledFor bounds how long the link counts as busy after something has come, and leastFill is the least that it does.
	FilledFor = 3 * time.Second
	leastFill = 250 * time.Millisecond
)

// SlowestTime returns how long the slowest link needs for some bytes.
func SlowestTime(size int) time.Duration { return timeFor(size, slowestRate) }

// Trip is the least time that answers by one way have lately taken. A liar can delay an answer, but cannot hasten one.
type Trip struct{ least, at time.Duration }

// Note follows an answer.
func (t *Trip) Note(took, now time.Duration) {
	if took <= t.least || !within(now, t.at, Life/2) {
		t.least, t.at = took, now
	}
}

// Least returns 0 if nothing has lately been measured.
func (t *Trip) Least(now time.Duration) time.Duration {
	if !within(now, t.at, Life/2) {
		return 0
	}
	return max(t.least, 1)
}

// Link is what is known of a device's own link, which all of its paths share.
//
// It is narrow if round trips have grown. Its rate is then unknown, so what was sent and received is reckoned
// at the slowest rate, until an answer shows that it has passed.
type Link struct {
	distance time.Duration // the least round trip to any server
	// When an answer last showed a queue, and last showed none.
	slowAt, quickAt time.Duration

	unconfirmed []burst
	drainedAt   time.Duration // when the slowest link would have carried all that was sent
	clearAt     time.Duration // all that was sent before this has left
	filledUntil time.Duration // when it would have carried all that has come
	carried     time.Duration // how long it would have needed for everything so far, both ways
}

// burst is the time on the slowest link of what was sent at once.
type burst struct{ at, takes time.Duration }

// Stamp is the state of the link when a request left.
type Stamp struct{ at, carried time.Duration }

// SetDistance gives the least round trip to any server that is connected.
func (l *Link) SetDistance(trip time.Duration) { l.distance = min(trip, farthest) }

// PeerDistance returns the round trip to a peer that is as far from the servers as this device.
func (l *Link) PeerDistance() time.Duration { return 2 * l.distance }

func lateAfter(trip time.Duration) time.Duration {
	return max(LateAfter, lateTrips*min(trip, farthest))
}

// Sent counts bytes that have been handed to the network.
func (l *Link) Sent(size int, now time.Duration) {
	if l.drainedAt <= now || !within(now, l.clearAt, LongestJam) {
		l.unconfirmed, l.drainedAt, l.clearAt = nil, now, now
	}
	takes := SlowestTime(size)
	if last := len(l.unconfirmed) - 1; last >= 0 && l.unconfirmed[last].at == now {
		l.unconfirmed[last].takes += takes
	} else {
		l.unconfirmed = append(l.unconfirmed, burst{now, takes})
	}
	l.drainedAt += takes
	l.carried += takes
}

// Received counts bytes that have come. The answers that would show the link to be narrow may never come, so it also takes
// the time of the latest request that has waited for FilledFor, or 0.
func (l *Link) Received(size int, overdueSince, now time.Duration) {
	// A long message shows only when all of it has come, so what is seen counts twice.
	takes := 2 * SlowestTime(size)
	l.carried += takes
	l.filledUntil = min(max(l.filledUntil, now)+max(takes, leastFill), now+FilledFor)
	if l.filledUntil == now+FilledFor && (l.Narrow(now) || overdueSince > l.quickAt) {
		l.slowAt = now
	}
}

// Stamp is called just before a request to a server is sent.
func (l *Link) Stamp(now time.Duration) Stamp {
	return Stamp{now, l.carried - max(l.drainedAt-now, 0)}
}

// ServerAnswered follows the answer to a request, from a server whose least round trip is given. One that
// is late shows a queue only if nothing sent since was quick, and enough bytes have passed to make one.
func (l *Link) ServerAnswered(asked Stamp, took, least, now time.Duration) {
	switch {
	case took < l.distance+jitter:
		l.quickAt = now
	case took >= lateAfter(least) && l.quickAt <= asked.at && 2*(l.carried-asked.carried) >= took-least:
		l.slowAt = now
	}
}

// PeerAnswered follows an answer from a peer whose least round trip is given. That may be twice a server's: more could hide a queue.
func (l *Link) PeerAnswered(took, least, now time.Duration) {
	if took < max(LateAfter/2, min(least, l.PeerDistance())+jitter) {
		l.quickAt = now
	}
}

// AnsweredLate follows the answer to a request that had been given up. If much came before it, and nothing quickly,
// it was probably queued on this link.
func (l *Link) AnsweredLate(sentAt, now time.Duration) {
	if l.quickAt < sentAt && l.filledUntil > now+FilledFor/3 {
		l.slowAt = now
	}
}

// Connected follows the handshake with a server, when none that is connected was quicker.
func (l *Link) Connected(trip, now time.Duration) {
	if trip > farthest {
		l.slowAt = now
	}
}

// Contended notes that several answers have been coming at once for seconds.
func (l *Link) Contended(now time.Duration) { l.slowAt = now }

// Confirmed notes that something has arrived which was sent at a time.
func (l *Link) Confirmed(sentAt, now time.Duration) {
	if sentAt < l.clearAt {
		return
	}
	l.unconfirmed = slices.DeleteFunc(l.unconfirmed, func(b burst) bool { return b.at <= sentAt })
	drainedAt := now
	for _, b := range l.unconfirmed {
		drainedAt += b.takes
	}
	l.drainedAt, l.clearAt = min(l.drainedAt, drainedAt), min(sentAt, now)
}

// ReaderGets follows a request from a reader that has had so many bytes a second from this device, or 0 if it has not
// measured that. One that has asks only for what keeps the queue short.
func (l *Link) ReaderGets(rate uint32, now time.Duration) {
	if rate != 0 {
		l.Confirmed(now-LateAfter/2, now)
	}
	if rate > wideRate {
		l.quickAt = now
	}
}

// HasLeft reports whether what was sent at a time can no longer be queued here.
func (l *Link) HasLeft(sentAt time.Duration) bool { return sentAt < l.clearAt }

// Narrow reports whether the link has lately shown a queue, and nothing quick has come since.
func (l *Link) Narrow(now time.Duration) bool {
	return within(now, l.slowAt, Life) && l.slowAt > l.quickAt
}

// JamEnd returns when a jam will be over, unless more is sent or confirmed.
func (l *Link) JamEnd() time.Duration { return min(l.drainedAt-jamQueue, l.clearAt+LongestJam) }

// Jammed reports whether much of what was sent may still be queued.
func (l *Link) Jammed(now time.Duration) bool {
	return l.JamEnd() > now && (!within(now, l.clearAt, lateAfter(l.distance)) || l.Narrow(now))
}

// FilledUntil returns until when what has come keeps a narrow link busy, or 0 if it is not narrow.
func (l *Link) FilledUntil(now time.Duration) time.Duration {
	if !l.Narrow(now) {
		return 0
	}
	return l.filledUntil
}

// IdleAt returns when even the slowest link would have nothing left to carry.
func (l *Link) IdleAt() time.Duration { return max(l.filledUntil, l.drainedAt) }
