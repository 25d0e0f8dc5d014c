package schedule

import (
	"time"

	"keystead.example/keystead/internal/wire"
)

// A stranger may have been removed, or this device may have, and word of that may lie in any slot of any mailbox.
// So each step towards a stranger waits until the mailboxes have been heard. One that is silent only costs time.
type hearing struct {
	putOff    []putOff
	heardBy   time.Duration // when those steps go ahead in any case
	goesAhead bool          // they are being taken now
}

type putOff struct {
	link *link
	box  *box // of the connection on which it was put off
	step func()
}

// afterMailboxes puts off a step towards a stranger. It is dropped if its link closes, or this device is no longer paired.
func (s *Scheduler) afterMailboxes(l *link, step func()) {
	if s.goesAhead || !s.x.Self().Paired() || len(s.putOff) == 0 && !s.anyLink(isUnheard) {
		step()
		return
	}
	// Strangers can make up keys, so each path has an allowance of its own.
	waiting := 0
	for _, p := range s.putOff {
		if p.link == l {
			waiting++
		}
	}
	if waiting < wire.MaxSlots {
		s.putOff = append(s.putOff, putOff{l, l.box, step})
		s.sooner(&s.heardBy, tuning.liveFor+2*s.patience())
	}
}

// isUnheard reports whether a link is to a mailbox that has yet to show its slots, or their replies.
func isUnheard(l *link) bool {
	return l.Role == wire.Mailbox && l.wanted && !l.failing && (l.box == nil || !l.box.Answered() || l.box.AwaitsReply())
}

// meetWhenHeard takes those steps together, so that nothing is sent to one stranger before another's removals are stored.
func (s *Scheduler) meetWhenHeard() {
	if len(s.putOff) == 0 || s.anyLink(isUnheard) && !s.passed(s.heardBy) {
		return
	}
	steps := s.putOff
	s.hearing = hearing{goesAhead: true}
	for _, p := range steps {
		if p.link.open && p.link.box == p.box && s.x.Self().Paired() {
			p.step()
		}
	}
	s.goesAhead = false
}
