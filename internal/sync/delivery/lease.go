package delivery

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// watch is a line's lease, by which the server tells it of news. Nothing that comes this way is signed, so it is only ever a reason to read.
type watch struct {
	lease *datagram.Lease
	// The scheduler has been told of all up to seen, and the server has got as far as known.
	seen, known datagram.Version
	versioned   bool  // there has been a lease since the line opened
	news        bool  // the server has told of something that no answer has shown yet
	resets      uint8 // how many leases in a row were gone at their first regular ask

	// The last answer came at heardAt. It may have been slow, and shows only that there was no news at freshAt.
	heardAt, freshAt time.Duration
	askAt            time.Duration // when the next ask is due, if before the beat
	askedAt, askIn   time.Duration // when the one that is unanswered was sent, and how long it has
	token            *wire.Packet  // which it carried
}

func (w *watch) askBy(at time.Duration) {
	if w.askAt == 0 || at < w.askAt {
		w.askAt = at
	}
}

// tendLease sends the asks that are due. They wait for a flight, which will replace the lease.
func (c *Client) tendLease(l *line) {
	if l.lease == nil || l.flight != nil && !l.flight.leased {
		return
	}
	if l.askedAt != 0 && c.due(c.afterQueue(l.askedAt)+l.askIn) {
		if c.sparesRepeat(l) {
			return
		}
		if c.timedOut(l); l.timeouts > 1 && !c.keepsAsking(l) {
			c.loseLease(l)
			return
		}
		c.ask(l, l.token)
	}
	if l.request != nil && l.flight == nil {
		return
	}
	l.queue = slices.DeleteFunc(l.queue, func(m wire.Message) bool {
		token, _ := m.(*wire.Packet)
		return l.rides(m) && c.ask(l, token)
	})
	if l.askAt != 0 && l.askedAt == 0 && c.due(l.askAt) {
		c.ask(l, nil)
	}
}

func (c *Client) ask(l *line, token *wire.Packet) (sent bool) {
	if l.lease == nil {
		return false
	}
	b := l.lease.Ask(l.known, token)
	if b == nil { // Its counters are used up.
		l.lease = nil
		return false
	}
	c.transmit(l, b)
	c.await(l)
	l.askAt, l.askedAt, l.askIn, l.token = 0, c.now, c.timeout(l), token
	if l.Path.Role == wire.Mailbox && token == nil {
		l.askIn = max(l.askIn, l.patience()+queueWait)
	}
	if l.indirect {
		l.askIn += datagram.GatherFor
	}
	c.due(l.askedAt + l.askIn)
	return true
}

// loseLease has a line get another. A token that may not have arrived goes with that request.
func (c *Client) loseLease(l *line) {
	if l.askedAt != 0 && l.token != nil {
		l.queue = append(l.queue, l.token)
	}
	l.lease, l.askedAt, l.token = nil, 0, nil
}

func (c *Client) endLease(l *line) {
	if l.lease == nil {
		return
	}
	if b := l.lease.End(); b != nil {
		c.transmit(l, b)
	}
	l.lease = nil
}

// takeLease follows the first datagram of a reply, which shows that the server serves this device.
func (c *Client) takeLease(l *line, p datagram.Progress) {
	l.lease, l.known, l.askedAt = p.Lease, p.Version, 0
	if p.Unproved {
		l.askBy(c.now)
	}
	switch {
	case l.flight.test:
		return
	case l.up && (l.quota != p.Quota || l.nearCap != p.NearCap):
		c.down(l) // The scheduler learns those only as a path comes up.
		return
	case !l.open:
		c.open(l, l.pass.Trip)
	}
	if !l.up {
		c.welcome(l, &wire.Welcome{Version: wire.Version, Quota: p.Quota, Alone: p.Alone, NearCap: p.NearCap})
	}
	if !l.versioned {
		l.seen, l.versioned = l.known, true // The scheduler reads and greets on a path that has just opened.
	}
}

// takeDown handles what a server sends to a lease.
func (c *Client) takeDown(l *line, d datagram.Down) {
	if d.Kind == datagram.Reset || d.Kind == datagram.Ended {
		c.takeReset(l)
		return
	}
	// Datagrams overtake each other, and versions wrap.
	later := func(a, b uint16) uint16 { return a + uint16(max(int16(b-a), 0)) }
	l.known = datagram.Version{Box: later(l.known.Box, d.Version.Box), Packets: later(l.known.Packets, d.Version.Packets)}
	switch d.Kind {
	case datagram.Answer:
		if l.askedAt != 0 && l.request == nil {
			if c.now-l.heardAt > askEvery/2 {
				l.resets = 0
			}
			c.heard(l)
		}
		l.askedAt, l.token = 0, nil
	case datagram.Notice:
		l.news = true
		l.askBy(c.now + confirmAfter)
		if d.Version.Box == l.seen.Box+1 && d.Position != (wire.Position{}) {
			l.seen.Box++
			c.do(l, Action{Verb: Receive, Message: &wire.Changed{Position: d.Position}})
		}
	case datagram.Token:
		l.seen.Packets++ // Each comes once at most, in any order.
		if !isToken(d.Packet) {
			l.askBy(c.now + gather) // or the server takes it for lost, and calls for a dial
		}
		c.do(l, Action{Verb: Receive, Message: d.Packet})
	case datagram.Dial:
		l.summoned = true
	}
}

// takeReset follows word that the server has no such lease. Once, it has restarted or the device has a new address.
// Time after time, a NAT forgets sooner than it is asked, and only a connection will bring news promptly.
func (c *Client) takeReset(l *line) {
	c.loseLease(l)
	if increment(&l.resets); l.resets > 1 {
		l.silence, l.flight, l.byConn = silence{}, nil, true
	}
}

// reportGap tells the scheduler if the server has sent more than has come. An answer that is on its way may cover that.
func (c *Client) reportGap(l *line) {
	if l.up && l.lease != nil && l.request == nil && l.seen != l.known {
		if l.known.Box != l.seen.Box {
			l.news = true
			c.do(l, Action{Verb: Missed})
		}
		if l.known.Packets != l.seen.Packets {
			c.do(l, Action{Verb: Deafened})
		}
		l.seen = l.known
	}
}
