package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// A path that is leased is open by datagram alone. It reads, checks in and carries tokens at once. Any larger packet costs
// a dial at both ends, so nothing goes there on the chance that a peer listens: a call finds that out first.

// spareBacklog is the room for small parts in a second mailbox's first answer. It is enough for an edit or two.
const spareBacklog = 2 << 10

// leasing is how a link is carried.
type leasing struct {
	leased   bool
	held     bool // the driver has been told to keep a connection
	missedAt time.Duration
	leasedAt time.Duration
	// remembered says that its round trip is from an earlier run, and so perhaps from another network.
	remembered bool
	gapAt      time.Duration // when a Packet last failed to reach the lease
	deafAt     time.Duration // when the peers were last asked because their calls may have been lost
}

// Leased says whether an open path is without a connection. It follows Opening, and each change.
func (s *Scheduler) Leased(path wire.Path, leased bool) {
	s.replica.Tick()
	l := s.byPath[path]
	if l == nil || !l.open || l.leased == leased {
		return
	}
	if b := l.box; !leased && b != nil && b.Outstanding() {
		b.sentAt, b.stamp = s.now, s.own.Stamp(s.now) // It goes again, and the wait for its datagrams was no round trip.
	}
	switch l.leased = leased; {
	case leased:
		l.remembered, l.leasedAt = l.remembered || !l.welcomed, s.now
		s.measureDistance()
	case l.held:
		l.greet = true
		s.boxes.reviewBoxes(0)
	case s.within(l.missedAt, tuning.maxStall):
		// Somebody has sent what did not fit the lease, and has been heard by nobody.
		// Unless a letter came by another path at that time, it may have been any peer's edit.
		unexplained := s.within(l.gapAt, tuning.liveFor+s.patience()) && !s.anyPeer(func(p *peer) bool { return p.spokeAt+s.sameMoment() >= l.gapAt })
		l.gapAt = 0
		unheard := s.peersThat(func(p *peer) bool { return unexplained || !s.answered(p) || p.presence != here || s.outstanding(p) })
		if len(unheard) > 0 {
			s.speaker.askOn(contact{link: l}, onChance, unheard...)
		}
	}
}

// Missed says that a notice or a packet on a path may have been lost.
func (s *Scheduler) Missed(path wire.Path) {
	s.replica.Tick()
	l := s.byPath[path]
	if l == nil || !l.open {
		return
	}
	// A liar can have this said any number of times.
	var wait time.Duration
	if s.within(l.missedAt, tuning.liveFor) {
		wait = tuning.liveFor
	}
	if !l.greet && !s.restsOn(l) {
		l.greet, l.greetAt = true, s.now+wait
	}
	if l.missedAt = s.now; l.box != nil {
		l.box.noticed = false
		s.sooner(&l.box.readAt, wait)
	}
}

// restsOn reports whether a gap in a lease needs no call, long after the last change: it is only this device's hang-up, or the
// routine calls go there anyway. A call can draw an answer that needs a dial, whose hang-up would cause the next gap.
func (s *Scheduler) restsOn(l *link) bool {
	uncalled := func(p *peer) bool { return s.calls.unsettled(p) && (p.presence != away || p.calls.at == 0) }
	hungUp, routine := s.within(l.leasedAt, tuning.minPatience), !l.standby && !s.anyPeer(uncalled)
	return l.leased && !s.within(s.changedAt(), tuning.callLagging) && (hungUp || routine)
}

// Deafened says that a peer's calls on a path may not have come through. On a relay that is on standby nothing else would make
// up for them: it keeps no deposit, and only silent peers are called there. So the others are asked, though that costs a dial.
func (s *Scheduler) Deafened(path wire.Path) {
	s.replica.Tick()
	l := s.byPath[path]
	if l == nil || !l.open {
		return
	}
	if l.leased {
		l.gapAt = s.now
	}
	if !l.standby || l.box != nil {
		return
	}
	quiet := s.peersThat(func(p *peer) bool { return s.answered(p) && !s.within(p.spokeAt, tuning.liveFor) })
	if len(quiet) > 0 && s.throttle(&l.deafAt, tuning.presentGap) {
		s.replica.Outdate() // Only a new statement shows them where this device listens.
		s.speaker.askOn(contact{link: l}, onChance, quiet...)
	}
}

// Holds reports whether a wanted path should keep a connection. Output.Moved announces a change.
func (s *Scheduler) Holds(path wire.Path) bool {
	l := s.byPath[path]
	return l != nil && l.held
}

// chooseHeld keeps connections where edits stream: to the relays in use, to the mailboxes
// of a list that has no relays, and to any other server by which a peer is speaking. A letter that came by lease
// is no reason to depend on one, since this network may pass only datagrams.
func (s *Scheduler) chooseHeld() {
	relayed := s.anyLink(func(l *link) bool { return l.Role == wire.Relay })
	for _, l := range s.links {
		held := l.wanted && (!l.standby && (l.Role == wire.Relay && !s.onlyProbes(l) || !relayed && s.worthHolding(l)) || !l.leased && s.anyPeer(l.reaches) || s.downloads.triesNext(l))
		if held != l.held {
			// The round or a check-in may have been waiting for its connection.
			l.held, s.out.Moved, s.again = held, true, s.again || l.leased && l.open
			if l.leased && l.box != nil {
				s.sooner(&l.box.reviewAt, 0)
			}
		}
	}
}

// onlyProbes reports whether a spare relay is wanted only to show when an outage ends. A datagram does that, and
// the usual relays then get the handshakes.
func (s *Scheduler) onlyProbes(l *link) bool {
	return l.spare && (l.failing || !l.held && (s.round.mustering != nil || s.outruns(l)))
}

// worthHolding reports whether a mailbox that stands in for relays gets a connection. For a
// short visit the first is enough: peers are called on the others, by datagram. Even that dial ends if nobody is there.
func (s *Scheduler) worthHolding(l *link) bool {
	if l.leased && s.round.aloneOn(l) {
		return l.held && !s.round.hurry
	}
	return l.held || l.rank == 0 || !s.round.hurry
}

// reaches reports whether a peer is here, and last spoke by this link.
func (l *link) reaches(p *peer) bool { return p.presence == here && p.via != nil && p.via.link == l }

// callLeased stands in for the greeting on a leased link. One that is about to have a connection is greeted then.
// A peer that agrees and has only lost its path is left alone: every answer is a dial, and the next edit will call it.
func (s *Scheduler) callLeased(l *link, readers []*peer) {
	if l.held {
		return
	}
	readers = slices.DeleteFunc(readers, func(p *peer) bool { return p.presence == unsure && !s.calls.unsettled(p) })
	for _, p := range readers {
		s.calls.expect(p)
	}
	s.calls.callOn(l, readers)
}

// connecting reports whether a link is open, and yet cannot do what it is wanted for.
// A mailbox with nobody else in its channel has nothing to stream.
func (l *link) connecting() bool {
	deserted := l.box != nil && l.welcomed && l.aloneAt != 0
	return l.open && l.leased && (l.held && !deserted || !l.welcomed && l.box == nil)
}

// isAnswering reports whether part of a mailbox's first answer has come by datagram, or its handshake has just ended.
// Further mailboxes that were asked now would only send the same behind it.
func (s *Scheduler) isAnswering(l *link) bool {
	switch {
	case l.box == nil || l.box.Answered():
		return false
	case l.leased:
		return l.welcomed && s.within(l.box.sentAt, tuning.liveFor)
	}
	return !l.welcomed && s.within(l.box.sentAt, min(s.patience(), tuning.liveFor))
}

// outruns reports whether a spare link is up before a usual one only because it needs no handshake. That is no reason to use it.
func (s *Scheduler) outruns(l *link) bool {
	unused := l.standby || l.spare && l.Role == wire.Relay && !l.held && s.dials.trustUntil != 0
	return unused && l.leased && s.anyLink(func(o *link) bool { return o.Role == l.Role && o.wanted && !o.spare && !o.welcomed && !o.failing })
}

// hedge has a second mailbox send a short backlog too, so that one lost datagram does not cost a wake a round trip.
// One on standby is asked for no more than that, since it would only repeat what the usual ones have sent.
func (s *Scheduler) hedge(l *link, read *wire.ReadBox) *wire.ReadBox {
	hedged := func(o *link) bool { return o.box != nil && o.box.hedged && !o.box.Answered() }
	if l.leased && read.Backlog == 0 && !l.box.Answered() && !s.anyLink(hedged) {
		read.Backlog, l.box.hedged = spareBacklog, true
	}
	if l.standby {
		read.Backlog = min(read.Backlog, spareBacklog)
	}
	return read
}
