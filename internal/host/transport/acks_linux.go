package transport

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// delayAcks lets the acknowledgements of TCP's and TLS's handshakes ride on the
// data that follows each at once. Failure costs only two small packets.
func delayAcks(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
}
