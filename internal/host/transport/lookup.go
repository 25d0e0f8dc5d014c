package transport

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"
)

const (
	// maxAddrs bounds the addresses of one name that are tried.
	maxAddrs = 16
	// nextAddrAfter is how long one address has to itself, as in RFC 8305.
	nextAddrAfter = 300 * time.Millisecond
)

// LookUp returns the addresses of a host:port, best first, with the two families in turn.
func LookUp(ctx context.Context, hostPort string) ([]netip.AddrPort, error) {
	if !HasSockets {
		return nil, ErrNoSockets
	}
	if literal, err := netip.ParseAddrPort(hostPort); err == nil {
		return []netip.AddrPort{literal}, nil
	}
	host, service, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "tcp", service)
	if err != nil {
		return nil, err
	}
	sources := []func(context.Context) ([]netip.Addr, error){
		func(ctx context.Context) ([]netip.Addr, error) {
			return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		},
	}
	if IsLocalName(host) {
		sources = append(sources, func(ctx context.Context) ([]netip.Addr, error) { return askNeighbours(ctx, host) })
	}
	ips, err := firstOf(ctx, sources, each(nextAddrAfter), func([]netip.Addr) {})
	var families [2][]netip.AddrPort
	for _, ip := range ips {
		family := 0
		if ip = ip.Unmap(); ip.Is4() != ips[0].Unmap().Is4() {
			family = 1
		}
		families[family] = append(families[family], netip.AddrPortFrom(ip, uint16(port)))
	}
	var addrs []netip.AddrPort
	for i := range ips {
		for _, family := range families {
			if i < len(family) && len(addrs) < maxAddrs {
				addrs = append(addrs, family[i])
			}
		}
	}
	return addrs, err
}

// DialAny makes a TCP connection to whichever of a host's addresses answers first.
func DialAny(ctx context.Context, addrs []netip.AddrPort) (net.Conn, error) {
	var dials []func(context.Context) (net.Conn, error)
	for _, addr := range addrs {
		dials = append(dials, func(ctx context.Context) (net.Conn, error) { return NetDialer().DialContext(ctx, "tcp", addr.String()) })
	}
	return firstOf(ctx, dials, each(nextAddrAfter), func(c net.Conn) { _ = c.Close() })
}

// each gives all attempts the same turn.
func each(turn time.Duration) func(int) time.Duration {
	return func(int) time.Duration { return turn }
}

// firstOf starts each attempt when the one before has failed or had its turn, which may grow meanwhile. It returns the first
// success or else the first error, and gives later successes to discard.
func firstOf[T any](ctx context.Context, attempts []func(context.Context) (T, error), turn func(attempt int) time.Duration, discard func(T)) (none T, err error) {
	if len(attempts) == 1 {
		return attempts[0](ctx)
	}
	type result struct {
		value T
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, over := make(chan result), make(chan struct{})
	defer close(over)
	var began time.Time
	for started, failed, waiting := 0, 0, false; failed < len(attempts); {
		if started < len(attempts) && !waiting {
			attempt := attempts[started]
			started, began = started+1, time.Now()
			go func() {
				value, err := attempt(ctx)
				select {
				case results <- result{value, err}:
				case <-over:
					if err == nil {
						discard(value)
					}
				}
			}()
		}
		var next <-chan time.Time
		if started < len(attempts) {
			next = time.After(turn(started-1) - time.Since(began))
		}
		select {
		case <-next:
			waiting = time.Since(began) < turn(started-1)
		case r := <-results:
			if r.err == nil {
				return r.value, nil
			}
			failed, err, waiting = failed+1, cmp.Or(err, r.err), false
		}
	}
	return none, err
}
