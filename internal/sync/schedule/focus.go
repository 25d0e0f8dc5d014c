package schedule

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// What peers say to each other reaches a device once by each of its paths. That can be more than a narrow link
// carries, and a server queues it for as long as the connection lasts. So a device whose link is full of such
// chatter closes all but the paths that it needs to catch up. That also discards what was queued on the others.

type focus struct {
	chatterUntil time.Duration // when half of the slowest link would have carried it
	focusedUntil time.Duration
	// chatterSince is since when the link has been full of it, with no piece of a transfer and no new revision.
	chatterSince time.Duration
}

// noteChatter follows a message that has come. Packets as long as a piece are not counted, since most were asked for.
func (s *Scheduler) noteChatter(message wire.Message) {
	p, ok := message.(*wire.Packet)
	if _, isRange := message.(*wire.Range); isRange || ok && len(p.Data) >= exchange.Segment || s.chatterUntil < s.clock.Now+tuning.ChatterLimit {
		s.chatterSince = s.clock.Now
	}
	if !ok || len(p.Data) >= exchange.Segment {
		return
	}
	s.chatterUntil = min(max(s.chatterUntil, s.clock.Now)+2*gauge.SlowestTime(link.SizeOf(message)), s.clock.Now+2*tuning.ChatterLimit)
	if s.chatterUntil > s.clock.Now+tuning.ChatterLimit && s.peers.CatchesUp() {
		s.focusedUntil, s.dials.standingBy = s.clock.Now+tuning.FocusFor, false
	}
}

// idleAt returns when the link will have had nothing to carry for a while.
func (s *Scheduler) idleAt() time.Duration { return s.links.Own.IdleAt() + tuning.LiveFor }

// focusPaths returns those of the wanted paths to keep open.
func (s *Scheduler) focusPaths(want []*link.Link) []*link.Link {
	if s.focusedUntil <= s.clock.Now {
		return want
	}
	partners := s.peers.That(s.peers.IsPartner)
	// A server that drips makes the link seem narrow, but does not keep it busy.
	// Once it has caught up, others may need it for an attachment, on paths that it has closed.
	if !slices.ContainsFunc(partners, s.peers.MustFetchFrom) || s.round.hurry || !s.links.Narrow() || s.clock.Passed(s.idleAt()) {
		s.focusedUntil = 0
		return want
	}
	if s.clock.Passed(max(s.chatterSince, s.round.advancedAt) + gauge.LongestJam) {
		s.discardQueues()
		return want
	}
	// The path that has last brought something new has the shortest queue.
	slices.SortStableFunc(partners, func(a, b *peer.Peer) int { return cmp.Compare(b.SpokeAt, a.SpokeAt) })
	var kept []*link.Link
	for _, p := range partners {
		if !slices.ContainsFunc(kept, p.HeardBy) {
			kept = append(kept, p.Via.Link)
		}
	}
	// Peers leave an earlier place once this device knows of the current one.
	place, _ := s.replica.Places.Rendezvous()
	current := func(l *link.Link) bool { return l.Place == place && !l.Failing }
	if i := slices.IndexFunc(want, current); i >= 0 && !slices.ContainsFunc(kept, current) {
		kept = append(kept, want[i])
	}
	if !slices.ContainsFunc(want, func(l *link.Link) bool { return slices.Contains(kept, l) }) {
		return want
	}
	return slices.DeleteFunc(want, func(l *link.Link) bool { return !slices.Contains(kept, l) })
}

// discardQueues connects afresh, when even the paths that were kept bring only chatter. The answers that this
// device waits for lie behind all that its servers have queued.
func (s *Scheduler) discardQueues() {
	s.chatterSince = s.clock.Now
	for _, l := range s.links.All {
		if l.Open && l.Role != wire.Direct {
			s.reconnect(l)
		}
	}
}
