package server

import "time"

// A device whose datagrams go unanswered dials, which costs as much as ten reads. If an overloaded server took those dials they would keep it
// overloaded, and fill it, and shut out the devices that have no other way. See journal/shedding-dials.md.
const (
	// strainedFor is how long after its reader was behind a mailbox takes a dial for the result of that.
	strainedFor = 2 * time.Second
	// One part in keptForNeed of the connections is kept from a crowd's dials that can wait. Up to loneDials in
	// loneWithin are no crowd: those devices' datagrams were lost elsewhere, and waiting would only make their news late.
	keptForNeed           = 4
	loneDials, loneWithin = 32, time.Minute
	// A full mailbox gives a newcomer the place of a connection that has been idle for turnAfter.
	turnAfter = 5 * time.Second
	// Most of those that lose their place dial again. So it changes no more of them than all in turnRound, or mostTurns a second.
	turnRound = 30 * time.Second
	mostTurns = 400
	// While its reader is behind, each counts as strainedTurn.
	strainedTurn = 4
)

// ticketsQueue reports whether dials for tickets have just been found waiting. A datagram that says so costs far less than turning a dial away.
func (s *Server) ticketsQueue() bool { return s.now() < time.Duration(s.ticketsQueueUntil.Load()) }

// sheds reports whether a dial that can wait is turned away, by a server that mayShed.
func (s *Server) sheds() bool {
	g, now := &s.gate, s.now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if now >= g.hedgesUntil {
		g.hedges, g.hedgesUntil = 0, now+loneWithin
	}
	g.hedges++
	return g.hedges > loneDials || s.datagrams.Load().behindWithin(strainedFor)
}

// mayShed reports whether the server is behind, or nearly full.
func (s *Server) mayShed() bool {
	return s.datagrams.Load().behindWithin(strainedFor) || s.gate.count() >= s.limits.Conns-s.limits.Conns/keptForNeed
}

// idlest returns the connection whose turn it is to leave a full mailbox, or nil. It needs the gate's lock.
// Without turns, a device that has no ticket could never get one. A relay gives none, since its connections are there to be idle.
func (s *Server) idlest() (idlest *conn) {
	g, now := &s.gate, s.now()
	if s.handler == nil || g.leaving == maxLeaving || g.turnsPaid > now+time.Second {
		return nil
	}
	for c := range g.sample {
		// One that has just been given a ticket may not need to come back.
		if c.isIdle() && (idlest == nil || c.ticketed && !idlest.ticketed || c.ticketed == idlest.ticketed && c.silence() > idlest.silence()) {
			idlest = c
		}
	}
	if idlest != nil {
		g.turnsPaid = max(g.turnsPaid, now) + s.turnGap()
	}
	return idlest
}

func (s *Server) turnGap() time.Duration {
	gap := max(turnRound/time.Duration(s.limits.Conns), time.Second/mostTurns)
	if s.datagrams.Load().behind() {
		gap *= strainedTurn
	}
	return gap
}

func (c *conn) isIdle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.joined.Load() && c.silence() >= turnAfter && !c.midFrame.Load() && c.request == noRequest && !c.writing
}
