package gateway

import (
	"net/netip"
	"slices"
)

// special holds what is no ordinary host on the internet, beyond what netip knows: the ranges of IANA's
// special-purpose registries, those that embed an IPv4 address, and a cloud's service address in public space.
var special = prefixes(
	"0.0.0.0/8", "100.64.0.0/10", "168.63.129.16/32", "192.0.0.0/24", "192.0.2.0/24", "192.88.99.0/24", "198.18.0.0/15",
	"198.51.100.0/24", "203.0.113.0/24", "240.0.0.0/4", "2001::/23", "2001:db8::/32", "2002::/16", "3fff::/20",
)

var globalIPv6 = netip.MustParsePrefix("2000::/3")

func prefixes(texts ...string) (all []netip.Prefix) {
	for _, text := range texts {
		all = append(all, netip.MustParsePrefix(text))
	}
	return all
}

// MaySend reports whether a gateway may send to an address that a listed name has resolved to: if it is public, or its operator allows it.
func MaySend(to netip.AddrPort, allowed []netip.Prefix) bool {
	addr := to.Addr().Unmap()
	holds := func(p netip.Prefix) bool { return p.Contains(addr) }
	if to.Port() == 0 || addr.Zone() != "" || !addr.IsGlobalUnicast() && !addr.IsLoopback() {
		return false
	}
	public := addr.IsGlobalUnicast() && !addr.IsPrivate() && (addr.Is4() || holds(globalIPv6)) && !slices.ContainsFunc(special, holds)
	return public || slices.ContainsFunc(allowed, holds)
}
