package server

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// crowd is a server whose connections carry nothing, and end as soon as they are told to.
type crowd struct {
	*Server
	closed []*conn
}

type closingLink struct {
	idleLink
	close func()
}

func (l closingLink) abort() { l.close() }

func newCrowd(t *testing.T, limits Limits) *crowd {
	limits.HandshakeTimeout, limits.StallTimeout = time.Hour, time.Hour
	s := &crowd{Server: must(New(Config{Key: testKey, Limits: limits}))}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func (s *crowd) knock(addr string) *conn {
	return s.admit(netip.AddrPortFrom(netip.MustParseAddr(addr), 1), func(c *conn) link {
		return closingLink{close: func() { c.ended(); s.closed = append(s.closed, c) }}
	})
}

func (s *crowd) enter(addr string, vault int) *conn {
	c := s.knock(addr)
	if c != nil {
		s.hub.join(c, wire.Name{byte(vault), byte(vault >> 8)})
		s.gate.joined(c)
		c.joined.Store(true)
	}
	return c
}

func stranger(i int) string { return fmt.Sprintf("10.0.%d.%d", i>>8, i&255) }

func TestTenThousandDevicesBehindOneAddressConnectAtOnce(t *testing.T) {
	for _, addr := range []string{"192.0.2.1", "2001:db8::1"} {
		s := newCrowd(t, Limits{})
		for i := range 10_000 {
			if s.knock(addr) == nil {
				t.Fatalf("%s: device %d was refused", addr, i)
			}
		}
	}
}

func TestAFullServerTakesAConnectionFromItsLargestUser(t *testing.T) {
	const honest, limit = 100, 1000
	for name, c := range map[string]struct{ greedy, honest func(int) string }{
		"an address":             {func(int) string { return "192.0.2.1" }, stranger},
		"an IPv6 site":           {func(i int) string { return fmt.Sprintf("2001:db8:0:%x::1", i) }, stranger},
		"an address in the site": {func(int) string { return "2001:db8::1" }, func(i int) string { return fmt.Sprintf("2001:db8:0:%x::1", i+1) }},
		"idle neighbours":        {func(int) string { return "192.0.2.1" }, func(int) string { return "192.0.2.1" }},
	} {
		s := newCrowd(t, Limits{Conns: limit})
		for i := range limit {
			s.enter(c.greedy(i), i)
		}
		var newcomers []*conn
		for i := range honest {
			if newcomers = append(newcomers, s.enter(c.honest(i), limit+i)); newcomers[i] == nil {
				t.Fatalf("beside %s, newcomer %d was refused", name, i)
			}
			newcomers[i].heard.Store(true)
		}
		for i := range limit {
			s.enter(c.greedy(i), i)
		}
		for i, c := range newcomers {
			if c.closing.Load() || s.Connections() != limit {
				t.Fatalf("beside %s, newcomer %d lost its place, or there are %d", name, i, s.Connections())
			}
		}
	}
}

func TestAFullServerOfHouseholdsClosesNone(t *testing.T) {
	s := newCrowd(t, Limits{Conns: 1000})
	for i := range 2000 {
		if c := s.enter(stranger(i/10), i/10); (c != nil) != (i < 1000) || len(s.closed) > 0 {
			t.Fatalf("at connection %d, %d were closed", i, len(s.closed))
		}
	}
}

func TestAPhonesDeadConnectionsGoBeforeItsIdleNeighbours(t *testing.T) {
	const carrier, neighbours = "192.0.2.1", 100
	s := newCrowd(t, Limits{Conns: 1000})
	for i := range neighbours {
		s.enter(carrier, 1000+i).silent.Store(int64(time.Minute))
	}
	for i := range 1200 {
		if s.enter(carrier, i%30) == nil {
			t.Fatalf("connection %d was refused", i)
		}
	}
	if left := s.hub.count() - 30; left != neighbours {
		t.Errorf("%d neighbours are left", left)
	}
}

func TestGreedyNeighboursLeaveMemoryForATransfer(t *testing.T) {
	const piece = 64 << 10
	s := newCrowd(t, Limits{})
	var greedy []*conn
	for i := range 1000 {
		greedy = append(greedy, s.enter("192.0.2.1", i))
	}
	for range wire.MaxData / piece {
		for _, c := range greedy {
			if c.hasRoom(piece, true) {
				c.charge(piece)
			}
		}
	}
	if !s.enter("192.0.2.1", 1000).hasRoom(piece, true) || !s.enter("192.0.2.2", 1001).hasRoom(maxQueue, true) {
		t.Errorf("no room, with %d MiB taken", s.memory.Load()>>20)
	}
}

func TestAnAddressCannotHoldEveryHandshake(t *testing.T) {
	s := newCrowd(t, Limits{Handshakes: 100})
	for i := range 200 {
		if placed := s.knock("192.0.2.1").startHandshake(handshakeGrace) != nil; i < 100 && !placed {
			t.Fatalf("handshake %d had no place", i)
		}
	}
	for i := range 50 {
		if s.knock(stranger(i)).startHandshake(handshakeGrace) == nil {
			t.Fatalf("stranger %d must wait", i)
		}
	}
}
