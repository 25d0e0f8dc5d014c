package memnet

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// socket sends and receives datagrams. None is lost unless its reader is far behind, and none overtakes another.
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

func (n *Network) dialSocket(port uint16) (*socket, error) {
	return n.openSocket(":0", net.UDPAddrFromAddrPort(netip.AddrPortFrom(loopback, port)))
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
	if to := find(s.network, &s.network.sockets, port); to != nil {
		to.in.offer(packet{data: bytes.Clone(b), from: s.LocalAddr()})
	} else if s.peer != nil {
		s.in.offer(packet{err: os.NewSyscallError("read", syscall.ECONNREFUSED)})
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
