package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/routes"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/replica"
)

// When no peer answers, the mailboxes speak for them. A peer leaves its statement in every mailbox that it reaches, so
// one that has its slot tells of its news, and an empty one tells nothing. A round is telling once it has read all the
// mailboxes that answer in time, and has found the slot of each peer that is not overdue. One that is has a warning.

// telling is what the mailboxes have shown in a round.
type telling struct {
	read []*link.Link // those that have answered
	// awaited lists those that get the longer wait, since none that has answered can speak for them.
	awaited []*link.Link
	counted bool
}

// TellingAnswers counts the telling rounds.
func (s *Scheduler) TellingAnswers() uint64 { return s.round.tellingAnswers }

// noteAnswer follows a mailbox's answer.
func (rd *round) noteAnswer(l *link.Link) {
	t := &rd.telling
	if !slices.Contains(t.read, l) {
		t.read = append(t.read, l)
	}
}

func (rd *round) wasRead(route int) bool {
	return slices.Contains(rd.telling.read, rd.s.dials.routed[route])
}

// Unfound returns the peers for which neither they nor a mailbox have spoken in this round, unless they are overdue or can have no news.
func (s *Scheduler) Unfound() []*replica.Peer {
	hasSlot := func(route int, p *replica.Peer) bool { return s.x.HasSlot(s.dials.routed[route].Channel, p) }
	return peer.Known(s.peers.That(func(p *peer.Peer) bool {
		found := s.atlas != nil && s.atlas.Found(p.Known, routes.Shown{Answered: s.round.wasRead, HasSlot: hasSlot})
		return !found && !s.answered(p) && !s.replica.Contact.Overdue(p.Known) && !s.replica.Contact.NeverSpoke(p.Known)
	})...)
}

// MailboxAnswered reports whether one that peers may use has answered in this round.
func (s *Scheduler) MailboxAnswered() bool {
	return slices.ContainsFunc(s.round.telling.read, func(l *link.Link) bool { return !s.OnlyVisits(l.Path) })
}

// OnEarlierList reports whether a peer has yet to hear that the owner has replaced its list of servers.
func (s *Scheduler) OnEarlierList(p *replica.Peer) bool {
	return s.atlas != nil && s.atlas.OnEarlierList(p)
}

// reviewAnswers works out which mailboxes are awaited. It waits for the map, since an answer may have moved the vault.
func (rd *round) reviewAnswers() {
	s := rd.s
	if s.atlas == nil {
		return
	}
	awaited := slices.Concat(slices.DeleteFunc(s.atlas.Depots(), func(depot []int) bool { return slices.ContainsFunc(depot, rd.wasRead) })...)
	if rd.hurry && !s.peers.Any(s.answered) {
		for _, p := range s.Unfound() {
			awaited = append(awaited, s.atlas.MailboxesOf(p)...)
		}
	}
	rd.telling.awaited = nil
	for _, route := range awaited {
		if !rd.wasRead(route) {
			rd.telling.awaited = append(rd.telling.awaited, s.dials.routed[route])
		}
	}
}

// judgeRound counts the round if it has become telling. The paths must have been chosen.
func (rd *round) judgeRound() {
	s := rd.s
	unread := func(l *link.Link) bool {
		waits := rd.waitsFor(l) > s.clock.Now || l.Box != nil && l.Box.ReadAt != 0 && !l.Failing
		return l.Role == wire.Mailbox && waits && !slices.Contains(rd.telling.read, l)
	}
	if rd.telling.counted || !s.dials.standingBy && len(s.peers.All) > 0 {
		return
	}
	if s.MailboxAnswered() && !s.links.Any(unread) && len(s.Unfound()) == 0 {
		rd.telling.counted = true
		rd.tellingAnswers++
	}
}

// waitsFor returns how long the round waits for a server to open, or a mailbox to answer.
func (rd *round) waitsFor(l *link.Link) time.Duration {
	s := rd.s
	var since time.Duration
	switch {
	case l.Wanted && !l.Open && (!l.Failing || l.LateDial), l.Connecting():
		since = l.Since
	case l.Box != nil && l.Box.Outstanding():
		since = l.Box.SentAt
	default:
		return 0
	}
	grace := max(tuning.LiveFor, 2*s.links.Patience())
	settle := slices.Contains(rd.telling.awaited, l) && !s.allAnswered()
	switch {
	case l.Failing && settle && !s.peers.Any(s.answered):
		return min(since, rd.settledAt()) + tuning.RoundLimit // It may only be late. Asking again does not lengthen that.
	case l.Failing:
		return 0
	case settle || !s.links.Any(func(o *link.Link) bool { return o.Open }):
		grace = max(grace, tuning.RoundLimit)
	}
	return since + grace
}

// LacksSlot reports whether a mailbox that is in use, and not failing, has no word from this device yet.
func (s *Scheduler) LacksSlot() bool {
	return s.links.Any(func(l *link.Link) bool {
		return l.Role == wire.Mailbox && s.uploads.IsUsual(l) && !l.Failing && (l.Box == nil || l.Box.Written() == 0)
	})
}

// askToFollow has the stand-ins show how deep this device has had to go, if peers can read that nowhere else.
// They need it to know where to leave large deposits. Its slots there may have been written before it knew.
func (rd *round) askToFollow() {
	s := rd.s
	if s.links.Any(func(l *link.Link) bool { return l.Box != nil && s.uploads.IsUsual(l) && l.Works() }) {
		return
	}
	for _, p := range s.peers.All {
		if p.Presence != peer.Here {
			s.peers.WaitsForNews(p)
		}
	}
}

// AwaitsMailbox reports whether a mailbox where peers deposit has taken a request and not answered it yet.
func (s *Scheduler) AwaitsMailbox() bool {
	return slices.ContainsFunc(s.round.telling.awaited, func(l *link.Link) bool { return l.Box != nil && l.Box.Outstanding() })
}
