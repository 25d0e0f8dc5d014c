package routes

import (
	"slices"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica"
)

// On a list with anchors, a sync counts those and not the six. Of two devices, the one on the later edition also counts the anchors
// of every era since the edition that the other last stated. So they always count one set in common.

// era is a serverlist.Era, with indexes into Map.Routes.
type era struct {
	from    uint64
	anchors []int
}

// Counted is some mailboxes of one place, of which a sync must hear enough.
type Counted struct {
	// Mailboxes are the first six, and then any other anchors. If there are Anchors, only those count.
	Mailboxes, Anchors []int
}

// addAnchors gives a place the anchors and draining mailboxes of its list. since returns the earliest serial that a peer may be on.
func (m *Map) addAnchors(p *place, list *serverlist.List, since func(*replica.Peer) uint64) {
	secret := p.secret
	route := func(s wire.Server) int { return m.addMailbox(Route{pathTo(secret, wire.Mailbox, s), secret}) }
	p.since = since
	for _, e := range list.Eras(secret.Derive("rank")) {
		one := era{from: e.From}
		for _, s := range e.Anchors {
			one.anchors = append(one.anchors, route(s))
		}
		p.eras = append(p.eras, one)
	}
	if p.serial = list.Serial; list.Retiring != nil && list.Followed() {
		for _, s := range list.Rank(secret.Derive("rank"), wire.Mailbox, mailboxDepth) {
			if slices.Contains(list.Retiring, s.Key) {
				p.draining = append(p.draining, route(s))
			}
		}
	}
}

// anchors returns those of the edition in use, if it has any.
func (p *place) anchors() []int {
	if len(p.eras) == 0 {
		return nil
	}
	return p.eras[len(p.eras)-1].anchors
}

// erasOf returns the eras in which a peer may be. A place that keeps no anchors has one, without any.
func (p *place) erasOf(peer *replica.Peer) []era {
	if len(p.eras) == 0 {
		return []era{{}}
	}
	eras := p.eras
	for len(eras) > 1 && eras[1].from <= p.since(peer) {
		eras = eras[1:]
	}
	return eras
}

func (p *place) isAnchor(route int) bool {
	return slices.ContainsFunc(p.eras, func(e era) bool { return slices.Contains(e.anchors, route) })
}

func (p *place) counted(anchors []int) Counted {
	return Counted{withOthers(p.inner(), anchors), anchors}
}

// withOthers appends those of more that routes lacks, to a copy.
func withOthers(routes, more []int) []int {
	routes = slices.Clip(routes)
	for _, route := range more {
		if !slices.Contains(routes, route) {
			routes = append(routes, route)
		}
	}
	return routes
}

// CountedHere returns what counts at the current place, whoever's news it is.
func (m *Map) CountedHere() Counted {
	if len(m.places) == 0 {
		return Counted{}
	}
	if len(m.replica.Peers.All()) == 0 { // Such a device opens no more than the usual mailboxes.
		return m.places[0].counted(nil)
	}
	return m.places[0].counted(m.places[0].anchors())
}

// chooseAnchors puts on standby the anchors of a place that a peer may count. Where all six are failing, those that work take large deposits too.
func (m *Map) chooseAnchors(want []Choice, p *place, health []Health) []Choice {
	if len(p.eras) <= 1 && p.anchors() == nil {
		return want
	}
	stranded := !slices.ContainsFunc(p.inner(), func(route int) bool { return !health[route].Failing })
	for _, peer := range m.replica.Peers.All() {
		if !p.joins(peer) {
			continue
		}
		for _, e := range p.erasOf(peer) {
			for _, route := range e.anchors {
				used := func(c Choice) bool { return c.Route == route && !c.Standby && !c.Visit }
				if !slices.ContainsFunc(want, used) && !m.replica.Places.Convicted(m.Routes[route].Server.Key) {
					want = slices.DeleteFunc(want, func(c Choice) bool { return c.Route == route })
					want = append(want, Choice{Route: route, Rank: mailboxDepth - 1, Spare: true, Standby: !stranded || !health[route].works()})
				}
			}
		}
	}
	return want
}

// chooseDraining has retiring mailboxes read, while this device lacks the edits of a peer that may not know of their retirement.
func (m *Map) chooseDraining(want []Choice, p *place) []Choice {
	left := func(peer *replica.Peer) bool {
		return p.since(peer) < p.serial && m.replica.Contact.MustFetchFrom(peer)
	}
	for _, route := range p.draining {
		if m.anyPeer(left) && !slices.ContainsFunc(want, func(c Choice) bool { return c.Route == route }) {
			want = append(want, Choice{Route: route, Rank: outerDepth, Spare: true, Standby: true})
		}
	}
	return want
}
