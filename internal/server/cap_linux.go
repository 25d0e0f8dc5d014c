package server

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// deafen has the kernel drop all that comes to ln, or stop doing so. The port stays taken, and
// the devices that go on dialling it are not even sent a reset.
//
// It asks for a hop limit that no packet has once it has crossed a router. A socket filter would need CAP_NET_ADMIN.
func (s *Server) deafen(ln *net.TCPListener, deaf bool) {
	least := 0
	if deaf {
		least = 255
	}
	var refused error
	raw, err := ln.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, least) // An IPv6 socket takes IPv4 too.
			if ln.Addr().(*net.TCPAddr).IP.To4() == nil {
				refused = errors.Join(refused, unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT, least))
			}
		})
	}
	if err = errors.Join(err, refused); err != nil && s.draining.Err() == nil {
		s.log.Error("cannot change what the TCP port answers for the monthly cap", "error", err)
	}
}
