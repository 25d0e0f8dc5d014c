//go:build !linux

package udpport

import (
	"net"
	"net/netip"
)

// Listen opens a port. Only Linux can give it several queues.
func Listen(addr netip.AddrPort, _ int) (Port, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	return Plain(conn), nil
}
