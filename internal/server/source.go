package server

import (
	"net/netip"

	"keystead.example/keystead/internal/server/share"
)

// Source is what counts as one address for limits: an IPv4 address, or an IPv6
// /64. Loopback is the zero Source, which no per-address limit applies to.
type Source struct{ netip.Prefix }

// SourceOf returns the Source that addr belongs to.
func SourceOf(addr netip.Addr) Source {
	addr = addr.Unmap().WithZone("")
	if addr.IsLoopback() {
		return Source{}
	}
	return Source{netip.PrefixFrom(addr, min(addr.BitLen(), 64)).Masked()}
}

// Site returns the customer that s belongs to: itself, or an IPv6 /48.
func (s Source) Site() Source {
	return Source{netip.PrefixFrom(s.Addr(), min(s.Bits(), share.SiteBits)).Masked()}
}

func (s Source) String() string {
	if s.Exempt() {
		return "loopback"
	}
	return s.Prefix.String()
}

// Exempt reports whether per-address limits leave s alone.
func (s Source) Exempt() bool { return !s.IsValid() }
