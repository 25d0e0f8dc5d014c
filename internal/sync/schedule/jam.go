package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
)

// On a slow link answers are late because they are queued. Every path shares that link, so asking again by
// another would only lengthen the queue. While the gauge shows such a queue, a device's timeouts stand still.

// linkLoad is what is known of this device's own link, and how it is shared.
type linkLoad struct {
	own         gauge.Link
	peerTrip    gauge.Trip    // of any peer
	mailboxAt   time.Duration // when one was last asked, or answered
	mailboxRest time.Duration // until when mailboxes have had their share of a narrow link
}

// sizeOf returns about how many bytes a message puts on the link.
func sizeOf(message wire.Message) int {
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
	return size
}

func (s *Scheduler) noteReceived(message wire.Message) {
	var overdueSince time.Duration
	for _, l := range s.links {
		if b := l.box; b != nil && b.Outstanding() && !s.within(b.sentAt, gauge.FilledFor+s.Lag()) {
			overdueSince = max(overdueSince, b.sentAt)
		}
	}
	s.own.Received(sizeOf(message), overdueSince, s.now)
	s.noteChatter(message)
}

// onNetwork takes out of an answer's time what it has spent waiting for this device's processor.
func (c *clock) onNetwork(took time.Duration) time.Duration { return max(took-c.waited, 1) }

// timeServer follows a round trip to a link's server.
func (s *Scheduler) timeServer(l *link, took time.Duration) {
	if l.leastTrip == 0 || l.remembered || took < l.leastTrip {
		l.leastTrip, l.remembered = took, false
	}
	s.measureDistance()
}

// measureDistance goes by the nearest server that has been timed since its path opened.
func (s *Scheduler) measureDistance() {
	var trips []time.Duration
	for _, l := range s.links {
		if l.open && l.leastTrip != 0 && !l.remembered {
			trips = append(trips, l.leastTrip)
		}
	}
	if len(trips) > 0 {
		s.own.SetDistance(slices.Min(trips))
	}
}

func (s *Scheduler) answeredByMailbox(l *link) {
	took := s.onNetwork(s.now - l.box.sentAt)
	s.own.ServerAnswered(l.box.stamp, took, l.leastTrip, s.now)
	s.own.Confirmed(l.box.sentAt, s.now)
	s.timeServer(l, took)
}

// answeredByPeer follows an answer that took so long. No server can make the link look quicker than it is.
func (s *Scheduler) answeredByPeer(took time.Duration) {
	s.peerTrip.Note(took, s.now)
	s.own.PeerAnswered(s.onNetwork(took), s.peerTrip.Least(s.now), s.now)
}

// answeredLate follows the answer to a request that had been given up.
func (s *Scheduler) answeredLate(sentAt time.Duration) {
	s.noteLate(s.now - sentAt)
	s.own.AnsweredLate(sentAt, s.now)
}

func (s *Scheduler) narrow() bool { return s.own.Narrow(s.now) }

// jammed reports whether what can wait should not be sent now. A device that is leaving cannot wait.
func (s *Scheduler) jammed() bool { return s.own.Jammed(s.now) && !s.round.leaving }

// full reports whether the link is so busy, in either direction, that answers must be late.
func (s *Scheduler) full() bool { return s.jammed() || s.own.FilledUntil(s.now) > s.now }

// timedOut reports whether an answer has missed its deadline, and this device's own link is not the reason.
func (s *Scheduler) timedOut(deadline time.Duration) bool {
	return s.passed(deadline) && (!s.full() || s.passed(deadline+gauge.LongestJam))
}

// timedOutWith is timedOut for a peer's answer, which that peer's link may hold up too.
func (s *Scheduler) timedOutWith(p *peer, deadline time.Duration) bool {
	return s.timedOut(deadline) && (p.fullUntil <= s.now || s.passed(deadline+gauge.LongestJam))
}

// seal closes a letter for a live path, and tells its readers if they must be patient.
func (s *Scheduler) seal(letter *format.Letter, enclosed []*history.Node, readers ...*replica.Peer) []byte {
	letter.Full = s.narrow() && s.full()
	return s.x.SealLive(letter, enclosed, readers...)
}

// noteFull follows a letter that is no replay.
func (s *Scheduler) noteFull(p *peer, m mail) {
	if p.fullUntil = 0; m.Full {
		p.fullUntil, p.saidFullAt = s.now+gauge.LongestJam, s.now
	}
}

func (s *Scheduler) loadDeadlines() (deadlines []time.Duration) {
	for _, p := range s.peers {
		deadlines = append(deadlines, p.fullUntil)
	}
	if s.jammed() {
		deadlines = append(deadlines, s.own.JamEnd())
	}
	if s.narrow() {
		deadlines = append(deadlines, s.own.FilledUntil(s.now), s.mailboxesWaitUntil())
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
	if trip := s.peerTrip.Least(s.now); trip != 0 {
		wait = min(wait, max(tuning.liveFor/2, time.Duration(tuning.patienceTrips)*trip))
	}
	return wait
}

// mailboxesWaitUntil returns until when reads and check-ins wait. Each may bring every peer's deposit, so on a
// narrow link they go one at a time. While a peer that is here has something to exchange, they get only a share of it.
func (s *Scheduler) mailboxesWaitUntil() (until time.Duration) {
	if !s.narrow() || s.round.leaving {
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
	rest := time.Duration(tuning.mailboxShare) * gauge.SlowestTime(sizeOf(message))
	s.mailboxAt = s.now
	s.mailboxRest = min(max(s.mailboxRest, s.now)+rest, s.now+tuning.longestRest)
}
