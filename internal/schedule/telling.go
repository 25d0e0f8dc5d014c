package schedule

import (
	"slices"

	"keystead.example/keystead/internal/replica"
)

// A mailbox's answer tells of peers' news only if they deposit there. They do in the usual ones of the place where
// they are, which is an earlier one until they hear of a removal or a new list. So a round needs an answer from each
// place where a peer may be. Any other mailbox is empty or out of date, however promptly it answers, unless peers follow.

// telling is what the mailboxes have shown in a round.
type telling struct {
	read []*link // those that have answered
	// awaited lists the usual mailboxes of the places where none has answered.
	awaited []*link
	counted bool
}

// TellingAnswers counts the rounds in which mailboxes have answered wherever peers may deposit.
func (s *Scheduler) TellingAnswers() uint64 { return s.tellingAnswers }

// noteAnswer follows a mailbox's answer.
func (s *Scheduler) noteAnswer(l *link) {
	t := &s.telling
	if !slices.Contains(t.read, l) {
		t.read = append(t.read, l)
	}
}

// reviewAnswers works out which places have yet to answer. It waits for the map, since an answer may have moved the vault.
func (s *Scheduler) reviewAnswers() {
	if s.atlas == nil {
		return
	}
	t := &s.telling
	told := len(t.read) > 0
	t.awaited = nil
	for i, depot := range s.atlas.Depots() {
		if slices.ContainsFunc(depot.Routes, s.wasRead) {
			continue
		}
		for _, route := range depot.Routes {
			t.awaited = append(t.awaited, s.routed[route])
		}
		if i == 0 {
			told = told && slices.ContainsFunc(t.read, s.isFollowed)
		} else {
			told = told && (depot.MayFail || len(depot.Routes) == 0)
		}
	}
	if told && !t.counted {
		t.counted = true
		s.tellingAnswers++
	}
}

func (s *Scheduler) wasRead(route int) bool { return slices.Contains(s.telling.read, s.routed[route]) }

// Stranded returns the peers that are still on an earlier list, none of whose usual mailboxes has answered in this round.
func (s *Scheduler) Stranded() []*replica.Peer {
	if s.atlas == nil {
		return nil
	}
	return s.atlas.Stranded(s.wasRead)
}

// mustSettle reports whether the round has to see a mailbox work or fail. Until one of the usual ones has
// answered, it can know neither its peers' news nor whether to ask them to go further.
func (s *Scheduler) mustSettle(l *link) bool {
	return slices.Contains(s.telling.awaited, l) && !s.allAnswered()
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
	return slices.ContainsFunc(s.telling.awaited, func(l *link) bool { return l.box != nil && l.box.Outstanding() })
}
