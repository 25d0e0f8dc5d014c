package routes

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica"
)

// This file says where peers that are away leave their news.

// joins reports whether a peer's news may be at a place, or the peer may look there for this device's. That is so where
// its latest statement allows, and at home: either may have moved on, by a removal of which the other has not heard.
func (p *place) joins(peer *replica.Peer) bool {
	return (p.mayBeHere == nil || p.lasting || !p.extra && p.mayBeHere(peer)) && (p.counts == nil || p.counts(peer))
}

// Current returns the first six mailboxes of the current place.
func (m *Map) Current() []int {
	if len(m.places) == 0 {
		return nil
	}
	return m.places[0].inner()
}

// PlacesOf returns what counts in each place that joins this device and a peer, for each era in which that may be.
func (m *Map) PlacesOf(peer *replica.Peer) (places []Counted) {
	for _, p := range m.places {
		if p.joins(peer) {
			for _, e := range p.erasOf(peer) {
				places = append(places, p.counted(e.anchors))
			}
		}
	}
	return places
}

// KeptUpBy returns the mailboxes in which a peer keeps its slot up to date. One in an outer mailbox
// may be left from a visit of days ago, unless the peer's latest statement says that it has to go that far.
func (m *Map) KeptUpBy(peer *replica.Peer) (routes []int) {
	for _, p := range m.places {
		if p.joins(peer) && ParseReach(peer.Stated.Reach).Mailboxes > mailboxDepth {
			routes = append(routes, p.mailboxes...)
		} else if p.joins(peer) {
			routes = append(routes, p.inner()...)
		} else {
			continue
		}
		for _, e := range p.erasOf(peer) {
			routes = withOthers(routes, e.anchors)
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
		case p.extra, p.spare:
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

// mayBeBetween reports whether a peer that lags may be at the place of an earlier removal, where no sync looks.
// One that has long been silent is not counted: it begins with a visit, which leaves word in all the usual mailboxes at home.
func (m *Map) mayBeBetween(peer *replica.Peer) bool {
	return len(m.replica.Roster().Of(format.Remove)) > 1 && !m.replica.Peers.IsAbsent(peer)
}
