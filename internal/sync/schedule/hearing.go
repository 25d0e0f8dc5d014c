package schedule

import (
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/membership"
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
	// told is the last roster whose removed devices have been sent word.
	told *membership.Roster
}

type putOff struct {
	link *link.Link
	box  *link.Box // of the connection on which it was put off
	step func()
	at   time.Duration
}

// afterMailboxes puts off a step towards a stranger. It is dropped if its link closes, or this device is no longer paired.
func (dk *doorkeeper) afterMailboxes(l *link.Link, step func()) {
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
		dk.putOff = append(dk.putOff, putOff{l, l.Box, step, s.clock.Now})
		// Patience goes by the quickest server, which says nothing of how long the slowest takes to be dialled and read.
		s.clock.Sooner(&dk.heardBy, max(dk.shortestHearing(), s.round.settledAt()+tuning.HearFor-s.clock.Now))
	}
}

func (dk *doorkeeper) shortestHearing() time.Duration {
	return tuning.LiveFor + 2*dk.s.links.Patience()
}

// awaitsMailboxes reports whether a mailbox may yet bring word. After an outage, some wait their turn to be dialled.
func (dk *doorkeeper) awaitsMailboxes() bool {
	return !dk.s.dials.ramp.Over() || dk.s.links.Any(link.IsUnheard)
}

// meetWhenHeard takes those steps together, so that nothing is sent to one stranger before another's removals are stored.
func (dk *doorkeeper) meetWhenHeard() {
	s := dk.s
	if len(dk.putOff) == 0 || dk.awaitsMailboxes() && !s.clock.Passed(dk.heardBy) {
		return
	}
	steps := dk.putOff
	dk.putOff, dk.heardBy, dk.goesAhead = nil, 0, true
	for _, p := range steps {
		if p.link.Open && p.link.Box == p.box && s.replica.Self().Paired() {
			p.step()
			if !s.clock.Within(p.at, tuning.LiveFor) {
				// The round's other waits are over by now, and the stranger probably waits for that mailbox too.
				dk.answerBy = s.clock.Now + dk.shortestHearing() + tuning.LiveFor
			}
		}
	}
	dk.goesAhead = false
}
