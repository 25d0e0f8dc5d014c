package core

import (
	"bytes"
	"crypto/hmac"
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/membership"
	"keystead.example/keystead/internal/wire"
)

// A poke asks some peers to greet its sender. Any message may have been dropped, and only
// asking again finds that out; a poke does so in a few bytes where a statement takes
// several hundred. It is
//
//	pokeTag | a short tag for the sender, then for each peer | a MAC
const (
	pokeTag  = 0xB1
	pokeName = 4
	pokeMAC  = 8
)

var errPoke = errors.New("a forged poke")

func (c *Core) pokeName(l *link, id format.DeviceID) []byte {
	name := c.HomeSecret().Derive("poke name", l.Channel[:], id[:])
	return name[:pokeName]
}

func (c *Core) pokeMAC(l *link, text []byte) []byte {
	mac := c.HomeSecret().Derive("poke", l.Channel[:], text)
	return mac[:pokeMAC]
}

// outstanding reports whether this device and a peer have yet to agree.
func (c *Core) outstanding(p *peer) bool {
	return c.IsRestored() || p.Stated.Restored || c.lagging(p) || c.behind(p) || len(c.MissingChunks()) > 0 && c.HasChunksFor(p.Peer)
}

// retryLimit is the longest gap between attempts at something that has stood still since then.
func (c *Core) retryLimit(since time.Duration) time.Duration {
	if c.now-since > pokeLagging {
		return beacon
	}
	return retryCap
}

// needsPoke reports whether something is outstanding with a peer, and whether it is urgent.
// A peer that is merely silent is probably asleep, and will speak when it wakes.
func (c *Core) needsPoke(p *peer) (needed, urgent bool) {
	needed = c.now-c.round < pokeSilent && !c.answered(p) || c.outstanding(p) ||
		// One copy's acknowledgement says nothing of what the others have missed.
		c.copied(p) && c.advancedAt != 0 && c.now-c.advancedAt < pokeLagging
	if !needed || p.pokeAt != 0 {
		return needed, false
	}
	ownEdit := len(c.Graph().Outside(c.ID(), p.Frontier, history.Likely)) > 0
	return true, ownEdit && (c.hurry || c.answered(p) && c.now-c.round > retryCap)
}

// putOffPoke leaves a peer alone for a while. One that is speaking is probably just busy.
func (c *Core) putOffPoke(p *peer) {
	if p.pokeAt == 0 || c.now-c.changed() < pokeLagging {
		p.pokeGap = retryCap/2 + 2*min(c.patience(), maxPatience*7/8)
		p.pokeAt = c.now + p.pokeGap
	}
}

// pokes asks again, ever more slowly, those peers with which something is outstanding.
func (c *Core) pokes() {
	if c.Self().Standing() == membership.Removed || c.rampAt != 0 && c.crowded() { // Each path that opens asks anyway.
		return
	}
	limit := max(c.retryLimit(c.changed()), 2*c.patience())
	var peers []*peer
	due := false
	for _, p := range c.peers {
		switch needed, urgent := c.needsPoke(p); {
		case !needed:
			p.pokeAt = 0
		case p.pokeAt == 0 && urgent:
			p.pokeGap = max(2*c.patience(), c.slowest, c.leisure()-debounce)
			p.pokeAt = c.now + p.pokeGap
		case p.pokeAt == 0:
			c.putOffPoke(p)
		default:
			p.pokeAt = min(p.pokeAt, c.now+limit)
		}
		due = c.due(p.pokeAt) || due
	}
	// Peers that would be due soon share the packet.
	for _, p := range c.peers {
		if due && p.pokeAt != 0 && p.pokeAt <= c.now+p.pokeGap/2 {
			p.pokeGap = min(3*p.pokeGap, limit)
			p.pokeAt, peers = c.now+p.pokeGap, append(peers, p)
			c.due(p.pokeAt)
		}
	}
	if len(peers) > 0 {
		c.poke(peers)
	}
}

func (c *Core) poke(peers []*peer) {
	// Mailboxes pass packets too, and stand in for relays that lie, half of them at a time.
	c.pokeTurn++
	for i, l := range c.links {
		if !l.up || l.box != nil && (i+c.pokeTurn)%2 == 0 {
			continue
		}
		text := append([]byte{pokeTag}, c.pokeName(l, c.ID())...)
		var strangers []*peer
		for _, p := range peers {
			if p.Stranger || p.Stated.Row(c.ID()) == nil {
				strangers = append(strangers, p)
			} else {
				text = append(text, c.pokeName(l, p.ID)...)
			}
		}
		if len(strangers) > 0 {
			c.askOn(l, 0, strangers) // They could not tell whose poke it is.
		}
		if len(strangers) < len(peers) {
			c.send(l, &wire.Packet{Data: append(text, c.pokeMAC(l, text)...)})
		}
	}
}

func (c *Core) takePoke(l *link, packet *wire.Packet) {
	data, end := packet.Data, len(packet.Data)-pokeMAC
	if end < 1+pokeName || end > 1+2*format.MaxPaired*pokeName || !hmac.Equal(data[end:], c.pokeMAC(l, data[:end])) {
		c.reject(l, errPoke)
		return
	}
	// A sender that is no peer of ours gets a greeting that it cannot open, and learns from that.
	var p *peer
	var from format.DeviceID
	readers := c.peersThat(func(p *peer) bool { return bytes.Equal(c.pokeName(l, p.ID), data[1:][:pokeName]) })
	if len(readers) > 0 {
		p, from = readers[0], readers[0].ID
	}
	if data[0] == nodTag {
		c.takeNod(l, packet.Peer, p, data[1+pokeName:end])
		return
	}
	own := c.pokeName(l, c.ID())
	if !slices.ContainsFunc(slices.Collect(slices.Chunk(data[1+pokeName:end], pokeName)), func(name []byte) bool { return bytes.Equal(name, own) }) {
		return
	}
	last := l.poked[from]
	if !c.throttle(&last, time.Second) {
		return
	}
	if l.poked == nil {
		l.poked = map[format.DeviceID]time.Duration{}
	}
	if l.poked[from] = last; p == nil || c.throttle(&p.pokedAt, max(time.Second, c.patience())) {
		c.askOn(l, packet.Peer, readers)
	} else {
		p.pokedOn = append(p.pokedOn, source{link: l, conn: packet.Peer})
	}
}

// answerPokes answers the copies of a poke that came by other paths, if the first answer drew no reply.
func (c *Core) answerPokes(p *peer) {
	if p.pokedOn != nil && p.repliedAt < p.pokedAt && !c.due(p.pokedAt+min(2*c.patience(), retryCap/2)) {
		return
	}
	for _, s := range p.pokedOn {
		if s.link.up && p.repliedAt < p.pokedAt {
			c.askOn(s.link, s.conn, []*peer{p})
		}
	}
	p.pokedOn = nil
}
