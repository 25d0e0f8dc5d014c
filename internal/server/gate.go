package server

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/server/monthly"
	"keystead.example/keystead/internal/server/share"
)

// gate decides, before any work is done for a connection, whether to take it.
type gate struct {
	mu        sync.Mutex
	conns     map[*conn]struct{}
	accounts  map[Source]*account
	tunnels   atomic.Int64  // those of conns that hold a second descriptor
	leaving   int           // those of conns that have made way for others
	turnsPaid time.Duration // see idlest
	// hedges counts the dials that can wait, until hedgesUntil. See sheds.
	hedges      int
	hedgesUntil time.Duration
	shut        bool
	empty       chan struct{} // closed once the gate is shut and the last connection is gone
}

// account is what one address is using, or one IPv6 site.
type account struct {
	wider *account // an IPv6 address's site

	conns        int           // guarded by gate.mu
	connectsPaid time.Duration // likewise: when AddrConnRate has made up for its connections so far

	handshakes, memory atomic.Int64
}

// site returns the account of the customer that a belongs to.
func (a *account) site() *account {
	if a.wider != nil {
		return a.wider
	}
	return a
}

// unfinished returns how many connections of a's site have not said Hello. Loopback's do not count.
func (a *account) unfinished() int64 {
	if a == nil {
		return 0
	}
	return a.site().handshakes.Load()
}

// unfinishedAt is unfinished for a source that may have no account yet.
func (g *gate) unfinishedAt(source Source) int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.accounts[source.Site()].unfinished()
}

// admit returns a connection for a client at addr, or nil if there is no room.
// The caller must call its ended method in the end.
func (s *Server) admit(addr netip.AddrPort, newLink func(*conn) link) *conn {
	s.month.Connection()
	g, source := &s.gate, SourceOf(addr.Addr())
	g.mu.Lock()
	a := g.accounts[source]
	why := s.objection(addr.Addr(), a)
	if why == nil && len(g.conns)+int(g.tunnels.Load())-g.leaving >= s.limits.Conns {
		weakest := g.weakest(a, g.accounts[source.Site()])
		if weakest == nil {
			weakest = s.idlest()
		}
		if weakest != nil {
			weakest.leaving, g.leaving = true, g.leaving+1
			defer weakest.abort(s.metrics.closed.madeWay)
		} else {
			why = s.metrics.refused.conns
		}
	}
	if why != nil {
		g.mu.Unlock()
		why.note(addr)
		return nil
	}
	defer g.mu.Unlock()
	c := &conn{server: s, addr: netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port()), account: g.open(source)}
	for a := c.account; a != nil; a = a.wider {
		a.conns++
		a.handshakes.Add(1)
	}
	if a, rate := c.account, time.Duration(s.limits.AddrConnRate); a != nil && rate > 0 {
		a.connectsPaid = max(a.connectsPaid, s.now()) + time.Second/rate
		a.site().connectsPaid = max(a.site().connectsPaid, a.connectsPaid) // so that it is not forgotten first
	}
	s.traffic.Spend(s.now(), share.Payer{Addr: addr.Addr(), Way: share.Handshake}, handshakeCost)
	c.link = newLink(c)
	g.conns[c] = struct{}{}
	return c
}

// open returns the account for source, or nil for loopback.
func (g *gate) open(source Source) *account {
	a := g.accounts[source]
	if a == nil && !source.Exempt() {
		a = new(account)
		if g.accounts[source] = a; source != source.Site() {
			a.wider = g.open(source.Site())
		}
	}
	return a
}

func (s *Server) objection(addr netip.Addr, a *account) *cause {
	refused, limits := &s.metrics.refused, &s.limits
	switch {
	case s.gate.shut:
		return refused.draining
	case s.rules.Load().denies(addr):
		return refused.denied
	case s.month.Stage() == monthly.Shut:
		return refused.month
	case s.memory.Load() >= limits.Memory:
		return refused.memory
	case s.traffic.Refuses(s.now(), share.Payer{Addr: addr, Way: share.Handshake}):
		return refused.addrRate
	case a == nil:
		return nil
	case limits.AddrConns > 0 && a.conns >= limits.AddrConns:
		return refused.addrConns
	case limits.AddrHandshakes > 0 && a.handshakes.Load() >= int64(limits.AddrHandshakes):
		return refused.addrHandshakes
	case a.connectsPaid-s.now() >= connBurst:
		return refused.addrRate
	}
	return nil
}

func (g *gate) joined(c *conn) {
	for a := c.account; a != nil; a = a.wider {
		a.handshakes.Add(-1)
	}
}

func (g *gate) leave(c *conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for a := c.account; a != nil; a = a.wider {
		if a.conns--; c.channel == nil {
			a.handshakes.Add(-1)
		}
	}
	if delete(g.conns, c); c.leaving {
		g.leaving--
	}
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
		return a.conns == 0 && a.connectsPaid <= now
	})
}
