package schedule

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// A relay that delivers everything late seems to reach every peer. If the other usual one fails too, the peers meet on a
// third path. They must then keep to that, and not be drawn back by what the slow relay brings afterwards.

// timeCopy follows a link's copy of what first came at some time. A queue at this end is not the link's fault.
func (s *Scheduler) timeCopy(l *link, first time.Duration) {
	if s.ArrivedAt()-first > s.sameMoment() && s.Lag() < tuning.minPatience && !s.narrow() {
		l.trailedAt = s.now
	}
}

// sameMoment is how far apart two honest paths may bring one letter.
func (s *Scheduler) sameMoment() time.Duration { return tuning.minPatience + s.roundTrip() }

// timePush follows a letter from a peer whose latest statement had some counter before it.
func (s *Scheduler) timePush(p *peer, m mail, before uint64) {
	switch {
	case m.Purpose != format.Tell || len(m.Revisions) == 0:
	case m.Progress && s.holdsBack(m.link, p):
		p.via = p.source(m.link, false) // The quicker path has not brought it, and may not carry the acknowledgement.
	case !m.Progress && p.known.Stated.Counter == before:
		s.timeCopy(m.link, s.now-s.replica.Since(p.known.Arrived)) // Its repeat or its deposit has overtaken it.
	}
}

// trails reports whether a link has lately been far behind another.
func (s *Scheduler) trails(l *link) bool { return s.within(l.trailedAt, tuning.trailFor) }

// holdsBack reports whether a relay is slower than the path that a peer is on. To move the peer
// there would end that path's connection, and each edit would then wait to be repeated.
func (s *Scheduler) holdsBack(l *link, p *peer) bool {
	return l.Role == wire.Relay && s.trails(l) && isHere(p) && p.via != nil && !s.trails(p.via.link)
}
