package memnet

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// socket sends and receives datagrams. None is lost unless its reader is far behind, or a site is unplugged, and none overtakes another from the same site.
type socket struct {
	network *Network
	addr    netip.AddrPort
	in      *queue
	peer    net.Addr // nil unless it was dialled
}

// ListenPacket is as in package net.
func (n *Network) ListenPacket(_, addr string) (net.PacketConn, error) {
	s, err := n.openSocket(addr, nil)
	if err != nil {
		return nil, err
	}
	return s, nil
}

func (n *Network) dialSocket(from *Site, port uint16) (*socket, error) {
	s, err := n.openSocket(":0", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, port)))
	if err == nil && from != nil {
		n.sites.Store(s.addr.Port(), from)
	}
	return s, err
}

func (n *Network) openSocket(addr string, peer net.Addr) (*socket, error) {
	return claim(n, &n.sockets, addr, func(addr netip.AddrPort) *socket { return &socket{n, addr, newQueue(), peer} })
}

func (s *socket) ReadFrom(b []byte) (int, net.Addr, error) {
	p := s.in.take()
	return copy(b, p.data), p.from, p.err
}

// WriteTo reports a closed port as the system does: to a socket that was dialled, at its next read.
func (s *socket) WriteTo(b []byte, addr net.Addr) (int, error) {
	if find(s.network, &s.network.sockets, s.addr.Port()) != s {
		return 0, net.ErrClosed
	}
	port, err := portOf(addr.String())
	if err != nil {
		return len(b), nil // lost on the way to another machine
	}
	w := way{s.network.siteOf(s.addr.Port()), s.network.siteOf(port)}
	switch to := find(s.network, &s.network.sockets, port); {
	case w.dark():
	case to != nil:
		to.in.offer(packet{data: bytes.Clone(b), from: s.LocalAddr(), delay: w.delay()})
	case s.peer != nil:
		s.in.offer(packet{err: os.NewSyscallError("read", syscall.ECONNREFUSED), delay: 2 * w.delay()})
	}
	return len(b), nil
}

func (s *socket) Read(b []byte) (int, error) {
	n, _, err := s.ReadFrom(b)
	return n, err
}

func (s *socket) Write(b []byte) (int, error) { return s.WriteTo(b, s.peer) }

func (s *socket) Close() error {
	release(s.network, &s.network.sockets, s.addr.Port(), s)
	s.in.abandon()
	return nil
}

func (s *socket) LocalAddr() net.Addr  { return net.UDPAddrFromAddrPort(s.addr) }
func (s *socket) RemoteAddr() net.Addr { return s.peer }

func (s *socket) SetDeadline(t time.Time) error     { return s.SetReadDeadline(t) }
func (s *socket) SetReadDeadline(t time.Time) error { return s.in.setDeadline(&s.in.readBy, t) }

// SetWriteDeadline does nothing, since no write waits.
func (s *socket) SetWriteDeadline(time.Time) error { return nil }
