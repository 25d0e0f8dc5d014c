package core

import (
	"slices"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/serverlist"
	"keystead.example/keystead/internal/wire"
)

// place is where devices meet: the servers that one secret ranks first in one list,
// under names made from that secret.
//
// Each removal moves the vault to a new place, unknown to the removed device. The
// first place, home, stays in use too: it is the one place that every member knows,
// however long it slept and whatever backup it was restored from.
type place struct {
	relays, mailboxes []*link
	// left holds the convicted mailboxes near the top, and few says that hardly any others remain.
	left []*link
	few  bool
	// A peer that lacks this act may still be here. It is nil for the current place.
	until *format.Revision
	// lasting says that one relay and one mailbox stay in use when no peer does.
	lasting bool
}

func (c *Core) findPlaces() {
	secret, removal := c.Rendezvous()
	if meet := slices.Compact([][32]byte{secret.Derive("direct"), c.HomeSecret().Derive("direct")}); !slices.Equal(meet, c.meet) {
		c.meet, c.out.Moved = meet, true
	}
	c.places = []*place{}
	if c.cfg.NoServers {
		return
	}
	acts, lists := c.ServerLists(1 + oldLists)
	for i, list := range lists {
		if i == 0 {
			c.places = append(c.places, c.newPlace(secret, list))
		}
		if i == 0 && removal == nil {
			continue
		}
		home := c.newPlace(c.HomeSecret(), list)
		if home.until, home.lasting = removal, i == 0; i > 0 {
			home.until = acts[i-1]
		}
		c.places = append(c.places, home)
	}
	inUse := map[wire.Name]bool{}
	for _, p := range c.places {
		for _, l := range slices.Concat(p.relays, p.mailboxes, p.left) {
			inUse[l.Channel] = true
		}
	}
	c.KeepBoxes(inUse)
	for _, l := range slices.Clone(c.links) {
		if l.Role != wire.Direct && !inUse[l.Channel] {
			c.out.Moved = true
			c.lose(l)
			c.forget(l)
		}
	}
}

func (c *Core) newPlace(secret crypt.Secret, list *serverlist.List) *place {
	rank := func(role wire.Role, servers []wire.Server, depth int) (links []*link) {
		for _, path := range Paths(secret, role, servers, depth) {
			l := c.byPath[path]
			if l == nil {
				l = c.addLink(path, secret)
			}
			links = append(links, l)
		}
		return links
	}
	honest := slices.DeleteFunc(slices.Clone(list.Mailboxes), func(s wire.Server) bool { return c.Convicted(s.Key) })
	p := &place{relays: rank(wire.Relay, list.Relays, relayDepth), few: len(honest) < mailboxCount}
	if len(honest) < len(list.Mailboxes) {
		p.left = slices.DeleteFunc(rank(wire.Mailbox, list.Mailboxes, mailboxDepth), func(l *link) bool { return !c.Convicted(l.Server.Key) })
	}
	if len(honest) == 0 {
		honest = list.Mailboxes // A convicted server is still better than none: it can delay, but not deceive.
	}
	p.mailboxes = rank(wire.Mailbox, honest, mailboxDepth)
	return p
}

// lingering returns the convicted mailboxes to keep in use, since a peer that knows of other
// convictions, or has shut this device out, may be nowhere else.
func (c *Core) lingering(p *place) []*link {
	if slices.ContainsFunc(c.peers, func(peer *peer) bool { return peer.Stated.Roster != c.Roster().Digest && (p.few || peer.Stranger) }) {
		return p.left
	}
	return nil
}

// Paths returns the first servers that a secret ranks, with the channel to use on each.
func Paths(secret crypt.Secret, role wire.Role, servers []wire.Server, depth int) (paths []wire.Path) {
	for _, s := range serverlist.Rank(secret.Derive("rank"), servers, depth) {
		paths = append(paths, wire.Path{Role: role, Server: s, Channel: wire.Name(secret.Derive("channel", s.Key[:], []byte{byte(role)}))})
	}
	return paths
}

// followed returns how deep peers have lately said that they had to go.
func (c *Core) followed() (relays, mailboxes uint8) {
	for _, p := range c.peers {
		if c.Since(p.Arrived) < followFor {
			relays, mailboxes = max(relays, p.Stated.Reach>>4), max(mailboxes, p.Stated.Reach&0xf)
		}
	}
	return relays, mailboxes
}

// sweep visits every rank for a while, in case liars are keeping peers apart.
func (c *Core) sweep() {
	c.sweepUntil = c.now + sweepFor
	c.SetSwept(c.wall)
	c.Touch()
}

// choosePaths decides which server paths to keep open: in each place, ranks in
// order until enough of them are not failing.
func (c *Core) choosePaths() {
	if c.places == nil && c.online {
		c.findPlaces()
	}
	if c.due(c.sweepUntil) {
		c.sweepUntil = 0
	}
	c.endTrust()
	var want []*link
	slow := c.patience() > liveFor
	choose := func(ranked []*link, count int, depth uint8) (reach uint8) {
		usual, working := count, 0
		for i, l := range ranked {
			l.rank, l.spare = i, i >= usual
			if count > 0 && l.spare && l.up {
				reach = uint8(i + 1)
			}
			// One that works is given up only once better ones do.
			if count > 0 || i < int(depth) || c.sweepUntil != 0 || l.up && working == 0 {
				want = append(want, l)
			}
			// When every server is slow, asking more of them would only add to the load.
			if !l.failing || slow && slices.ContainsFunc(ranked, (*link).works) {
				count--
			}
			if l.works() {
				working++
			}
		}
		return reach
	}
	for _, p := range c.places {
		switch {
		case !c.online:
			continue
		case p.until == nil:
			relays, mailboxes := c.followed()
			if c.withoutRelays(p) {
				mailboxes = max(mailboxes, mailboxCount+1)
			}
			reach := choose(p.relays, relayCount, relays)<<4 | choose(p.mailboxes, mailboxCount, mailboxes)
			if reach == 0 && c.Reach != 0 && c.LastStatement() != nil && c.LastStatement().Reach != 0 {
				// Peers that followed can come back.
				c.Outdate()
				c.newsIn = [2][]byte{}
				c.planAnnouncement()
			}
			c.Reach = reach
		case slices.ContainsFunc(c.peers, func(peer *peer) bool { return !c.Confirmed(peer.Peer, p.until) }):
			choose(p.relays, relayCount, 0)
			choose(p.mailboxes, mailboxCount, 0)
		case p.lasting:
			choose(p.relays, 1, 0)
			choose(p.mailboxes, 1, 0)
		default:
			continue
		}
		want = append(want, c.lingering(p)...)
	}
	want = c.ramp(want)
	for _, l := range c.links {
		if wanted := slices.Contains(want, l); wanted != l.wanted {
			l.wanted, l.since, l.failing, c.out.Moved = wanted, c.now, false, true
			c.lose(l)
			c.due(c.now + liveFor)
		}
	}
	if !c.out.Moved || !c.online {
		return
	}
	c.out.Meet = c.meet
	for _, l := range c.links {
		if l.wanted {
			c.out.Want = append(c.out.Want, l.Path)
		}
	}
}
