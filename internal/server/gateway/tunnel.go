package gateway

import (
	"context"
	"net"
	"net/netip"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/share"
)

// Tunnel connects to a listed server, for a client at an address.
func (g *Gateway) Tunnel(ctx context.Context, from netip.Addr, to wire.Target) (net.Conn, error) {
	if !g.spend(g.rates, share.Payer{Addr: from, Way: share.Stream}, tunnelCost) {
		return nil, ErrLimited
	}
	ctx, cancel := context.WithTimeout(ctx, 2*proveWithin)
	defer cancel()
	addr, err := g.await(ctx, to)
	if err != nil {
		return nil, err
	}
	conn, err := g.config.Dial(ctx, "tcp", addr.String())
	if err != nil {
		return nil, err
	}
	return tunnel{conn, func(size int) bool { return g.spendBulk(from, to, size) }}, nil
}

// await returns a server's proved address, after the proof if one is under way.
func (g *Gateway) await(ctx context.Context, to wire.Target) (netip.AddrPort, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	t := g.find(to, time.Now())
	if t == nil {
		return netip.AddrPort{}, ErrRefused
	}
	if proving := t.proving; proving != nil && !t.usable(time.Now()) {
		g.mu.Unlock()
		select {
		case <-proving:
		case <-ctx.Done():
		}
		g.mu.Lock()
	}
	switch {
	case t.usable(time.Now()):
		if t.unheard.IsZero() { // Only datagrams show that it is still there.
			t.unheard = time.Now()
		}
		return t.addr, nil
	case t.forbidden:
		return netip.AddrPort{}, ErrRefused
	}
	return netip.AddrPort{}, errUnproved
}

// tunnel holds what is written to the client's allowance.
type tunnel struct {
	net.Conn
	allows func(size int) bool
}

func (t tunnel) Write(p []byte) (int, error) {
	if !t.allows(len(p)) {
		return 0, ErrLimited
	}
	return t.Conn.Write(p)
}
