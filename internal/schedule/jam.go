package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

// On a slow link answers are late because they are queued. Whoever waits then asks again by another path, and
// every path shares that link, so answering each time would lengthen the queue without end. A device therefore
// reckons how long the slowest link would need for all that it has sent and nobody has confirmed. While that is
// long, and confirmations are overdue, it puts off repeated answers and writes to mailboxes.

// uplink is what may still be queued on this device's own link.
type uplink struct {
	unconfirmed []burst
	drainedAt   time.Duration // when the slowest link would have carried it all
	clearAt     time.Duration // all that was sent before this has left
	// When a mailbox's answer last showed a queue, and last showed none.
	slowAt, quickAt time.Duration
	callFrom        int // the link with which the next call begins
}

// burst is the time on the slowest link of what one Flush has sent.
type burst struct{ at, takes time.Duration }

// repeats is what a peer has been answered, and what it has asked again during a jam.
type repeats struct {
	answered   [format.PullRange]answer // by purpose
	remindedAt time.Duration            // when an answer last brought it the receipts
	held       [format.PullRange]*request
	ranges     []span
}

// slowestTime returns how long the slowest link needs for a message.
func slowestTime(message wire.Message) time.Duration {
	size := 200 // of what is around the data
	switch m := message.(type) {
	case *wire.Packet:
		size += len(m.Data)
	case *wire.Upload:
		size += len(m.Data)
	case *wire.CheckIn:
		size += len(m.Slot.Head)
		for _, part := range m.Upload {
			size += len(part.Data)
		}
	}
	return time.Duration(size) * time.Second / time.Duration(tuning.slowestRate)
}

func (s *Scheduler) noteSent(message wire.Message) {
	if s.drainedAt <= s.now || !s.within(s.clearAt, tuning.longestJam) {
		s.unconfirmed, s.drainedAt, s.clearAt = nil, s.now, s.now
	}
	takes := slowestTime(message)
	if last := len(s.unconfirmed) - 1; last >= 0 && s.unconfirmed[last].at == s.now {
		s.unconfirmed[last].takes += takes
	} else {
		s.unconfirmed = append(s.unconfirmed, burst{s.now, takes})
	}
	s.drainedAt += takes
}

// timeToCarry returns how long the slowest link needs for what send sends.
func (s *Scheduler) timeToCarry(send func()) (takes time.Duration) {
	before := len(s.out.Sends)
	send()
	for _, sent := range s.out.Sends[before:] {
		takes += slowestTime(sent.Message)
	}
	return takes
}

// answeredByMailbox is confirmed for what is answered at once. If nothing sent since has been quicker, the link is slow.
func (s *Scheduler) answeredByMailbox(sentAt time.Duration) {
	if !s.within(sentAt, tuning.jamAfter) && !s.within(s.quickAt, s.now-sentAt) {
		s.slowAt = s.now
	} else if s.within(sentAt, tuning.minPatience) {
		s.quickAt = s.now
	}
	s.confirmed(sentAt)
}

// confirmed notes that something has arrived which was sent at a time.
func (s *Scheduler) confirmed(sentAt time.Duration) {
	if sentAt < s.clearAt {
		return
	}
	s.unconfirmed = slices.DeleteFunc(s.unconfirmed, func(b burst) bool { return b.at <= sentAt })
	drainedAt := s.now
	for _, b := range s.unconfirmed {
		drainedAt += b.takes
	}
	s.drainedAt, s.clearAt = min(s.drainedAt, drainedAt), min(sentAt, s.now)
}

// jamEnd returns when a jam will be over, unless more is sent or confirmed.
func (s *Scheduler) jamEnd() time.Duration {
	return min(s.drainedAt-tuning.jamQueue, s.clearAt+tuning.longestJam)
}

func (s *Scheduler) jammed() bool {
	overdue := !s.within(s.clearAt, tuning.jamAfter) || s.narrow()
	return s.jamEnd() > s.now && overdue && !s.leaving
}

// narrow reports whether the link has lately shown a queue, and nothing quick has come since.
func (s *Scheduler) narrow() bool { return s.within(s.slowAt, tuning.paceLife) && s.slowAt > s.quickAt }

// readWaitsUntil returns until when a read waits for another mailbox's answer. Each may bring every peer's deposit.
func (s *Scheduler) readWaitsUntil() (until time.Duration) {
	for _, l := range s.links {
		if b := l.box; b != nil && b.Outstanding() && s.narrow() {
			until = max(until, b.sentAt+tuning.readTurn)
		}
	}
	return until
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
			if r.Stated.Counter == p.Stated.Counter || r.superseded {
				s.queue(*r)
			}
		}
	}
	s.greetings, s.pulls = slices.DeleteFunc(s.greetings, s.holdRepeat), slices.DeleteFunc(s.pulls, s.holdRepeat)
}

func (s *Scheduler) holdRepeat(r request) bool {
	p := r.peer
	switch {
	case r.Purpose == format.PullRange:
		return s.repeatsRange(p, r.Range) && s.jammed() // Its reader asks until it has it.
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
	last.at, last.request, last.changes = s.now, r.Mail, s.x.Changes()
	last.again.backOff(s.now, tuning.repeatGap, tuning.maxStall)
	return false
}

// mustWait reports whether the answer to an earlier request may be queued, on this device's link or on the peer's.
func (s *Scheduler) mustWait(r request) bool {
	last := &r.peer.answered[r.Purpose]
	if s.jammed() && last.at >= s.clearAt {
		return true
	}
	return last.again.at > s.now && s.repeats(r) && s.x.HasRevisionsFor(r.asker()) && !s.leaving && !s.mayBeCopied(r.peer)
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
	if m == nil || last.changes != s.x.Changes() || !slices.Equal(m.Want, r.Want) || !slices.Equal(m.Marks, r.Marks) {
		return false
	}
	return slices.Equal(m.Stated.Frontier(), r.Stated.Frontier()) && slices.Equal(m.Stated.Bases, r.Stated.Bases)
}

// repeatsRange reports whether a peer has asked for a range before, and its piece may still be in the queue.
func (s *Scheduler) repeatsRange(p *peer, r *format.Range) bool {
	p.ranges = slices.DeleteFunc(p.ranges, func(o span) bool { return o.at < s.clearAt })
	offset := int(r.Offset)
	if slices.ContainsFunc(p.ranges, func(o span) bool { return o.id == r.ID && o.offset <= offset && offset < o.end }) {
		return true
	}
	p.ranges = append(p.ranges[max(len(p.ranges)-tuning.maxRanges, 0):], span{id: r.ID, offset: offset, end: offset + int(r.Length), at: s.now})
	if r.Rate != 0 {
		s.confirmed(s.now - tuning.jamAfter/2) // A reader that has measured the link asks only for what keeps the queue short.
	}
	return false
}
