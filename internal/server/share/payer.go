// Package share divides a server's rates among those who want more than there is. It has no clock or
// goroutine, so the simulator can run it too. journal/fair-shares.md has the other designs that were weighed.
package share

import (
	"net/netip"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// SiteBits is the IPv6 prefix that counts as one customer. Anyone can have one, and so 65,536 addresses.
const SiteBits = 48

// AddressOf returns what counts as one address: an IPv4 address, or an IPv6 /64. Loopback is 0.
func AddressOf(addr netip.Addr) datagram.Network {
	if addr.IsLoopback() {
		return 0
	}
	return datagram.NetworkOf(addr)
}

// SiteOf returns what counts as one customer: an IPv4 address, or an IPv6 /48. Loopback is 0.
func SiteOf(addr netip.Addr) datagram.Network {
	if addr.Unmap().Is4() {
		return AddressOf(addr)
	}
	return AddressOf(addr) &^ (1<<(64-SiteBits) - 1)
}

// Way is a kind of traffic. Each has its own debt, so that a vault's transfer does not get its datagrams dropped.
type Way uint8

// The Ways.
const (
	Stream Way = iota
	Datagram
	Handshake
)

// Payer is who some traffic is counted for. One on loopback, or with no address, has no address's rate.
type Payer struct {
	Addr  netip.Addr
	Vault wire.Name
	Way   Way
}

// A Payer's debt is counted at three levels, each within the one before.
const (
	siteLevel = iota
	addressLevel
	vaultLevel
)

type key struct {
	vault   wire.Name
	network datagram.Network
	way     Way
	level   uint8
}

func (p *Payer) key(level uint8) key {
	switch level {
	case siteLevel:
		return key{network: SiteOf(p.Addr)}
	case addressLevel:
		return key{network: AddressOf(p.Addr), level: level}
	}
	return key{p.Vault, AddressOf(p.Addr), p.Way, level}
}
