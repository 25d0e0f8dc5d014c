package shareload

import (
	"errors"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// knock connects and writes without waiting. On loopback that fails only if the server's backlog is full,
// and the kernel would then try again too late. Waiting for that would take a descriptor for each.
func knock(from netip.Addr, to netip.AddrPort, hello []byte) (*os.File, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	err = errors.Join(unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}),
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1), unix.Bind(fd, &unix.SockaddrInet4{Addr: from.As4()}))
	if err == nil {
		_ = unix.Connect(fd, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}) // The write tells.
		_, err = unix.Write(fd, hello)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), "knock"), nil
}
