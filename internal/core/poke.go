package core

import (
	"bytes"
	"crypto/hmac"
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/wire"
)

// A poke asks some peers to greet. Any message may have been dropped, and only
// asking again finds that out; a poke does so in a few bytes where a statement takes
// several hundred. It is
//
//	pokeTag | a short tag for each peer | a MAC
const (
	pokeTag  = 0xB1
	pokeName = 4
	pokeMAC  = 8
)

var errPoke = errors.New("a forged poke")

func (c *Core) pokeName(l *link, id format.DeviceID) []byte {
	name := c.secret.Derive("poke name", l.Channel[:], id[:])
	return name[:pokeName]
}

func (c *Core) pokeMAC(l *link, text []byte) []byte {
	mac := c.secret.Derive("poke", l.Channel[:], text)
	return mac[:pokeMAC]
}

func (c *Core) resetPokes() { c.changed, c.pokeGap, c.pokeAt = c.now, 0, 0 }

// pokes asks again, ever more slowly, those peers that have something to catch up on.
func (c *Core) pokes() {
	if c.pokeGap == 0 {
		c.pokeGap = 2 * c.patience()
		c.pokeAt = c.now + c.pokeGap
	}
	if !c.due(c.pokeAt) {
		return
	}
	silent := c.now-c.round < pokeSilent
	peers := c.peersThat(func(p *peer) bool {
		return silent && !c.answered(p) || c.lagging(p) || c.behind(p) || c.state.Restored != 0 || len(c.missing) > 0
	})
	limit := retryCap
	if c.now-c.changed > pokeLagging {
		limit = beacon
	}
	c.pokeGap = min(2*c.pokeGap, limit)
	c.pokeAt = c.now + c.pokeGap
	if len(peers) == 0 || c.me().Standing() == removed {
		c.pokeAt = 0
		return
	}
	c.due(c.pokeAt)
	// Mailboxes pass packets too, and take turns at standing in for relays that lie.
	mailboxes := slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool { return l.box == nil })
	c.pokeTurn++
	for _, l := range c.links {
		if !l.up || l.box != nil && l != mailboxes[c.pokeTurn%len(mailboxes)] && c.pokeGap < retryCap/4 {
			continue
		}
		if slices.ContainsFunc(peers, func(p *peer) bool { return p.stranger }) {
			// A poke names no sender, so it earns neither a welcome nor a dismissal.
			l.greetAll = true
			c.greet(l)
			continue
		}
		text := []byte{pokeTag}
		for _, p := range peers {
			text = append(text, c.pokeName(l, p.ID)...)
		}
		c.send(l, &wire.Packet{Data: append(text, c.pokeMAC(l, text)...)})
	}
}

func (c *Core) takePoke(l *link, data []byte) {
	end := len(data) - pokeMAC
	if end < 1 || end > 1+2*format.MaxPaired*pokeName || !hmac.Equal(data[end:], c.pokeMAC(l, data[:end])) {
		c.reject(l, errPoke)
		return
	}
	own := c.pokeName(l, c.id)
	for name := range slices.Chunk(data[1:end], pokeName) {
		if bytes.Equal(name, own) && c.throttle(&l.poked, time.Second) {
			l.greetAt, l.greetAll = c.now, true
		}
	}
}
