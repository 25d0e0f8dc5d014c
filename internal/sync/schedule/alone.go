package schedule

import (
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// A server says, as a path comes up, if nobody else is in the channel. When all do, a round
// need not wait out the peers' silence. That only ends a wait: what the round then proves rests on the mailboxes' receipts.

func (rd *round) noteAlone(l *link, welcome *wire.Welcome) {
	if l.aloneAt = 0; welcome != nil && welcome.Alone {
		l.aloneAt = rd.s.now
	}
}

func (rd *round) aloneOn(l *link) bool { return l.welcomed && l.aloneAt >= rd.roundAt }

// unheardOn reports whether a short visit can leave out what it would send on a link only in case a peer listens.
// One that has come since speaks first.
func (rd *round) unheardOn(l *link) bool { return rd.hurry && rd.aloneOn(l) }

// unlessDeserted cuts short a wait for a peer's answer, if no open path has anyone who could give it.
// A peer that is starting at the same moment, near by, still gets the least wait.
func (rd *round) unlessDeserted(until time.Duration) time.Duration {
	s := rd.s
	// While a relay is open nobody is greeted by mailbox, and a peer that reaches only those deposits there.
	peopled := func(l *link) bool { return l.open && !rd.aloneOn(l) && (l.box == nil || !s.relayOpen()) }
	if s.anyPeer(isHere) || s.anyLink(peopled) {
		return until
	}
	return min(until, rd.roundAt+tuning.minPatience)
}

// deserted reports whether not even a call could reach a peer.
func (rd *round) deserted() bool {
	return !rd.s.anyPeer(isHere) && !rd.s.anyLink(func(l *link) bool { return l.open && !rd.aloneOn(l) })
}

// mailboxesDeserted reports whether all the mailboxes in use say so. The round will then have to read the further ones too.
func (rd *round) mailboxesDeserted() bool {
	s := rd.s
	used := func(l *link) bool { return l.wanted && l.Role == wire.Mailbox }
	return !s.allAnswered() && s.anyLink(used) && !s.anyLink(func(l *link) bool { return used(l) && !rd.aloneOn(l) })
}
