package routes

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica"
)

// This file says for which mailboxes a round is patient. A sync waits on for those of the sites that it needs.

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
