package server

import (
	"bytes"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/udpserver"
)

// batch gathers the effects of some reads, so that each connection is written to
// once for them. A reader reuses one.
type batch struct {
	touched        []*conn
	cost           int
	packets, bytes int
	head           [wire.MaxPacketHeader]byte
}

func (b *batch) touch(c *conn) {
	if n := len(b.touched); n == 0 || b.touched[n-1] != c {
		b.touched = append(b.touched, c)
	}
}

func (b *batch) flush() {
	if len(b.touched) == 0 {
		return
	}
	b.touched[0].server.metrics.forwarded(b.packets, b.bytes)
	for _, c := range b.touched {
		c.link.flush()
	}
	clear(b.touched)
	b.touched, b.packets, b.bytes = b.touched[:0], 0, 0
}

// receive acts on data, which it does not keep, and leaves the caller to flush b.
// If it returns false the link stops reading until its resume method is called.
func (c *conn) receive(data []byte, b *batch) (more bool) {
	c.heard.Store(true)
	b.cost, c.reads, c.waited = len(data)+c.reads*readCost, 0, c.waited && len(data) == 0
	skipped := min(c.skip, len(data))
	c.skip, data = c.skip-skipped, data[skipped:]
	if len(c.partial) > 0 {
		data = c.extend(data)
	}
	rest, next, blocked := c.consume(data, b)
	if len(rest) != len(c.partial) {
		c.keep(bytes.Clone(rest))
	}
	if len(rest) > 0 && !c.hasRoom(0, next.Body > chunkSize) {
		c.giveUp(next, blocked)
	}
	if blocked {
		c.spend(b.cost)
	} else {
		blocked = c.throttle(b)
	}
	c.midFrame.Store(!blocked && (len(c.partial) > 0 || c.skip > 0))
	return !blocked
}

// throttle spends b's cost, and reports whether reading must stop. If so, the
// link is resumed when the rates allow, and then goes on even if its vault has
// run up the debt again.
func (c *conn) throttle(b *batch) bool {
	stop := c.spend(b.cost) && !c.waited
	if b.cost = 0; stop {
		c.waited = true
		c.awaitRates(reading{c})
	}
	return stop
}

// consume handles the whole frames in data. It returns what is left, the header
// that this starts with, and whether it must wait, for a rate or an earlier request.
func (c *conn) consume(data []byte, b *batch) (rest []byte, next wire.Header, blocked bool) {
	for len(data) > 0 && !c.closing.Load() {
		h, err := wire.ParseHeader(data)
		if err == nil && h.Type.IsRequest() && c.channel != nil && c.server.handler == nil {
			c.refuse(wire.RefusedMalformed, c.server.metrics.closed.notMailbox)
			break
		}
		if err != nil || h.Size > 0 && !c.expects(h.Type) {
			c.refuseMalformed()
			break
		}
		size := h.Size + h.Body
		if h.Size == 0 || len(data) < size {
			return data, h, false
		}
		if h.Type.IsRequest() && c.mustWait(h) || (h.Type.IsRequest() || b.cost > maxUnpaid) && c.throttle(b) {
			return data, h, true
		}
		b.cost, c.waited = b.cost+frameCost, false
		if c.handle(h, data[:size], b) != nil {
			c.refuseMalformed()
		}
		data = data[size:]
	}
	return nil, wire.Header{}, false
}

func (c *conn) refuseMalformed() {
	c.refuse(wire.RefusedMalformed, c.server.metrics.closed.malformed)
}

func (c *conn) expects(t wire.Type) bool {
	if c.channel == nil {
		return t == wire.TypeHello
	}
	return t == wire.TypePacket || t == wire.TypePing || t == wire.TypeForward || t.IsRequest() || t == wire.TypeAskEdition && !c.askedEdition
}

// extend adds data to the unused input, in a buffer at most twice that size.
func (c *conn) extend(data []byte) []byte {
	if n := len(c.partial) + len(data); n > cap(c.partial) {
		h, _ := wire.ParseHeader(c.partial) // consume has checked it
		c.keep(append(make([]byte, 0, max(n, min(2*n, h.Size+h.Body+len(data)))), c.partial...))
	}
	c.partial = append(c.partial, data...)
	return c.partial
}

func (c *conn) keep(partial []byte) {
	if grown := cap(partial) - cap(c.partial); grown != 0 {
		c.charge(grown)
	}
	c.partial = partial
}

// giveUp drops the unused input for lack of memory.
func (c *conn) giveUp(next wire.Header, whole bool) {
	if next.Type == wire.TypePacket && !whole {
		c.skip = next.Size + next.Body - len(c.partial)
		c.server.metrics.dropped.memory.Inc()
	} else {
		c.refuse(wire.RefusedBusy, c.server.metrics.closed.memory)
	}
	c.keep(nil)
}

func (c *conn) handle(h wire.Header, frame []byte, b *batch) error {
	if h.Type == wire.TypePacket && c.tap == nil {
		p, err := wire.DecodePacket(frame[h.Size:])
		if err == nil {
			c.forward(p, b)
		}
		return err
	}
	m, err := wire.Decode(bytes.Clone(frame))
	if err != nil {
		return err
	}
	if c.tap != nil {
		m = c.tap.Inbound(m)
	}
	switch m := m.(type) {
	case *wire.Hello:
		c.hello(m, b)
	case *wire.Packet:
		c.forward(*m, b)
	case *wire.Forward:
		c.passOn(m, b)
	case *wire.AskEdition:
		c.handOn(m, b)
	case *wire.Ping:
		c.enqueue(c.outbound(&wire.Pong{}))
		b.touch(c)
	case *wire.CheckIn, *wire.ReadBox, *wire.Upload: // These may wait for a commit.
		b.cost += requestCost
		c.startRequest(m, len(frame), c.server.checkIns)
	case *wire.FetchRange:
		b.cost += requestCost
		c.startRequest(m, len(frame), c.server.fetches)
	}
	return nil
}

func (c *conn) hello(m *wire.Hello, b *batch) {
	s := c.server
	if m.Version != wire.Version {
		// Version 1 knows no other code for this, and takes it to mean that it must be upgraded.
		why := s.metrics.refused.oldClient
		if m.Version > wire.Version {
			why = s.metrics.refused.version
		}
		c.refuse(wire.RefusedVersion, why)
		return
	}
	if c.token = wire.TokenID(m.Token); !s.rules.Load().admits(c.token) {
		c.refuse(wire.RefusedToken, s.metrics.refused.token)
		return
	}
	if c.refuseIfSpent() {
		return
	}
	if evicted := s.hub.join(c, m.Channel); evicted != nil {
		evicted.refuse(wire.RefusedBusy, s.metrics.closed.channelFull)
	}
	s.gate.joined(c)
	s.metrics.accepted.Inc()
	welcome := s.welcome()
	welcome.Observed, welcome.Ticket, welcome.Alone, welcome.NearCap = c.addr, c.ticket(), c.alone(), s.nearCap() && c.knowsFlags()
	if c.ticketed = welcome.Ticket != ""; s.intercept != nil {
		c.tap = s.intercept(c)
	}
	// Nothing may come before Welcome, and nothing sent after the client has
	// read it may be missed: so join between queueing it and writing it.
	c.enqueue(c.outbound(welcome))
	c.joined.Store(true)
	c.enforce(s.rules.Load()) // which may have changed meanwhile
	b.touch(c)
}

func (s *Server) welcome() *wire.Welcome {
	welcome := &wire.Welcome{Version: wire.Version}
	if s.handler != nil {
		welcome.Quota = s.handler.Quota()
	}
	return welcome
}

func (c *conn) forward(p wire.Packet, b *batch) { c.server.forward(c.member(), c.channel.list(), p, b) }

// forward passes a packet on to a channel's connections and leases.
func (s *Server) forward(from udpserver.Member, conns []*conn, p wire.Packet, b *batch) {
	f := outFrame{head: wire.AppendPacketHeader(b.head[:0], from.ID, len(p.Data)), body: p.Data}
	found := false
	for _, to := range conns {
		if to.id == from.ID || p.Peer != 0 && p.Peer != to.id || !to.joined.Load() || to.closing.Load() {
			continue
		}
		found = true
		b.cost += frameCost + len(p.Data)
		if to.tap != nil {
			if m := to.tap.Outbound(&wire.Packet{Peer: from.ID, Data: bytes.Clone(p.Data)}); m != nil {
				to.put(from.ID, &outFrame{whole: wire.Append(nil, m)}, b)
			}
		} else if to.put(from.ID, &f, b) {
			b.packets++
			b.bytes += len(p.Data)
		}
	}
	if d := s.datagrams.Load(); d != nil && d.leased.Load() && (p.Peer == 0 || !found) {
		told := d.tell(from, p.Peer, &wire.Packet{Peer: from.ID, Data: p.Data})
		b.cost, found = b.cost+told*frameCost, found || told > 0
	}
	if !found {
		s.metrics.dropped.noPeer.Inc()
	}
}
