package gateway

import (
	"context"
	"net"
	"net/netip"
	"net/url"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/share"
)

// Roll is the addresses of a list's gateways, as the servers that they send to know them. The zero value has none.
type Roll struct {
	sites atomic.Pointer[map[datagram.Network]bool]
}

// Has reports whether a gateway is at an address.
func (r *Roll) Has(addr netip.Addr) bool {
	sites := r.sites.Load()
	return sites != nil && (*sites)[share.AddressOf(addr)]
}

// Follow looks the gateways up for each edition that comes, and again every hour, until ctx ends.
func (r *Roll) Follow(ctx context.Context, list func() *serverlist.List, changed <-chan struct{}, lookUp func(context.Context, string) ([]netip.AddrPort, error)) {
	for {
		sites := map[datagram.Network]bool{}
		for _, name := range gatewayNames(list()) {
			limited, cancel := context.WithTimeout(ctx, proveWithin)
			addrs, _ := lookUp(limited, name) // It then counts as any other address.
			cancel()
			for _, a := range addrs {
				sites[share.AddressOf(a.Addr())] = true
			}
		}
		delete(sites, 0) // Loopback has no limits to raise.
		r.sites.Store(&sites)
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-time.After(proveEvery):
		}
	}
}

func gatewayNames(list *serverlist.List) (names []string) {
	if list == nil {
		return nil
	}
	for _, s := range list.Relays {
		if !list.Can(wire.Relay, s.Key, serverlist.Gateway) {
			continue
		}
		plain, webSockets := s.Addrs()
		if names = append(names, plain...); len(plain) == 0 && len(webSockets) > 0 {
			if u, err := url.Parse(webSockets[0]); err == nil {
				names = append(names, net.JoinHostPort(u.Hostname(), "443"))
			}
		}
	}
	return names
}
