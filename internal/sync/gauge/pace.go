package gauge

import (
	"cmp"
	"time"
)

const (
	firstWindow, minWindow, maxWindow = 16 << 10, 8 << 10, 3 << 20
	piecesInFlight                    = 4
	// queueTarget is how long a transfer lets its ranges queue, or one round trip if that is more.
	queueTarget = 600 * time.Millisecond
	// maxGrowth is how many bytes the window gains for each that is delivered: it must open faster than TCP's beneath it.
	maxGrowth = 5
	// startTrips is the queue, in round trips, that a transfer keeps while TCP gathers speed.
	startTrips = 2
	// longestTrip bounds the delay that is put down to distance, and crowdedTrip does so while a link is full.
	longestTrip, crowdedTrip = 12 * time.Second, 1500 * time.Millisecond
	// MaxStall bounds the wait for the next piece from a source that is not far away.
	MaxStall = 5 * time.Second
)

// Pace is how fast one transfer goes. Its window is the delivered rate times the round trip and a short queue:
// enough to fill the link, and little enough for a password to pass. The zero Pace is for a download.
type Pace struct {
	window int
	rate   int // bytes a second; 0 until measured
	// least is the least time that a range has taken, and leastSize that range's size.
	least      time.Duration
	leastSize  int
	network    time.Duration // the round trip of a small message, if that is known
	writes     bool          // each range is written to a disk before it is answered
	gap        time.Duration // a fading memory of the longest between two answers
	crowded    bool
	grown      bool // a range has taken clearly longer than the least, which no fixed delay explains
	queued     bool
	measuredAt time.Duration
	start      start
}

// start follows a transfer's first rounds. TCP doubles its rate in each round trip, but only while it has enough to send.
// Until the rate stops rising, a queue is therefore TCP's, and says nothing about the link.
type start struct {
	over       bool
	roundAt    time.Duration // a round ends with the answer to a range that left after this
	best, last int           // the highest rate of this round, and of the one before
}

func (s *start) note(sentAt, now time.Duration, rate int) {
	if sentAt >= s.roundAt {
		s.over = s.over || s.best < s.last+s.last/2
		s.roundAt, s.last = now, s.best
	}
	s.best = max(s.best, rate)
}

// Upload returns the pace of an upload to a mailbox that is a round trip away.
func Upload(roundTrip time.Duration) Pace { return Pace{network: roundTrip, writes: true} }

// Reached gives the round trip of a small message to the source. The first ranges may all queue behind another
// reader's, and would then make it seem far away.
func (p *Pace) Reached(roundTrip time.Duration) {
	p.network = cmp.Or(p.network, roundTrip)
}

// SetCrowded says whether the link at either end is full. Even the quickest range may then have queued.
func (p *Pace) SetCrowded(crowded bool) { p.crowded = crowded }

// Expire forgets an old measure.
func (p *Pace) Expire(now time.Duration) {
	if p.measuredAt != 0 && now-p.measuredAt > Life {
		*p = Pace{}
	}
}

// Window returns how many bytes may be in flight.
func (p *Pace) Window() int { return cmp.Or(p.window, firstWindow) }

// Rate returns the bytes delivered in a second, or 0 if that has not been measured.
func (p *Pace) Rate() int { return p.rate }

// Trip returns the least time that a range has taken.
func (p *Pace) Trip() time.Duration { return p.least }

// Distance returns the round trip of a small message to the source, or 0 if that is not known.
func (p *Pace) Distance() time.Duration { return min(p.network, p.least) }

// MeasuredAt returns when a range was last answered.
func (p *Pace) MeasuredAt() time.Duration { return p.measuredAt }

// Queued reports whether round trips have grown by more than distance explains, so that a link limits the transfer.
func (p *Pace) Queued() bool { return p.queued }

// Rising reports whether the transfer is still gathering speed, so that its rate is not yet the source's.
func (p *Pace) Rising(now time.Duration) bool {
	return !p.start.over && within(now, p.measuredAt, p.target())
}

// EndsSoon reports whether the bytes that are left will have come before a source at some distance could gather speed.
func (p *Pace) EndsSoon(left int, trip time.Duration) bool {
	const tripsToSpeed = 6
	return p.rate != 0 && timeFor(left, p.rate) < tripsToSpeed*min(trip, 2*farthest)
}

// Follow starts at the window of the transfer that this one takes over from, since the link is the same.
func (p *Pace) Follow(earlier *Pace) { p.window = max(p.window, earlier.window) }

// Stalled follows a wait in vain. The source may only have been slow, so it gets longer next time.
func (p *Pace) Stalled(patience time.Duration) {
	p.gap, p.window, p.queued = max(2*p.gap, patience), minWindow, p.rate != 0
}

// Late follows an answer that came after it was given up. Without it, a far source would never be measured.
func (p *Pace) Late(took, now time.Duration) {
	if p.rate == 0 {
		p.noteTrip(took, 0)
		p.measuredAt = now
	}
}

// Wait returns how long to wait for the next answer.
func (p *Pace) Wait(patience time.Duration) time.Duration {
	return max(2*patience, min(max(3*p.gap, p.target()), MaxStall), p.least*3/2)
}

// Gap returns about the longest that has lately passed between two answers.
func (p *Pace) Gap() time.Duration { return p.gap }

// piece returns the size to cut ranges to. Each may cost a mailbox a write to disk, so an upload's window has only two.
func (p *Pace) piece() int {
	if p.writes {
		return p.Window() / 2
	}
	return p.Window() / piecesInFlight
}

// leastQueued reports whether even the quickest range has probably waited in a queue.
func (p *Pace) leastQueued() bool { return p.crowded && p.grown && p.least > crowdedTrip }

// base is how long a range takes with no queue on the link. In an upload, it also waits for the write of the one before.
func (p *Pace) base() time.Duration {
	if p.leastQueued() {
		return crowdedTrip
	}
	if !p.writes || p.rate == 0 {
		return p.least
	}
	disk := max(p.least-p.network-timeFor(p.leastSize, p.rate), 0)
	return p.least + disk
}

// target is how long a range should take when the link is full.
func (p *Pace) target() time.Duration { return p.base() + max(queueTarget, p.base()) }

func (p *Pace) noteTrip(took time.Duration, size int) {
	if p.least == 0 || took < p.least {
		p.least, p.leastSize = min(took, longestTrip), size
	}
}

// measure fits the window to the time that a range took.
func (p *Pace) measure(s Span, gap, now time.Duration) {
	took := max(now-s.At, time.Microsecond)
	rate := max(scale(s.ahead, time.Second, took), 1)
	p.noteTrip(took, s.size())
	p.grown = p.grown || took > p.least+queueTarget/3
	p.start.note(s.At, now, rate)
	p.start.over = p.start.over || p.leastQueued()
	p.gap, p.measuredAt = max(gap, p.gap*7/8), now

	// The least trip, without the time for that range's own bytes, is distance.
	distance := max(p.least-timeFor(p.leastSize, p.start.best), 0)
	if p.network != 0 {
		distance = min(p.least, p.network)
	}
	queue, startQueue := max(took-distance, 1), startTrips*distance
	fits := scale(s.ahead, p.target(), took)
	if !p.start.over {
		fits = max(fits, scale(s.ahead, startQueue, queue))
	}
	p.queued = p.queued || queue > queueTarget/3 && (p.start.over || queue > startQueue)
	if fits < s.ahead {
		p.window, p.rate = fits, rate
	} else {
		// The first of a burst has little ahead of it, and so shows only that the link is no slower.
		p.window, p.rate = max(p.Window(), min(fits, p.Window()+maxGrowth*s.size())), max(rate, p.rate-p.rate/8)
	}
	p.window = min(max(p.window, minWindow), maxWindow)
}

// room is the window, rounded up so that it never holds one range alone, which would leave the link idle.
func (p *Pace) room(piece int) int { return max(p.Window(), 2*piece) }
