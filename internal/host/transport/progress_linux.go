package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

func progressOf(conn net.Conn) (p Progress) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return p
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				p = Progress{info.Bytes_received, info.Bytes_acked, info.Unacked > 0 || info.Notsent_bytes > 0}
			}
		})
	}
	return p
}
