package schedule

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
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
	if _, isRange := message.(*wire.Range); isRange || ok && len(p.Data) >= exchange.Segment || s.chatterUntil < s.now+tuning.chatterLimit {
		s.chatterSince = s.now
	}
	if !ok || len(p.Data) >= exchange.Segment {
		return
	}
	s.chatterUntil = min(max(s.chatterUntil, s.now)+2*gauge.SlowestTime(sizeOf(message)), s.now+2*tuning.chatterLimit)
	if s.chatterUntil > s.now+tuning.chatterLimit && s.catchesUp() {
		s.focusedUntil, s.dials.standingBy = s.now+tuning.focusFor, false
	}
}

// idleAt returns when the link will have had nothing to carry for a while.
func (s *Scheduler) idleAt() time.Duration { return s.own.IdleAt() + tuning.liveFor }

// focusPaths returns those of the wanted paths to keep open.
func (s *Scheduler) focusPaths(want []*link) []*link {
	if s.focusedUntil <= s.now {
		return want
	}
	partners := s.peersThat(s.isPartner)
	// A server that drips makes the link seem narrow, but does not keep it busy.
	// Once it has caught up, others may need it for an attachment, on paths that it has closed.
	if !slices.ContainsFunc(partners, s.mustFetchFrom) || s.round.hurry || !s.narrow() || s.passed(s.idleAt()) {
		s.focusedUntil = 0
		return want
	}
	if s.passed(max(s.chatterSince, s.round.advancedAt) + gauge.LongestJam) {
		s.discardQueues()
		return want
	}
	// The path that has last brought something new has the shortest queue.
	slices.SortStableFunc(partners, func(a, b *peer) int { return cmp.Compare(b.spokeAt, a.spokeAt) })
	var kept []*link
	for _, p := range partners {
		if !slices.ContainsFunc(kept, p.heardBy) {
			kept = append(kept, p.via.link)
		}
	}
	// Peers leave an earlier place once this device knows of the current one.
	place, _ := s.replica.Places.Rendezvous()
	current := func(l *link) bool { return l.place == place && !l.failing }
	if i := slices.IndexFunc(want, current); i >= 0 && !slices.ContainsFunc(kept, current) {
		kept = append(kept, want[i])
	}
	if !slices.ContainsFunc(want, func(l *link) bool { return slices.Contains(kept, l) }) {
		return want
	}
	return slices.DeleteFunc(want, func(l *link) bool { return !slices.Contains(kept, l) })
}

// discardQueues connects afresh, when even the paths that were kept bring only chatter. The answers that this
// device waits for lie behind all that its servers have queued.
func (s *Scheduler) discardQueues() {
	s.chatterSince = s.now
	for _, l := range s.links {
		if l.open && l.Role != wire.Direct {
			s.out.Drop = append(s.out.Drop, l.Path)
			s.lose(l)
		}
	}
}
