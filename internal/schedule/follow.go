package schedule

import (
	"keystead.example/keystead/internal/routes"
	"keystead.example/keystead/internal/wire"
)

// A device that can reach no usual mailbox asks its peers to follow it to further ones. It believes
// those only once each peer has answered there, since one that followed earlier may have gone back.

// following is what a peer has asked of this device.
type following struct {
	depth        uint8  // of mailboxes, as in its latest statement
	deepenedWith uint64 // the first of this device's counters since that last grew
}

// keepRequest begins or ends the request, and returns the depth to state, given that of the stand-ins.
func (s *Scheduler) keepRequest(depth uint8) uint8 {
	usual := func(l *link) bool { return l.box != nil && s.isUsual(l) }
	if s.anyLink(func(l *link) bool { return usual(l) && l.box.Answered() }) {
		s.x.StopAsking()
	} else if depth > 0 && !s.anyLink(func(l *link) bool { return usual(l) && l.works() }) {
		place, _ := s.x.Rendezvous()
		for _, l := range s.routed {
			further := l.Role == wire.Mailbox && l.place == place && l.spare && l.welcomed && l.rank < int(depth)
			if further && s.x.AskToFollow(l.Channel, uint8(l.rank+1)) {
				s.reviewBoxes(tuning.gather)
			}
		}
	}
	return max(depth, s.x.AskedDepth())
}

// isFollowed reports whether every peer has spoken last in a further mailbox, and knows that it has to go on doing so.
func (s *Scheduler) isFollowed(l *link) bool {
	place, _ := s.x.Rendezvous()
	elsewhere := func(p *peer) bool { return !l.box.HoldsLatestOf(p.Peer) || !s.x.Follows(p.Peer, l.Channel) }
	return l.box != nil && l.place == place && !s.OnlyVisits(l.Path) && !s.anyPeer(elsewhere)
}

// noteRequest follows a peer's new statement. A request can end and begin again unseen, so each round starts from none.
func (s *Scheduler) noteRequest(p *peer) {
	depth := routes.ParseReach(p.Stated.Reach).Mailboxes
	if depth > p.depth {
		p.deepenedWith = s.x.Counter() + 1
	}
	p.depth = depth
}

// lacksFollowing reports whether a further mailbox has yet to show this device's request, or its answer to a peer's.
func (s *Scheduler) lacksFollowing(l *link) bool {
	written := l.box.Written()
	waits := func(p *peer) bool { return written < p.deepenedWith && l.rank < int(p.depth) && s.absent(p) }
	return l.spare && (written < s.x.Box(l.Channel).Asked.From || s.anyPeer(waits))
}
