package schedule

import (
	"keystead.example/keystead/internal/sync/routes"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
)

// A device to which no open path delivers what it lacks uses every inner rank, and has its peers do so. A statement is small
// enough for a server that passes nothing large.

// depthOfHunger returns the ranks that this device and its peers must use, if no open path delivers what it lacks.
func (dl *dialler) depthOfHunger() routes.Reach {
	if !dl.s.downloads.Starved() {
		return routes.Reach{}
	}
	return routes.Inner
}

func isStarved(p *peer.Peer) bool {
	return peer.IsHere(p) && routes.ParseReach(p.Known.Stated.Reach) == routes.Inner
}

// tellHunger has the peers that are ahead hear of that depth, by whichever path passes a statement.
func (dl *dialler) tellHunger() {
	s := dl.s
	switch {
	case !s.downloads.Starved():
		dl.starvedFrom = 0
	case dl.starvedFrom == 0:
		s.replica.Statements.SetReach(routes.Inner.Byte())
		s.replica.Statements.Outdate()
		dl.starvedFrom = s.replica.Rollback.Counter() + 1
		s.links.ReviewBoxes(0)
		for _, p := range s.peers.That(s.peers.Outstanding) {
			s.clock.Sooner(&p.Calls.At, 0)
		}
	}
}

// owesHunger reports whether a mailbox has yet to get that statement for a peer that is not here. No fetch or hush puts it off.
func (dl *dialler) owesHunger(b *link.Box) bool {
	s := dl.s
	return b.Written() < dl.starvedFrom && s.peers.Any(func(p *peer.Peer) bool { return !peer.IsHere(p) && s.peers.Outstanding(p) })
}
