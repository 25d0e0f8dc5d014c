package direct

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// bindGroup binds a socket to the group's own address. Package net would bind the wildcard, and such
// a socket takes the unicast packets that are meant for the system's mDNS responder.
func bindGroup(ifi *net.Interface, group *net.UDPAddr) (net.PacketConn, error) {
	domain := unix.AF_INET6
	var addr unix.Sockaddr = &unix.SockaddrInet6{Port: group.Port, Addr: [16]byte(group.IP.To16()), ZoneId: uint32(ifi.Index)}
	if group.IP.To4() != nil {
		domain, addr = unix.AF_INET, &unix.SockaddrInet4{Port: group.Port, Addr: [4]byte(group.IP.To4())}
	}
	fd, err := unix.Socket(domain, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "mdns")
	defer file.Close()
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return nil, err
	}
	if domain == unix.AF_INET { // or it would also hear what the other interfaces' sockets do, which is only wasteful
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MULTICAST_ALL, 0)
	}
	if err := unix.Bind(fd, addr); err != nil {
		return nil, err
	}
	return net.FilePacketConn(file)
}
