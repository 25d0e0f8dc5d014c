// Package reflector tells a device the address from which its UDP packets
// reach a relay. An answer is exactly as long as its request, so a forged
// source gains nothing.
//
// Both are 32 bytes: a kind, a version, a 12-byte transaction ID, and then an
// IPv6 (or IPv4-mapped) address and a port, which a request leaves zero.
package reflector

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/time/rate"
)

// The kinds have their top two bits clear, which tells them from QUIC.
const (
	kindRequest = 0x21
	kindAnswer  = 0x22
	version     = 1
	size        = 32
	// maxRate bounds the answers each second, and so the CPU that a flood can take.
	maxRate = 20000
)

// ID ties an answer to its request. It should be unpredictable.
type ID [12]byte

// Request returns the packet that asks for the sender's address.
func Request(id ID) []byte {
	b := make([]byte, size)
	b[0], b[1] = kindRequest, version
	copy(b[2:], id[:])
	return b
}

// ParseAnswer reads an answer.
func ParseAnswer(b []byte) (id ID, observed netip.AddrPort, ok bool) {
	if len(b) != size || b[0] != kindAnswer || b[1] != version {
		return ID{}, netip.AddrPort{}, false
	}
	return ID(b[2:14]), netip.AddrPortFrom(netip.AddrFrom16([16]byte(b[14:30])).Unmap(), binary.BigEndian.Uint16(b[30:])), true
}

// Reflector is a relay's end.
type Reflector struct{ limit *rate.Limiter }

// New returns a Reflector.
func New() *Reflector { return &Reflector{rate.NewLimiter(maxRate, maxRate)} }

// Answer turns b into its answer, and reports false if it is no request or must go unanswered.
func (r *Reflector) Answer(b []byte, from netip.AddrPort) bool {
	if len(b) != size || b[0] != kindRequest || b[1] != version || !r.limit.Allow() {
		return false
	}
	b[0] = kindAnswer
	*(*[16]byte)(b[14:]) = from.Addr().As16()
	binary.BigEndian.PutUint16(b[30:], from.Port())
	return true
}
