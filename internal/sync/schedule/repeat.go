package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/vault/replica"
)

// A peer on a quick link soon asks again by another path. It is not answered again while the first answer may
// still be on its way.

// repeats is what a peer has been answered, and what it has asked again too soon.
type repeats struct {
	answered   [format.PullRange]answer // by purpose
	remindedAt time.Duration            // when it was last sent the receipts
	// When an answer last brought it a long backlog, and with which statement.
	enclosedAt   time.Duration
	enclosedWith uint64
	held         [format.PullRange]*request
	ranges       []gauge.Span
}

// holdRepeats puts off the requests whose answers may still be on their way. Of a peer's, only the latest is kept.
func (s *Scheduler) holdRepeats() {
	for _, p := range s.peers {
		for purpose, r := range p.held {
			if r == nil || s.mustWait(*r) {
				continue
			}
			p.held[purpose] = nil
			// A peer that has spoken since has probably had the first answer.
			if r.Stated.Counter == p.known.Stated.Counter || r.superseded {
				s.queue(*r)
			}
		}
	}
	s.speaker.greetings, s.serving.pulls = slices.DeleteFunc(s.speaker.greetings, s.holdRepeat), slices.DeleteFunc(s.serving.pulls, s.holdRepeat)
}

func (s *Scheduler) holdRepeat(r request) bool {
	p := r.peer
	switch {
	case r.Purpose == format.PullRange:
		return false
	case r.superseded && s.narrow() && s.full() && !s.copied(p):
		return true // It has lain in a queue, and its sender has moved on.
	case p.answered[r.Purpose].request == r.Mail:
		return false // It is waiting for others, to be answered together.
	case s.mustWait(r):
		p.held[r.Purpose] = &r
		return true
	}
	last := &p.answered[r.Purpose]
	if !s.repeats(r) || !s.within(last.at, tuning.holderWait) {
		last.again = retry{}
	}
	last.at, last.request, last.changes = s.now, r.Mail, s.replica.Changes()
	last.again.backOff(s.now, tuning.repeatGap, tuning.maxStall)
	return false
}

// mustWait reports whether the answer to an earlier request may be queued, on this device's link or on the peer's.
func (s *Scheduler) mustWait(r request) bool {
	last := &r.peer.answered[r.Purpose]
	if s.jammed() && !s.own.HasLeft(last.at) {
		return true
	}
	return last.again.at > s.now && s.repeats(r) && s.replica.Offers.HasRevisionsFor(r.asker()) && !s.round.leaving && !s.mayBeCopied(r.peer)
}

// answer is the latest of one purpose that a peer was given.
type answer struct {
	at      time.Duration
	request *replica.Mail
	changes uint64 // to what this device held by then
	again   retry  // before which the same request waits
}

// repeats reports whether nothing has changed on either side since the same request was answered.
func (s *Scheduler) repeats(r request) bool {
	last := &r.peer.answered[r.Purpose]
	m := last.request
	if m == nil || last.changes != s.replica.Changes() || !slices.Equal(m.Want, r.Want) || !slices.Equal(m.Marks, r.Marks) {
		return false
	}
	return slices.Equal(m.Stated.Frontier(), r.Stated.Frontier()) && slices.Equal(m.Stated.Bases, r.Stated.Bases)
}

// repeatsRange reports whether a peer has asked for a range before, and its piece may still be in the queue.
func (s *Scheduler) repeatsRange(p *peer, r *format.Range) bool {
	p.ranges = slices.DeleteFunc(p.ranges, func(o gauge.Span) bool { return s.own.HasLeft(o.At) })
	offset := int(r.Offset)
	if slices.ContainsFunc(p.ranges, func(o gauge.Span) bool { return o.ID == r.ID && o.Offset <= offset && offset < o.End }) {
		return true
	}
	p.ranges = append(p.ranges[max(len(p.ranges)-gauge.MaxRanges, 0):], gauge.Span{ID: r.ID, Offset: offset, End: offset + int(r.Length), At: s.now})
	s.own.ReaderGets(r.Rate, s.now)
	return false
}
