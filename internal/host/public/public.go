// Package public tells the internet's addresses from those of somebody's own network.
// Whatever dials an address that another party has chosen asks it first, after resolving any name.
package public

import (
	"net/netip"
	"slices"
)

var (
	// special holds what is no ordinary host on the internet, beyond what netip knows: the ranges of IANA's
	// special-purpose registries, those that embed an IPv4 address, and a cloud's service address in public space.
	special = Ranges(
		"0.0.0.0/8", "100.64.0.0/10", "168.63.129.16/32", "192.0.0.0/24", "192.0.2.0/24", "192.88.99.0/24", "198.18.0.0/15",
		"198.51.100.0/24", "203.0.113.0/24", "240.0.0.0/4", "2001::/23", "2001:db8::/32", "2002::/16", "3fff::/20",
	)
	globalIPv6 = netip.MustParsePrefix("2000::/3")
	// nat64 holds IPv4 addresses as a network with only IPv6 shows them, as many mobile ones do.
	nat64 = netip.MustParsePrefix("64:ff9b::/96")
)

// Ranges parses constants, and panics at a bad one.
func Ranges(texts ...string) (all []netip.Prefix) {
	for _, text := range texts {
		all = append(all, netip.MustParsePrefix(text))
	}
	return all
}

// Host returns the IPv4 address that addr stands for, or else addr.
func Host(addr netip.Addr) netip.Addr {
	if nat64.Contains(addr) {
		return netip.AddrFrom4([4]byte(addr.AsSlice()[12:]))
	}
	return addr.Unmap()
}

// Within reports whether the host at addr is in one of the ranges.
func Within(addr netip.Addr, ranges []netip.Prefix) bool {
	host := Host(addr)
	return slices.ContainsFunc(ranges, func(p netip.Prefix) bool { return p.Contains(host) })
}

// Is reports whether an address is an ordinary host's on the internet.
func Is(addr netip.Addr) bool {
	addr = Host(addr)
	return addr.IsGlobalUnicast() && !addr.IsPrivate() && (addr.Is4() || globalIPv6.Contains(addr)) && !Within(addr, special)
}

// MaySend reports whether an address is public, or a host in a range that the operator allows. A link-local one, where a cloud's metadata is, never passes.
func MaySend(to netip.AddrPort, allowed []netip.Prefix) bool {
	addr := Host(to.Addr())
	return to.Port() != 0 && (Is(addr) || (addr.IsGlobalUnicast() || addr.IsLoopback()) && Within(addr, allowed))
}
