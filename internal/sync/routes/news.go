package routes

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica"
)

// This file says where peers that are away leave their news.

// isAt reports whether a peer may be at a place, by its latest statement.
func (p *place) isAt(peer *replica.Peer) bool { return p.mayBeHere == nil || p.mayBeHere(peer) }

// keptUpBy returns the mailboxes in which a peer keeps its slot up to date. One in an outer mailbox
// may be left from a visit of days ago, unless the peer's latest statement says that it has to go that far.
func (p *place) keptUpBy(peer *replica.Peer) []int {
	if ParseReach(peer.Stated.Reach).Mailboxes > mailboxDepth {
		return p.mailboxes
	}
	return p.inner()
}

// Shown is what the mailboxes have shown in a round.
type Shown struct {
	Answered func(route int) bool
	// HasSlot is asked only of a mailbox that has answered.
	HasSlot func(route int, peer *replica.Peer) bool
}

// Found reports whether a mailbox has shown a peer's slot, at a place where that peer may be. A peer that
// has left home may have gone on to where this device cannot follow, and still writes at home then. But its slot
// there may also be from before it left, so that counts only beside an answer from the current place.
// And one that may be at a place which the map leaves out keeps only its first slot at home up to date, if it can reach that.
func (m *Map) Found(peer *replica.Peer, shown Shown) bool {
	hasSlot := func(route int) bool { return shown.Answered(route) && shown.HasSlot(route, peer) }
	return slices.ContainsFunc(m.places, func(p *place) bool {
		counts := p.isAt(peer) || p.lasting && slices.ContainsFunc(m.places[0].keptUpBy(peer), shown.Answered)
		if p.lasting && p.isAt(peer) && m.mayBeBetween(peer) && len(p.mailboxes) > 0 {
			counts = shown.Answered(p.mailboxes[0])
		}
		return counts && slices.ContainsFunc(p.keptUpBy(peer), hasSlot)
	})
}

// MailboxesOf returns the mailboxes of the places where a peer may be.
func (m *Map) MailboxesOf(peer *replica.Peer) (routes []int) {
	for _, p := range m.places {
		if p.isAt(peer) {
			routes = append(routes, p.mailboxes...)
		}
	}
	return routes
}

// OnEarlierList reports whether a peer was last on a list which the owner has since replaced.
func (m *Map) OnEarlierList(peer *replica.Peer) bool {
	return slices.ContainsFunc(m.places, func(p *place) bool { return p.stated != nil && p.stated(peer) && p.mayBeHere(peer) })
}

// Depots returns sets of mailboxes, each of which may have news that is in no other. That is so for the usual ones of
// each place where a peer is expected, since only they get large deposits.
func (m *Map) Depots() (depots [][]int) {
	for _, p := range m.places {
		usual := p.usual()
		left := func(peer *replica.Peer) bool { return !p.mayBeHere(peer) }
		expected := func(peer *replica.Peer) bool { return m.isExpected(p, peer) }
		switch {
		case p.lasting && m.anyPeer(func(peer *replica.Peer) bool { return p.mayBeHere(peer) && m.mayBeBetween(peer) }):
			// Such a peer may write only to the first at home, or to the others if that has failed it.
			depots = slices.AppendSeq(depots, slices.Chunk(usual, 1))
		case p.lasting && len(m.replica.Peers.All()) > 0:
			// Any peer may have moved on, by a removal which is not known here. It then writes to all of these.
			depots = append(depots, usual)
		case p.mayBeHere == nil || m.anyPeer(expected) || !p.retired && m.anyPeer(p.mayBeHere) && !m.anyPeer(left):
			depots = append(depots, usual)
		}
	}
	return depots
}

// isExpected reports whether a peer's news may be only in an earlier place. One that has long been silent is
// expected only on the list that it last stated, since it would have left word there on taking another.
func (m *Map) isExpected(p *place, peer *replica.Peer) bool {
	return p.mayBeHere(peer) && (!m.replica.Peers.IsAbsent(peer) || p.stated != nil && p.stated(peer))
}

// mayBeBetween reports whether a peer that lags may be at the place of an earlier removal, which the map leaves out.
// One that has long been silent is not counted: it begins with a visit, which leaves word in all the usual mailboxes at home.
func (m *Map) mayBeBetween(peer *replica.Peer) bool {
	return len(m.replica.Roster().Of(format.Remove)) > 1 && !m.replica.Peers.IsAbsent(peer)
}
