package routes

import (
	"slices"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/servers"
)

// Site is a servers.Site, with its mailboxes as indexes into Map.Routes. Whatever a device claims to have read or left rests on
// these alone. A place only says which connections are worth keeping.
type Site struct {
	servers.Site
	// Mailboxes are the first six, and then any other anchors.
	Mailboxes []int

	six, outer, anchors []int
}

// Counts reports whether one of its Mailboxes counts: where there are anchors, only those do.
func (s Site) Counts(route int) bool { return s.anchors == nil || slices.Contains(s.anchors, route) }

// Six returns the mailboxes that take deposits, of which there may be fewer.
func (s Site) Six() []int { return s.six }

func (m *Map) locate(at servers.Site) Site {
	ranked := m.rankMailboxes(at.Secret, at.List)
	inner := min(len(ranked), mailboxDepth)
	s := Site{Site: at, six: ranked[:inner], outer: ranked[inner:], anchors: m.mailboxRoutes(at.Secret, at.Anchors)}
	s.Mailboxes = withOthers(s.six, s.anchors)
	return s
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

// Here returns the device's first site, which is empty if it uses no servers.
func (m *Map) Here() Site {
	if len(m.sites) == 0 {
		return Site{}
	}
	return m.sites[0]
}

// Sites returns those that pass a test.
func (m *Map) Sites(pass func(Site) bool) []Site {
	return slices.DeleteFunc(slices.Clone(m.sites), func(s Site) bool { return !pass(s) })
}

// SitesOf returns those that join this device and a peer.
func (m *Map) SitesOf(peer *replica.Peer) []Site {
	return m.Sites(func(s Site) bool { return s.Joins(peer) })
}

// IsOutOfReach reports whether this device has mailboxes, and a peer has yet to hear of any.
func (m *Map) IsOutOfReach(peer *replica.Peer) bool { return m.bare != nil && m.bare(peer) }

// KeptUpBy returns the mailboxes of those sites in which the peer keeps its slot up to date. One in an outer mailbox
// may be left from a visit of days ago, unless the peer's latest statement says that it has to go that far.
func (m *Map) KeptUpBy(peer *replica.Peer) (routes []int) {
	for _, s := range m.SitesOf(peer) {
		if routes = withOthers(routes, s.Mailboxes); ParseReach(peer.Stated.Reach).Mailboxes > mailboxDepth {
			routes = withOthers(routes, s.outer)
		}
	}
	return routes
}

// chooseSites adds what the places have left out of the sites that a sync counts, so that no economy of theirs changes its verdict.
// Anchors are on standby at other times too. Where all six are failing, those that work take large deposits.
func (m *Map) chooseSites(want []Choice, c Conditions) []Choice {
	alone := c.Asked && len(m.sites) > 0 && len(m.replica.Peers.All()) == 0 // Such a device never stands by.
	if !c.Standby && !c.Listen && !alone {
		return want
	}
	for i, s := range m.sites {
		if s.anchors == nil && !c.Listen || !m.anyPeer(s.Joins) && (i > 0 || !alone) || !c.Listen && m.isLeftHome(s) {
			continue
		}
		stranded := !slices.ContainsFunc(s.six, func(route int) bool { return !c.Health[route].Failing })
		stranded = stranded || s.anchors != nil && !s.Ended && m.isApart(s)
		for rank, route := range s.Mailboxes {
			switch choice := (Choice{Route: route, Rank: rank, Spare: true, Standby: true}); {
			case !s.Counts(route) || m.replica.Places.Convicted(m.Routes[route].Server.Key):
			case s.anchors != nil:
				choice.Rank, choice.Standby = mailboxDepth-1, !alone && (!stranded || !c.Health[route].works())
				want = withChoice(want, choice)
			case !slices.ContainsFunc(want, func(c Choice) bool { return c.Route == route && !c.Visit }):
				want = withChoice(want, choice)
			}
		}
	}
	return want
}

// isApart reports whether a peer is on an earlier edition that has none of a site's usual mailboxes. It may skip this one,
// and would then never learn of those. So the anchors take its backlog.
func (m *Map) isApart(s Site) bool {
	usual := s.six[:min(len(s.six), mailboxCount)]
	return slices.ContainsFunc(m.places, func(p *place) bool {
		shared := func(route int) bool { return slices.Contains(usual, route) }
		isOn := func(peer *replica.Peer) bool { return peer.Stated.Edition <= p.serial }
		return p.retired && p.act == nil && p.secret == s.Secret && m.anyPeer(isOn) && !slices.ContainsFunc(p.inner(), shared)
	})
}

// isLeftHome reports whether a site is at home on the list in force, and every peer is known to have moved on from there.
func (m *Map) isLeftHome(s Site) bool {
	present, removal := m.replica.Places.Rendezvous()
	unmoved := func(p *replica.Peer) bool { return !m.replica.Peers.Confirmed(p, removal) }
	return !s.Replaced && s.Secret != present && !m.anyPeer(unmoved)
}

// withChoice adds a choice, unless its route is in use already.
func withChoice(want []Choice, choice Choice) []Choice {
	if slices.ContainsFunc(want, func(c Choice) bool { return c.Route == choice.Route && !c.Standby && !c.Visit }) {
		return want
	}
	return append(slices.DeleteFunc(want, func(c Choice) bool { return c.Route == choice.Route }), choice)
}

func (s Site) has(m *Map, server wire.Server) bool {
	return slices.ContainsFunc(s.Mailboxes, func(route int) bool { return m.Routes[route].Server == server })
}
