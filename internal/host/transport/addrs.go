package transport

import (
	"net"
	"net/netip"
	"slices"
)

// LocalAddrs returns the addresses of this machine's interfaces that are up, in
// order. It returns none where the system hides them, as Android does.
func LocalAddrs() []netip.Addr {
	interfaces, _ := net.Interfaces()
	var all []netip.Addr
	for i := range interfaces {
		if interfaces[i].Flags&net.FlagRunning != 0 {
			all = append(all, InterfaceAddrs(&interfaces[i])...)
		}
	}
	slices.SortFunc(all, netip.Addr.Compare)
	return all
}

// InterfaceAddrs returns one interface's addresses.
func InterfaceAddrs(ifi *net.Interface) []netip.Addr {
	addrs, _ := ifi.Addrs()
	var all []netip.Addr
	for _, addr := range addrs {
		if network, ok := addr.(*net.IPNet); ok {
			ip, _ := netip.AddrFromSlice(network.IP)
			all = append(all, ip.Unmap())
		}
	}
	return all
}
