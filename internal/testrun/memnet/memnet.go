// Package memnet is one machine's loopback, in memory, for tests on the virtual clock of testing/synctest.
// That clock stands still while anything waits for a real socket.
package memnet

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
)

// Latency is how long anything takes to arrive. If it took no time, two parties that answer each other for ever would stop the clock.
const Latency = 100 * time.Microsecond

// Network has ports for streams and datagrams. Its zero value is ready for use, within one bubble.
type Network struct {
	mu        sync.Mutex
	listeners map[uint16]*listener
	sockets   map[uint16]*socket
	sites     sync.Map // of the ports that are hosted at one
	chosen    uint16
}

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// claim enters what open makes into a table of ports. For port 0 it chooses one that it has never chosen.
func claim[T any](n *Network, table *map[uint16]*T, addr string, open func(netip.AddrPort) *T) (*T, error) {
	if addr == ":0" {
		addr = "127.0.0.1:0"
	}
	port, err := portOf(addr)
	if err != nil {
		return nil, err
	}
	if port == 0 {
		port = n.choose()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if *table == nil {
		*table = map[uint16]*T{}
	}
	if (*table)[port] != nil {
		return nil, os.NewSyscallError("bind", syscall.EADDRINUSE)
	}
	(*table)[port] = open(netip.AddrPortFrom(loopback, port))
	return (*table)[port], nil
}

func find[T any](n *Network, table *map[uint16]*T, port uint16) *T {
	n.mu.Lock()
	defer n.mu.Unlock()
	return (*table)[port]
}

func release[T any](n *Network, table *map[uint16]*T, port uint16, holder *T) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if (*table)[port] == holder {
		delete(*table, port)
	}
}

func (n *Network) choose() uint16 {
	const first = 10000
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.chosen++; first+n.chosen == 0 {
		panic("memnet: out of ports")
	}
	return first + n.chosen
}

// portOf knows no names, and no other machine.
func portOf(addr string) (uint16, error) {
	parsed, err := netip.ParseAddrPort(addr)
	if err != nil || parsed.Addr().Unmap() != loopback {
		return 0, os.NewSyscallError("connect", syscall.ENETUNREACH)
	}
	return parsed.Port(), nil
}

// Dial is that of a net.Dialer, for "tcp" and "udp".
func (n *Network) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	return n.dialFrom(ctx, nil, network, addr)
}

func (n *Network) dialFrom(ctx context.Context, from *Site, network, addr string) (conn net.Conn, err error) {
	port, err := portOf(addr)
	switch {
	case err != nil:
	case network == "udp":
		conn, err = n.dialSocket(from, port)
	default:
		conn, err = n.dialStream(ctx, way{from, n.siteOf(port)}, port)
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	return conn, nil
}
