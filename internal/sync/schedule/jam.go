package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
)

// On a slow link answers are late because they are queued. Every path shares that link, so asking again by
// another would only lengthen the queue. A device therefore reckons how long the slowest link would need for
// what it sends and receives. While that explains the wait, its timeouts stand still.

// linkLoad is what is known of this device's own link.
type linkLoad struct {
	unconfirmed []burst
	drainedAt   time.Duration // when the slowest link would have carried all that was sent
	clearAt     time.Duration // all that was sent before this has left
	filledUntil time.Duration // when it would have carried all that has come
	// When an answer last showed a queue, and last showed none.
	slowAt, quickAt time.Duration
	// quickestTrip is the least that a peer has lately taken to answer, as of quickestAt.
	quickestTrip, quickestAt time.Duration
	mailboxAt                time.Duration // when one was last asked, or answered
	mailboxRest              time.Duration // until when mailboxes have had their share of a narrow link
}

// burst is the time on the slowest link of what one Flush has sent.
type burst struct{ at, takes time.Duration }

// slowestTime returns how long the slowest link needs for a message.
func slowestTime(message wire.Message) time.Duration {
	size := 200 // of what is around the data
	addParts := func(parts []wire.Part) {
		for _, part := range parts {
			size += len(part.Data)
		}
	}
	switch m := message.(type) {
	case *wire.Packet:
		size += len(m.Data)
	case *wire.Upload:
		size += len(m.Data)
	case *wire.Range:
		size += len(m.Data)
	case *wire.CheckIn:
		size += len(m.Slot.Head)
		addParts(m.Upload)
	case *wire.CheckedIn:
		for _, slot := range m.Slots {
			size += len(slot.Head)
		}
		for _, slot := range m.Backlog {
			addParts(slot.Parts)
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

func (s *Scheduler) noteReceived(message wire.Message) {
	// A long message shows only when all of it has come, so what is seen counts twice. A short one may have
	// waited for the processor instead.
	takes := max(2*slowestTime(message), tuning.gather)
	s.filledUntil = min(max(s.filledUntil, s.now)+takes, s.now+tuning.filledFor)
	// The answers that would show the link to be narrow may never come.
	overdue := func(l *link) bool {
		return l.box != nil && l.box.Outstanding() && !s.within(l.box.sentAt, tuning.filledFor) && l.box.sentAt > s.quickAt
	}
	if s.filledUntil == s.now+tuning.filledFor && (s.narrow() || s.anyLink(overdue)) {
		s.slowAt = s.now
	}
	s.noteChatter(message)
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

// answeredByPeer follows an answer that took so long. No server can make the link look quicker than it is.
func (s *Scheduler) answeredByPeer(took time.Duration) {
	if took < tuning.jamAfter/2 {
		s.quickAt = s.now
	}
	if took < s.quickestTrip || !s.within(s.quickestAt, tuning.tripLife) {
		s.quickestTrip, s.quickestAt = took, s.now
	}
}

// answeredLate follows the answer to a request that had been given up. If much came before it, and nothing quickly,
// it was probably queued on this device's link.
func (s *Scheduler) answeredLate(sentAt time.Duration) {
	s.noteLate(s.now - sentAt)
	if s.quickAt < sentAt && s.filledUntil > s.now+tuning.filledFor/3 {
		s.slowAt = s.now
	}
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

// narrow reports whether the link has lately shown a queue, and nothing quick has come since.
func (s *Scheduler) narrow() bool { return s.within(s.slowAt, tuning.paceLife) && s.slowAt > s.quickAt }

// jamEnd returns when a jam will be over, unless more is sent or confirmed.
func (s *Scheduler) jamEnd() time.Duration {
	return min(s.drainedAt-tuning.jamQueue, s.clearAt+tuning.longestJam)
}

// jammed reports whether much of what was sent may still be queued.
func (s *Scheduler) jammed() bool {
	overdue := !s.within(s.clearAt, tuning.jamAfter) || s.narrow()
	return s.jamEnd() > s.now && overdue && !s.leaving
}

// full reports whether the link is so busy, in either direction, that answers must be late.
func (s *Scheduler) full() bool { return s.jammed() || s.narrow() && s.filledUntil > s.now }

// timedOut reports whether an answer has missed its deadline, and this device's own link is not the reason.
func (s *Scheduler) timedOut(deadline time.Duration) bool {
	return s.passed(deadline) && (!s.full() || s.passed(deadline+tuning.longestJam))
}

// timedOutWith is timedOut for a peer's answer, which that peer's link may hold up too.
func (s *Scheduler) timedOutWith(p *peer, deadline time.Duration) bool {
	return s.timedOut(deadline) && (p.fullUntil <= s.now || s.passed(deadline+tuning.longestJam))
}

// seal closes a letter for a live path, and tells its readers if they must be patient.
func (s *Scheduler) seal(letter *format.Letter, enclosed []*history.Node, readers ...*replica.Peer) []byte {
	letter.Full = s.narrow() && s.full()
	return s.x.SealLive(letter, enclosed, readers...)
}

// noteFull follows a letter that is no replay.
func (s *Scheduler) noteFull(p *peer, m mail) {
	if p.fullUntil = 0; m.Full {
		p.fullUntil, p.saidFullAt = s.now+tuning.longestJam, s.now
	}
}

func (s *Scheduler) loadDeadlines() (deadlines []time.Duration) {
	for _, p := range s.peers {
		deadlines = append(deadlines, p.fullUntil)
	}
	if s.jammed() {
		deadlines = append(deadlines, s.jamEnd())
	}
	if s.narrow() {
		deadlines = append(deadlines, s.filledUntil, s.mailboxesWaitUntil())
	}
	return deadlines
}

// transferPatience is how long a source's answer may take. A mailbox's slowness says nothing of that, and a queue
// on this device's link is allowed for by timedOut.
func (s *Scheduler) transferPatience() time.Duration {
	wait := s.patience()
	if !s.strained() {
		wait = min(wait, tuning.maxStall/2)
	}
	if s.within(s.quickestAt, tuning.tripLife) {
		wait = min(wait, max(tuning.liveFor/2, time.Duration(tuning.patienceTrips)*s.quickestTrip))
	}
	return wait
}

// mailboxesWaitUntil returns until when reads and check-ins wait. Each may bring every peer's deposit, so on a
// narrow link they go one at a time. While a peer that is here has something to exchange, they get only a share of it.
func (s *Scheduler) mailboxesWaitUntil() (until time.Duration) {
	if !s.narrow() || s.leaving {
		return 0
	}
	turn := tuning.readTurn
	if s.anyPeer(s.isPartner) {
		until, turn = s.mailboxRest, tuning.longestRest
	}
	if s.catchesUp() {
		until = max(until, s.mailboxAt+2*tuning.longestRest) // Their heads repeat the acts that this device lacks.
	}
	for _, l := range s.links {
		if b := l.box; b != nil && b.Outstanding() {
			until = max(until, b.sentAt+turn)
		}
	}
	return until
}

// catchesUp reports whether this device is getting revisions over a narrow link from a peer that is here.
func (s *Scheduler) catchesUp() bool {
	return s.narrow() && s.anyPeer(func(p *peer) bool { return s.isPartner(p) && s.mustFetchFrom(p) })
}

// isPartner reports whether a peer has lately spoken, and has yet to agree with this device.
func (s *Scheduler) isPartner(p *peer) bool {
	return p.via != nil && s.within(p.spokeAt, tuning.partnerFor) && s.outstanding(p)
}

// chargeMailboxes counts a read, a check-in or its answer against their share.
func (s *Scheduler) chargeMailboxes(message wire.Message) {
	rest := time.Duration(tuning.mailboxShare) * slowestTime(message)
	s.mailboxAt = s.now
	s.mailboxRest = min(max(s.mailboxRest, s.now)+rest, s.now+tuning.longestRest)
}
