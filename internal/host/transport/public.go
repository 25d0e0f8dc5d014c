package transport

import (
	"errors"
	"net/netip"
	"slices"

	"keystead.example/keystead/internal/host/public"
)

// ErrNotPublic refuses to dial a server that a keeper has listed. Its volunteer could otherwise point its name at a device's router or printer.
var ErrNotPublic = errors.New("its address is not public, and the list's charter does not allow private ones")

// standIns is where some VPN programs map every name, so as to resolve it at their far end.
var standIns = public.Ranges("198.18.0.0/15")

// IsPublic reports whether a device may send to an address of a server that is PublicOnly.
func IsPublic(to netip.AddrPort) bool { return public.MaySend(to, standIns) }

// keepPublic narrows the addresses to dial, if they are the target's. Where a proxy, an app or a browser resolves names, only a number can be checked.
func keepPublic(target string, addrs []netip.AddrPort, resolved bool) ([]netip.AddrPort, error) {
	if resolved {
		addrs = slices.DeleteFunc(addrs, func(to netip.AddrPort) bool { return !IsPublic(to) })
	}
	if number, err := netip.ParseAddrPort(target); err == nil && !IsPublic(number) || resolved && len(addrs) == 0 {
		return nil, ErrNotPublic
	}
	return addrs, nil
}
