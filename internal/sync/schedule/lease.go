package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/reach"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// A path that is leased is open by datagram alone. It reads, checks in and carries tokens at once. Any larger packet costs
// a dial at both ends, so nothing goes there on the chance that a peer listens: a call finds that out first.

// Leased says whether an open path is without a connection. It follows Opening, and each change.
func (s *Scheduler) Leased(path wire.Path, leased bool) {
	s.replica.Tick()
	l := s.links.ByPath[path]
	if l == nil || !l.Open || l.Leased == leased {
		return
	}
	if b := l.Box; !leased && b != nil && b.Outstanding() {
		b.SentAt, b.Stamp = s.clock.Now, s.links.Own.Stamp(s.clock.Now) // It goes again, and the wait for its datagrams was no round trip.
	}
	switch l.Leased = leased; {
	case leased:
		l.Remembered, l.LeasedAt = l.Remembered || !l.Welcomed, s.clock.Now
		s.links.MeasureDistance()
	case l.Held:
		l.Greet = true
		s.links.ReviewBoxes(0)
	case s.clock.Within(l.MissedAt, tuning.MaxStall):
		// Somebody has sent what did not fit the lease, and has been heard by nobody.
		// Unless a letter came by another path at that time, it may have been any peer's edit.
		unexplained := s.clock.Within(l.GapAt, tuning.LiveFor+s.links.Patience()) && !s.peers.Any(func(p *peer.Peer) bool { return p.SpokeAt+s.peers.SameMoment() >= l.GapAt })
		l.GapAt = 0
		unheard := s.peers.That(func(p *peer.Peer) bool {
			return unexplained || !s.answered(p) || p.Presence != peer.Here || s.peers.Outstanding(p)
		})
		if len(unheard) > 0 && (s.replica.Self().Paired() || s.clock.Within(s.changedAt(), tuning.CallLagging)) {
			s.speaker.askOn(link.Contact{Link: l}, peer.OnChance, unheard...)
		}
	}
}

// Missed says that a notice or a packet on a path may have been lost.
func (s *Scheduler) Missed(path wire.Path) {
	s.replica.Tick()
	l := s.links.ByPath[path]
	if l == nil || !l.Open {
		return
	}
	if l.Outer && l.Standby && !s.round.hurry && s.dials.outer.Need() < reach.Write {
		return // This visit awaits no answer, and the next one reads it again.
	}
	if wait := s.noteGap(l); l.Box != nil {
		l.Box.Noticed = false
		s.clock.Sooner(&l.Box.ReadAt, wait)
	}
}

// noteGap has the peers greeted on a path that may have lost something, and returns how long that waits.
func (s *Scheduler) noteGap(l *link.Link) (wait time.Duration) {
	// A liar can have this said any number of times.
	if s.clock.Within(l.MissedAt, tuning.LiveFor) {
		wait = tuning.LiveFor
	}
	if !l.Greet && !s.restsOn(l) {
		l.Greet, l.GreetAt = true, s.clock.Now+wait
	}
	l.MissedAt = s.clock.Now
	return wait
}

// restsOn reports whether a gap in a lease needs no call, long after the last change: it is only this device's hang-up, or the
// routine calls go there anyway. A call can draw an answer that needs a dial, whose hang-up would cause the next gap.
// Nor does a device that is out need one: whoever lets it in again calls it. On a mailbox on standby, the read finds any news.
func (s *Scheduler) restsOn(l *link.Link) bool {
	uncalled := func(p *peer.Peer) bool { return s.calls.unsettled(p) && (p.Presence != peer.Away || p.Calls.At == 0) }
	hungUp, routine := s.clock.Within(l.LeasedAt, tuning.MinPatience), !l.Standby && !s.peers.Any(uncalled)
	needless := !s.replica.Self().Paired() || l.Standby && l.Box != nil
	return !s.clock.Within(s.changedAt(), tuning.CallLagging) && (needless || l.Leased && (hungUp || routine))
}

// Deafened says that a peer's calls on a path may not have come through. On a relay that is on standby nothing else would make
// up for them: it keeps no deposit, and only silent peers are called there. So the others are asked, though that costs a dial.
func (s *Scheduler) Deafened(path wire.Path) {
	s.replica.Tick()
	l := s.links.ByPath[path]
	if l == nil || !l.Open {
		return
	}
	if l.Leased {
		s.noteGap(l)
		l.GapAt = s.clock.Now
	}
	if !l.Standby || l.Box != nil {
		return
	}
	quiet := s.peers.That(func(p *peer.Peer) bool { return s.answered(p) && !s.clock.Within(p.SpokeAt, tuning.LiveFor) })
	if len(quiet) > 0 && s.clock.Throttle(&l.DeafAt, tuning.PresentGap) {
		s.replica.Statements.Outdate() // Only a new statement shows them where this device listens.
		s.speaker.askOn(link.Contact{Link: l}, peer.OnChance, quiet...)
	}
}

// Holds reports whether a wanted path should keep a connection. Output.Moved announces a change.
func (s *Scheduler) Holds(path wire.Path) bool {
	l := s.links.ByPath[path]
	return l != nil && l.Held
}

// chooseHeld keeps connections where edits stream: to the relays in use, to the mailboxes
// of a list that has no relays, and to any other server by which a peer is speaking. A letter that came by lease
// is no reason to depend on one, since this network may pass only datagrams.
func (s *Scheduler) chooseHeld() {
	relayed := s.links.Any(func(l *link.Link) bool { return l.Role == wire.Relay })
	for _, l := range s.links.All {
		held := l.Wanted && (!l.Standby && (l.Role == wire.Relay && !s.onlyProbes(l) || !relayed && s.worthHolding(l)) || !l.Leased && s.peers.Any(peer.ReachedBy(l)) || s.downloads.TriesNext(l))
		if held != l.Held {
			// The round or a check-in may have been waiting for its connection.
			l.Held, s.out.Moved, s.clock.Again = held, true, s.clock.Again || l.Leased && l.Open
			if l.Leased && l.Box != nil {
				s.clock.Sooner(&l.Box.ReviewAt, 0)
			}
		}
	}
}

// onlyProbes reports whether a relay is wanted only to show when an outage ends. A datagram does that, and the usual relays then get the handshakes.
// While every server is down the first relay gets them all, since that is where peers will meet.
func (s *Scheduler) onlyProbes(l *link.Link) bool {
	if !l.Spare {
		return l.Rank > 0 && l.Failing && s.dials.cutOff != 0 && !s.round.hurry
	}
	return l.Failing || !l.Held && (s.round.mustering != nil || s.outruns(l))
}

// worthHolding reports whether a mailbox that stands in for relays gets a connection. For a
// short visit the first is enough: peers are called on the others, by datagram. Even that dial ends if nobody is there.
func (s *Scheduler) worthHolding(l *link.Link) bool {
	if l.Leased && s.round.aloneOn(l) {
		return l.Held && !s.round.hurry
	}
	return l.Held || l.Rank == 0 || !s.round.hurry
}

// callLeased stands in for the greeting on a leased link. One that is about to have a connection is greeted then.
// A peer that agrees and has only lost its path is left alone: every answer is a dial, and the next edit will call it.
func (s *Scheduler) callLeased(l *link.Link, readers []*peer.Peer) {
	if l.Held {
		return
	}
	readers = slices.DeleteFunc(readers, func(p *peer.Peer) bool { return p.Presence == peer.Unsure && !s.calls.unsettled(p) })
	for _, p := range readers {
		s.peers.Expect(p)
	}
	s.calls.callOn(l, readers)
}

// outruns reports whether a spare link is up before a usual one only because it needs no handshake. That is no reason to use it.
func (s *Scheduler) outruns(l *link.Link) bool {
	unused := l.Standby || l.Spare && l.Role == wire.Relay && !l.Held && s.dials.trustUntil != 0
	return unused && l.Leased && s.links.Any(func(o *link.Link) bool { return o.Role == l.Role && o.Wanted && !o.Spare && !o.Welcomed && !o.Failing })
}
