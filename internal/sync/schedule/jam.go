package schedule

import (
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/link"
)

func (s *Scheduler) noteReceived(message wire.Message) {
	var overdueSince time.Duration
	for _, l := range s.links.All {
		if b := l.Box; b != nil && b.Outstanding() && !s.clock.Within(b.SentAt, gauge.FilledFor+s.clock.Lag()) {
			overdueSince = max(overdueSince, b.SentAt)
		}
	}
	s.links.Own.Received(link.SizeOf(message), overdueSince, s.clock.Now)
	s.noteChatter(message)
}

func (s *Scheduler) loadDeadlines() (deadlines []time.Duration) {
	for _, p := range s.peers.All {
		deadlines = append(deadlines, p.FullUntil)
	}
	if s.links.Jammed() {
		deadlines = append(deadlines, s.links.Own.JamEnd())
	}
	if s.links.Narrow() {
		deadlines = append(deadlines, s.links.Own.FilledUntil(s.clock.Now), s.peers.MailboxesWaitUntil())
	}
	return deadlines
}
