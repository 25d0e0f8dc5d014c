// Package reflector tells a device the address from which its UDP packets
// reach a relay. An answer is exactly as long as its request, so a forged
// source gains nothing.
//
// Both are 32 bytes: a kind, a version, a 12-byte transaction ID, and then an
// IPv6 (or IPv4-mapped) address and a port, which a request leaves zero.
package reflector

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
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

// Serve answers requests until conn is closed.
func Serve(conn *net.UDPConn) {
	// Either fails for a socket of the other family, or on a system that cannot tell. The system then picks the source.
	_ = ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
	_ = ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true)
	limit := rate.NewLimiter(maxRate, maxRate)
	b, control := make([]byte, size+1), append(ipv4.NewControlMessage(ipv4.FlagDst), ipv6.NewControlMessage(ipv6.FlagDst)...)
	for {
		n, controlSize, _, from, err := conn.ReadMsgUDPAddrPort(b, control)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || n != size || b[0] != kindRequest || b[1] != version || !limit.Allow() {
			continue
		}
		b[0] = kindAnswer
		*(*[16]byte)(b[14:]) = from.Addr().As16()
		binary.BigEndian.PutUint16(b[30:], from.Port())
		_, _, _ = conn.WriteMsgUDPAddrPort(b[:size], AnswerFrom(control[:controlSize]), from) // the device asks again
	}
}

// AnswerFrom turns a request's control message into one that sends from the address that was
// asked. On a machine with several, the system may pick another, and a NAT would drop that.
func AnswerFrom(control []byte) []byte {
	var (
		v4 ipv4.ControlMessage
		v6 ipv6.ControlMessage
	)
	_, _ = v4.Parse(control), v6.Parse(control)
	asked := v4.Dst
	if asked == nil {
		asked = v6.Dst
	}
	switch {
	case asked == nil:
		return nil
	case asked.To4() != nil:
		return (&ipv4.ControlMessage{Src: asked}).Marshal()
	}
	return (&ipv6.ControlMessage{Src: asked}).Marshal()
}
