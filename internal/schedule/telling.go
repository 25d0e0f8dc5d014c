package schedule

import "keystead.example/keystead/internal/wire"

// A mailbox's answer tells of peers' news only if they deposit there. They all do in the usual ones. Any other
// is empty or out of date unless they had a reason to use it, however promptly it answers.

// TellingAnswers counts the answers that have come from mailboxes where peers deposit.
func (s *Scheduler) TellingAnswers() uint64 { return s.tellingAnswers }

// isShared reports whether a mailbox is a usual one for peers too, which one of a new list is not until they have heard of that.
func (s *Scheduler) isShared(l *link) bool {
	return s.isUsual(l) && (s.atlas == nil || !s.atlas.Unannounced(l.Path))
}

// noteAnswer follows a mailbox's answer, once its slots have been read.
func (s *Scheduler) noteAnswer(l *link) {
	elsewhere := func(p *peer) bool { return !l.box.HoldsLatestOf(p.Peer) }
	if s.isShared(l) || !s.OnlyVisits(l.Path) && !s.anyPeer(elsewhere) {
		s.tellingAnswers++
	}
	s.usualRead = s.usualRead || s.isShared(l)
}

// mustSettle reports whether the round has to see a mailbox work or fail. Until one of the usual ones has
// answered, it can know neither its peers' news nor whether to ask them to go further.
func (s *Scheduler) mustSettle(l *link) bool {
	return l.Role == wire.Mailbox && !s.usualRead && s.isShared(l) && !s.allAnswered()
}

// askToFollow has the stand-ins show how deep this device has had to go, if peers can read that nowhere else.
// Its slots there may have been written before it knew.
func (s *Scheduler) askToFollow() {
	if s.anyLink(func(l *link) bool { return l.box != nil && s.isUsual(l) && l.works() }) {
		return
	}
	for _, p := range s.peers {
		if p.presence != here {
			s.waitsForNews(p)
		}
	}
}

// AwaitsMailbox reports whether a mailbox where peers deposit has taken a request and not answered it yet.
func (s *Scheduler) AwaitsMailbox() bool {
	return s.anyLink(func(l *link) bool { return l.box != nil && l.box.Outstanding() && s.isShared(l) })
}
