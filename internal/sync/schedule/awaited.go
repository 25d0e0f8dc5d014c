package schedule

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// How long a round gives each server, whether or not it needs the answer. A sync waits on for those that it does: see Inquiry.

func (rd *round) wasRead(route int) bool { return rd.s.dials.routed[route].ShowedAt >= rd.roundAt }

// reviewAnswers works out which mailboxes are awaited. It waits for the map, since an answer may have moved the vault.
func (rd *round) reviewAnswers() {
	s := rd.s
	if s.atlas == nil {
		return
	}
	if s.allAnswered() { // Every step asks, and no mailbox is then awaited.
		rd.awaited = nil
		return
	}
	unread := slices.DeleteFunc(s.atlas.Depots(), func(depot []int) bool { return slices.ContainsFunc(depot, rd.wasRead) })
	rd.awaited = lists.Map(slices.Concat(unread...), func(route int) *link.Link { return s.dials.routed[route] })
}

// waitsFor returns how long the round waits for a server to open, or a mailbox to answer.
func (rd *round) waitsFor(l *link.Link) time.Duration {
	s := rd.s
	var since time.Duration
	// A sync tries every path again, so what failed before it says nothing.
	retried := rd.inquiries > 0 && !s.allAnswered() && l.Wanted && l.Failing && max(l.DroppedAt, l.RefusedAt, l.ShowedAt) < rd.inquiredAt
	switch {
	case retried:
		since = rd.inquiredAt
	case l.Wanted && !l.Open && (!l.Failing || l.LateDial), l.Connecting():
		since = l.Since
	case l.Box != nil && l.Box.Outstanding():
		since = l.Box.SentAt
	default:
		return 0
	}
	if rd.inquiries > 0 {
		since = max(since, rd.inquiredAt)
	}
	grace := max(tuning.LiveFor, 2*s.links.Patience())
	settle := slices.Contains(rd.awaited, l) && !s.allAnswered()
	switch {
	case settle && l.Box != nil && l.Box.ComingUntil > s.clock.Now:
		return l.Box.ComingUntil
	case l.Failing && settle && !s.peers.Any(s.answered):
		return min(since, rd.settledAt()) + tuning.RoundLimit // It may only be late. Asking again does not lengthen that.
	case l.Failing && !retried:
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
