package schedule

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// A server says, as a path comes up, if nobody else is in the channel. When all do, a round
// need not wait out the peers' silence. That only ends a wait: what the round then proves rests on the mailboxes' receipts.

func (rd *round) noteAlone(l *link.Link, welcome *wire.Welcome) {
	if l.AloneAt = 0; welcome != nil && welcome.Alone {
		l.AloneAt = rd.s.clock.Now
	} else {
		l.PeopledAt = rd.s.clock.Now
	}
}

func (rd *round) aloneOn(l *link.Link) bool { return l.Welcomed && l.AloneAt >= rd.roundAt }

// unheardOn reports whether a short visit can leave out what it would send on a link only in case a peer listens.
// One that has come since speaks first.
func (rd *round) unheardOn(l *link.Link) bool { return rd.hurry && rd.aloneOn(l) }

// unlessDeserted cuts short a wait for a peer's answer, if no open path has anyone who could give it.
// A peer that is starting at the same moment, near by, still gets the least wait.
func (rd *round) unlessDeserted(until time.Duration) time.Duration {
	s := rd.s
	// While a relay is open nobody is greeted by mailbox, and a peer that reaches only those deposits there.
	peopled := func(l *link.Link) bool { return l.Open && !rd.aloneOn(l) && (l.Box == nil || !s.links.RelayOpen()) }
	if s.peers.Any(peer.IsHere) || s.links.Any(peopled) {
		return until
	}
	return min(until, rd.roundAt+tuning.MinPatience)
}

// deserted reports whether not even a call could reach a peer.
func (rd *round) deserted() bool {
	return !rd.s.peers.Any(peer.IsHere) && !rd.s.links.Any(func(l *link.Link) bool { return l.Open && !rd.aloneOn(l) })
}

// MayAnswer reports whether a peer has answered, or may be there and only slow: it has lately been, or is always on.
func (s *Scheduler) MayAnswer(id format.DeviceID) bool {
	p := s.peers.Get(id)
	if p == nil {
		return false
	}
	lately := p.Known.Route != wire.Mailbox.String() && s.replica.Since(p.Known.Arrived) < tuning.CallSilent
	return s.answered(p) || !s.round.deserted() && (lately || p.Known.Stated.Beacon != 0 || !s.peers.Any(s.answered))
}

// mailboxesDeserted reports whether all the mailboxes in use say so. The round will then have to read the further ones too.
func (rd *round) mailboxesDeserted() bool {
	s := rd.s
	used := func(l *link.Link) bool { return l.Wanted && l.Role == wire.Mailbox }
	return !s.allAnswered() && s.links.Any(used) && !s.links.Any(func(l *link.Link) bool { return used(l) && !rd.aloneOn(l) })
}
