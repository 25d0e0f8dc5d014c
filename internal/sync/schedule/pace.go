package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
)

// pace is how fast one transfer goes. All of a device's paths share one link, so a transfer keeps only
// about a second's worth in flight: enough to fill the link, and little enough for a password to pass.
type pace struct {
	window int
	rate   int // bytes a second; 0 until measured
	// quickest is the least time that a range has taken, and gap a fading memory of the longest between two.
	quickest, gap time.Duration
	queued        bool // a range has had to wait behind others
	eager         bool // the device is joining
	rising        bool // the rate grew much while the last range was under way
	measuredAt    time.Duration
}

// span is a range that has been asked for, or sent.
type span struct {
	id          format.Hash
	offset, end int
	ahead       int // the bytes in flight when it left, itself included
	rate        int // the transfer's, when it left
	at          time.Duration
	data        []byte // if it has come out of turn
}

// flight is the ranges of a transfer that have yet to be answered, oldest first.
type flight struct {
	spans   []span
	movedAt time.Duration // when one was last answered, or the first left
}

// expire forgets an old measure, since the device may be on another network by now.
func (p *pace) expire(now time.Duration) {
	if p.measuredAt != 0 && now-p.measuredAt > tuning.paceLife {
		*p = pace{}
	}
}

func (p *pace) limit() int {
	if p.window == 0 {
		return tuning.firstWindow
	}
	return p.window
}

// target is how long a range should take when the link is full.
func (p *pace) target() time.Duration { return p.quickest + max(tuning.queueTarget, p.quickest) }

// wait is how long to wait for the next answer.
func (p *pace) wait(patience time.Duration) time.Duration {
	return max(2*patience, min(max(3*p.gap, p.target()), tuning.maxStall))
}

func (f *flight) size() (size int) {
	for _, s := range f.spans {
		size += s.end - s.offset
	}
	return size
}

// next returns the range of an item to send or ask for after those in flight, if the window has room for it.
// It is empty if all of the item is in flight.
func (f *flight) next(p *pace, item format.Item, held int, now time.Duration) (next span, room bool) {
	next = span{id: item.ID, offset: held, rate: p.rate, at: now}
	for _, s := range f.spans {
		if s.id == item.ID {
			next.offset = max(next.offset, s.end)
		}
	}
	const piecesInFlight = 4
	piece := min((p.limit()/piecesInFlight+exchange.Segment-1)/exchange.Segment*exchange.Segment, exchange.MaxPiece)
	next.end = min(next.offset+piece, int(item.Size))
	next.ahead = f.size() + next.end - next.offset
	return next, next.ahead <= p.limit() && len(f.spans) < tuning.maxRanges
}

func (f *flight) add(s span) {
	if len(f.spans) == 0 {
		f.movedAt = s.at
	}
	f.spans = append(f.spans, s)
}

// answered takes the oldest range out of flight, and fits the window to the time that it took.
func (f *flight) answered(p *pace, now time.Duration) {
	s := f.spans[0]
	f.spans = slices.Delete(f.spans, 0, 1)
	took := max(now-s.at, time.Microsecond)
	if p.quickest == 0 || took < p.quickest {
		p.quickest = min(took, tuning.liveFor)
	}
	p.queued = p.queued || took > p.quickest+tuning.queueTarget/3
	p.gap, f.movedAt, p.measuredAt = max(now-f.movedAt, p.gap*7/8), now, now
	const maxGrowth = 5 // so that the window opens faster than those of TCP beneath it
	const maxRise = 3
	rate := int(int64(s.ahead) * int64(time.Second) / int64(took))
	fits := int(int64(s.ahead) * int64(p.target()) / int64(took))
	// TCP starts by doubling its rate in each round trip, but only while it has enough to send. So a rate
	// that has risen is expected to rise as much again. When it stops, seconds of data are left queued, which
	// only a newcomer can afford: they would hold up a password, and cost a reader its turn.
	p.rising = s.rate > 0 && rate > s.rate*5/4 && (p.eager || rate > tuning.risingRate)
	runsAhead := p.rising && p.eager
	if runsAhead {
		fits = int(int64(fits) * int64(min(rate, maxRise*s.rate)) / int64(s.rate))
	}
	if took > p.target() && !runsAhead {
		p.window, p.rate = fits, rate
	} else {
		// The first of a burst has little ahead of it, and so shows only that the link is no slower.
		p.window, p.rate = max(p.limit(), min(fits, p.limit()+maxGrowth*(s.end-s.offset))), max(rate, p.rate*7/8)
	}
	p.window, p.rate = min(max(p.window, tuning.minWindow), tuning.maxWindow), max(p.rate, 1)
}

// stallAt returns when a transfer has failed for lack of progress: nothing has come for a while, or
// what was asked for at one pace is coming at a small part of it.
func (f *flight) stallAt(p *pace, patience time.Duration) time.Duration {
	if len(f.spans) == 0 {
		return 0
	}
	wait := p.wait(patience)
	return min(f.movedAt+wait, f.spans[0].at+max(wait, tuning.maxStall, 4*p.target()))
}
