package routes

import (
	"slices"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica"
)

// addLatest gives a place what only its list's latest edition tells: the anchors of every era, and the mailboxes that are draining.
// since returns the earliest serial that a peer may be on.
func (m *Map) addLatest(p *place, list *serverlist.List, since func(*replica.Peer) uint64) {
	rank := p.secret.Derive("rank")
	for _, era := range list.Eras(rank) {
		p.anchors = withOthers(p.anchors, m.mailboxRoutes(p.secret, era.Anchors))
	}
	if list.Retiring != nil && list.Followed() {
		staying := func(s wire.Server) bool { return !slices.Contains(list.Retiring, s.Key) }
		p.draining = m.mailboxRoutes(p.secret, slices.DeleteFunc(list.Rank(rank, wire.Mailbox, mailboxDepth), staying))
		p.lags = func(peer *replica.Peer) bool { return since(peer) < list.Serial }
	}
}

// chooseDraining has retiring mailboxes read, while this device lacks the edits of a peer that may not know of their retirement.
func (m *Map) chooseDraining(want []Choice, p *place) []Choice {
	left := func(peer *replica.Peer) bool { return p.lags(peer) && m.replica.Contact.MustFetchFrom(peer) }
	for _, route := range p.draining {
		if m.anyPeer(left) && !slices.ContainsFunc(want, func(c Choice) bool { return c.Route == route }) {
			want = append(want, Choice{Route: route, Rank: outerDepth, Spare: true, Standby: true})
		}
	}
	return want
}
