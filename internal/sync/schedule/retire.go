package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/servers"
)

// A request to retire may have come back with a restored disk, whose slots have its cancelling and later edits. Nobody reads
// those after the removal. So an heir that could sign first reads the leaver's mailboxes afresh, and no answer stands in for them.

// leaverRead says when that began, and when its next round is due.
type leaverRead struct{ began, roundAt time.Duration }

// answerRetirements signs the removals that are due, and starts the reads that come before.
func (s *Scheduler) answerRetirements() {
	var reading map[format.Hash]leaverRead
	mayAnswer := func(p *replica.Peer) bool {
		request := s.replica.Roster().Request(p.Member).Hash
		r, begun := s.leaversRead[request]
		read := begun && s.hasReadLeaver(p, r.began)
		if read && s.clock.Within(r.began, tuning.LeaverReadFor) {
			return true
		}
		if !begun || read {
			r = leaverRead{began: s.clock.Now, roundAt: s.clock.Now}
		}
		// While every peer is here, only a round returns to a mailbox that was down. The gaps double.
		if s.clock.Now >= r.roundAt {
			r.roundAt = s.clock.Now + max(tuning.LeaverReadFor, s.clock.Now-r.began)
			s.round.newRound, s.clock.Again = true, true
		}
		s.clock.Sooner(&s.upkeepAt, r.roundAt-s.clock.Now)
		if reading == nil {
			reading = map[format.Hash]leaverRead{}
		}
		reading[request] = r
		return false
	}
	for _, id := range s.replica.AnswerRetirements(mayAnswer) {
		s.Dismiss(id)
	}
	s.leaversRead = reading
}

// hasReadLeaver reports whether enough of a peer's mailboxes have answered since some time, and none names what this device lacks.
func (s *Scheduler) hasReadLeaver(p *replica.Peer, since time.Duration) bool {
	if s.atlas == nil {
		return false
	}
	announces := func(l *link.Link) bool {
		return l.Box != nil && l.Box.Offer(p) != nil && !s.replica.Graph().HoldsAll(l.Box.Offer(p).Stated.Frontier())
	}
	q, got := Inquiry{s: s, began: since}, 0
	for _, site := range s.atlas.SitesOf(p) {
		read := q.place(site, p).Reads()
		if got += read.Got; !read.Enough() {
			return false
		}
	}
	return (got > 0 || !s.LeavesInMailboxes()) && !slices.ContainsFunc(s.links.All, announces)
}

// LeavesInMailboxes reports whether an edit can count as left in this vault's mailboxes, even if this device is set to use none.
func (s *Scheduler) LeavesInMailboxes() bool {
	return slices.ContainsFunc(s.replica.Places.Sites(), func(s servers.Site) bool { return s.Present && len(s.List.Mailboxes) > 0 })
}
