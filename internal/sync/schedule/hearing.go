package schedule

import (
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// doorkeeper deals with devices that are not peers.
//
// A stranger may have been removed, or this device may have, and word of that may lie in any slot of any mailbox.
// So each step towards a stranger waits until the mailboxes have been heard. One that is silent only costs time.
type doorkeeper struct {
	s *Scheduler

	putOff    []putOff
	heardBy   time.Duration // when those steps go ahead in any case
	goesAhead bool          // they are being taken now
	// answerBy is how long the round waits for strangers, after steps that a silent mailbox has held up.
	answerBy time.Duration
}

type putOff struct {
	link *link
	box  *box // of the connection on which it was put off
	step func()
	at   time.Duration
}

// afterMailboxes puts off a step towards a stranger. It is dropped if its link closes, or this device is no longer paired.
func (dk *doorkeeper) afterMailboxes(l *link, step func()) {
	s := dk.s
	if dk.goesAhead || !s.replica.Self().Paired() || len(dk.putOff) == 0 && !dk.awaitsMailboxes() {
		step()
		return
	}
	// Strangers can make up keys, so each path has an allowance of its own.
	waiting := 0
	for _, p := range dk.putOff {
		if p.link == l {
			waiting++
		}
	}
	if waiting < wire.MaxSlots {
		dk.putOff = append(dk.putOff, putOff{l, l.box, step, s.now})
		// Patience goes by the quickest server, which says nothing of how long the slowest takes to be dialled and read.
		s.sooner(&dk.heardBy, max(dk.shortestHearing(), s.round.settledAt()+tuning.hearFor-s.now))
	}
}

func (dk *doorkeeper) shortestHearing() time.Duration { return tuning.liveFor + 2*dk.s.patience() }

// awaitsMailboxes reports whether a mailbox may yet bring word. After an outage, some wait their turn to be dialled.
func (dk *doorkeeper) awaitsMailboxes() bool {
	return !dk.s.dials.ramp.Over() || dk.s.anyLink(isUnheard)
}

// isUnheard reports whether a link is to a mailbox that has yet to show its slots, or their replies. One that counts as
// failing may only be slow or full.
func isUnheard(l *link) bool {
	if l.box != nil {
		return !l.box.Answered() || l.box.AwaitsReply() || l.box.HasPutOff()
	}
	return l.Role == wire.Mailbox && l.wanted && (!l.failing || l.lateDial)
}

// meetWhenHeard takes those steps together, so that nothing is sent to one stranger before another's removals are stored.
func (dk *doorkeeper) meetWhenHeard() {
	s := dk.s
	if len(dk.putOff) == 0 || dk.awaitsMailboxes() && !s.passed(dk.heardBy) {
		return
	}
	steps := dk.putOff
	dk.putOff, dk.heardBy, dk.goesAhead = nil, 0, true
	for _, p := range steps {
		if p.link.open && p.link.box == p.box && s.replica.Self().Paired() {
			p.step()
			if !s.within(p.at, tuning.liveFor) {
				// The round's other waits are over by now, and the stranger probably waits for that mailbox too.
				dk.answerBy = s.now + dk.shortestHearing() + tuning.liveFor
			}
		}
	}
	dk.goesAhead = false
}
