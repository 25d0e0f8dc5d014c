package light

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"keystead.example/keystead/internal/host/transport"
)

// listenOnLoopback opens one socket for all of this machine's own addresses, and for no other.
func listenOnLoopback() (*net.UDPConn, error) {
	config := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) (err error) {
		failed := c.Control(func(fd uintptr) { err = unix.BindToDevice(int(fd), "lo") })
		return errors.Join(failed, err)
	}}
	socket, err := config.ListenPacket(context.Background(), "udp4", ":0")
	if err != nil {
		return nil, err
	}
	return socket.(*net.UDPConn), nil
}

// DialerFrom leaves the choice to the system if source is zero.
func DialerFrom(source netip.Addr) *net.Dialer {
	d := transport.NetDialer()
	if source.IsValid() {
		d.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
		usual := d.Control
		d.Control = func(network, addr string, c syscall.RawConn) error {
			if err := usual(network, addr, c); err != nil {
				return err
			}
			return c.Control(func(fd uintptr) {
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // an optimisation only
			})
		}
	}
	return d
}
