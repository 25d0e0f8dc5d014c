package server

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// gate decides, before any work is done for a connection, whether to take it.
type gate struct {
	mu       sync.Mutex
	conns    map[*conn]struct{}
	accounts map[Source]*account
	shut     bool
	empty    chan struct{} // closed once the gate is shut and the last connection is gone
}

// account is what one address is using.
type account struct {
	conns, handshakes int // guarded by gate.mu
	connects, bytes   pace
	memory            atomic.Int64
}

// pace is a rate limit, kept as the time at which all spending so far is paid off.
type pace struct{ paidAt atomic.Int64 }

// spend counts n units against a rate, and returns how far ahead of it the spender is.
func (p *pace) spend(now time.Duration, n, perSecond int64) time.Duration {
	for {
		old := p.paidAt.Load()
		paidAt := max(old, int64(now)) + n*int64(time.Second)/perSecond
		if p.paidAt.CompareAndSwap(old, paidAt) {
			return time.Duration(paidAt) - now
		}
	}
}

func (p *pace) ahead(now time.Duration) time.Duration { return time.Duration(p.paidAt.Load()) - now }

// admit returns a connection for a client at addr, or nil if there is no room.
// The caller must call its ended method in the end.
func (s *Server) admit(addr netip.AddrPort, newLink func(*conn) link) *conn {
	g, source := &s.gate, SourceOf(addr.Addr())
	g.mu.Lock()
	a := g.accounts[source]
	if why := s.objection(addr.Addr(), a); why != nil {
		g.mu.Unlock()
		why.note(addr)
		return nil
	}
	defer g.mu.Unlock()
	if !source.Exempt() {
		if a == nil {
			a = new(account)
			g.accounts[source] = a
		}
		a.conns++
		a.handshakes++
		a.connects.spend(s.now(), 1, int64(s.limits.AddrConnRate))
	}
	c := &conn{server: s, addr: netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port()), account: a}
	c.link = newLink(c)
	g.conns[c] = struct{}{}
	return c
}

func (s *Server) objection(addr netip.Addr, a *account) *cause {
	refused := &s.metrics.refused
	switch {
	case s.gate.shut:
		return refused.draining
	case s.rules.Load().denies(addr):
		return refused.denied
	case len(s.gate.conns) >= s.limits.Conns:
		return refused.conns
	case s.memory.Load() >= s.limits.Memory:
		return refused.memory
	case a == nil:
		return nil
	case a.conns >= s.limits.AddrConns:
		return refused.addrConns
	case a.handshakes >= s.limits.AddrHandshakes:
		return refused.addrHandshakes
	case a.connects.ahead(s.now()) >= connBurst:
		return refused.addrRate
	}
	return nil
}

func (g *gate) joined(c *conn) {
	if c.account != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		c.account.handshakes--
	}
}

func (g *gate) leave(c *conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if a := c.account; a != nil {
		a.conns--
		if c.channel == nil {
			a.handshakes--
		}
	}
	delete(g.conns, c)
	if g.shut && len(g.conns) == 0 {
		close(g.empty)
	}
}

// close admits no more connections.
func (g *gate) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.shut && len(g.conns) == 0 {
		close(g.empty)
	}
	g.shut = true
}

// list returns the open connections, in buf's storage.
func (g *gate) list(buf []*conn) []*conn {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.AppendSeq(buf[:0], maps.Keys(g.conns))
}

func (g *gate) count() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.conns)
}

// forget drops the accounts that say nothing that a new one would not.
func (g *gate) forget(now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.accounts, func(_ Source, a *account) bool {
		return a.conns == 0 && a.connects.ahead(now) <= 0 && a.bytes.ahead(now) <= 0
	})
}
