package light

import (
	"context"
	"net"
	"net/netip"

	"keystead.example/keystead/internal/host/udpport"
)

// Network is how one process reaches the servers.
type Network struct {
	Servers []netip.AddrPort
	// Block gives each device an address of its own, in Block.128.0.0/9. If it is 0 all have Source, and differ by port.
	Block  byte
	Source netip.Addr
	// Dial connects from an address, or from any if that is zero.
	Dial func(ctx context.Context, from netip.Addr, to netip.AddrPort) (net.Conn, error)
	// Listen opens a UDP socket that receives for all of those addresses.
	Listen func() (udpport.Port, error)
}

// OwnAddresses gives each device one in a block that is local to this machine. It needs Linux.
func OwnAddresses(block byte) Network {
	return Network{Block: block, Dial: dial, Listen: func() (udpport.Port, error) { return asPort(listenOnLoopback()) }}
}

// OneAddress has all devices share one.
func OneAddress(source netip.Addr) Network {
	return Network{Source: source, Dial: dial, Listen: func() (udpport.Port, error) {
		return asPort(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0))))
	}}
}

func dial(ctx context.Context, from netip.Addr, to netip.AddrPort) (net.Conn, error) {
	return DialerFrom(from).DialContext(ctx, "tcp4", to.String())
}

func asPort(socket *net.UDPConn, err error) (udpport.Port, error) {
	if err != nil {
		return nil, err
	}
	return udpport.Plain(socket), nil
}
