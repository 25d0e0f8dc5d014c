package server

import (
	"bytes"
	"slices"
	"sync"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/udpserver"
)

// tap shows an Interceptor all of one device's requests and leases as if they were one connection,
// so that a server that a test makes misbehave does so by datagram too. A nil tap passes everything.
type tap struct {
	Interceptor

	mu   sync.Mutex
	held []heldReply // oldest first
}

// heldReply is a request whose reply the Interceptor has kept back, and may send later.
type heldReply struct {
	asker *visitor
	reply wire.Message
}

// openTap is for the reader alone.
func (d *datagrams) openTap(v *visitor) *tap {
	s, t := d.server, d.tapOf(v.request.Member)
	if t != nil || s.intercept == nil {
		return t
	}
	if t = (&tap{Interceptor: s.intercept(v)}); t.Interceptor == nil {
		return nil
	}
	t.Outbound(s.welcome())
	d.locked(func() { d.taps[v.request.Member] = t })
	return t
}

func (d *datagrams) tapOf(m udpserver.Member) (t *tap) {
	if d.server.intercept != nil {
		d.locked(func() { t = d.taps[m] })
	}
	return t
}

// closeTaps closes some of the taps whose lease is gone, or all once the port is shut.
func (d *datagrams) closeTaps() {
	const sample = 64
	var gone []*tap
	d.locked(func() {
		looked := 0
		for m, t := range d.taps {
			if looked++; d.shut || !d.udpServer.Holds(m) {
				delete(d.taps, m)
				gone = append(gone, t)
			} else if looked > sample {
				break
			}
		}
	})
	for _, t := range gone {
		t.Closed()
	}
}

func (t *tap) inbound(v *visitor, m wire.Message) wire.Message {
	if t == nil {
		return m
	}
	return t.holding(heldReply{v, nil}, func() wire.Message { return t.Inbound(m) })
}

func (t *tap) reply(v *visitor, m wire.Message) wire.Message {
	if t == nil {
		return m
	}
	return t.holding(heldReply{v, m}, func() wire.Message { return t.unasked(m) })
}

func (t *tap) unasked(m wire.Message) wire.Message {
	if t == nil || m == nil {
		return m
	}
	if p, borrowed := m.(*wire.Packet); borrowed {
		m = &wire.Packet{Peer: p.Peer, Data: bytes.Clone(p.Data)}
	}
	return t.Outbound(m)
}

// holding keeps h unless pass returns a message. It notes h first, since the Interceptor may send before it returns.
func (t *tap) holding(h heldReply, pass func() wire.Message) wire.Message {
	const maxHeld = 32
	t.mu.Lock()
	t.held = append(t.held[max(len(t.held)-maxHeld, 0):], h)
	t.mu.Unlock()
	m := pass()
	if m != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.held = slices.DeleteFunc(t.held, func(other heldReply) bool { return other == h })
	}
	return m
}

// awaiting returns the request that m answers, if any: the one that it was made for, or else the latest.
func (t *tap) awaiting(m wire.Message) *visitor {
	switch m.(type) {
	case *wire.CheckedIn, *wire.Pong, *wire.Refusal:
	default:
		return nil
	}
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, h := range t.held {
		if h.reply == m || i == len(t.held)-1 {
			t.held = slices.Delete(t.held, i, i+1)
			return h.asker
		}
	}
	return nil
}
