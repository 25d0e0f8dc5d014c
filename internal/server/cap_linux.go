package server

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// deafen has the kernel drop all that comes to ln, or stop doing so. The port stays taken, and
// the devices that go on dialling it are not even sent a reset.
func (s *Server) deafen(ln *net.TCPListener, deaf bool) {
	var refused error
	raw, err := ln.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			if deaf {
				dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
				refused = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
			} else if err := unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0); !errors.Is(err, unix.ENOENT) {
				refused = err
			}
		})
	}
	if err = errors.Join(err, refused); err != nil && s.draining.Err() == nil {
		s.log.Error("cannot change the TCP port's filter for the monthly cap", "error", err)
	}
}
