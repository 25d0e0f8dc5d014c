// Package udpport is a server's UDP port. It answers from the address that was asked: on a
// machine with several, the system might pick another, and a NAT would drop that.
package udpport

import (
	"errors"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

const (
	// MaxQueues is the most descriptors that a port makes use of.
	MaxQueues = 64
	// readSize is more than any datagram that a server takes, so that one that was cut is still too large.
	readSize = 1500
	// queueSize is the buffer that is asked for, for each queue. The system may grant less.
	queueSize = 512 << 10
)

// Addr is both ends of a datagram. Local is zero if the port has just one address, or the system does not tell.
type Addr struct {
	Remote netip.AddrPort // never IPv4 in IPv6's form, and with no zone
	Local  netip.Addr     // with the zone of a link-local Remote
	Tag    [12]byte       // of the flow, if Remote is a gateway. A port neither sets nor reads it
}

// Reader is given what arrives, on one goroutine.
type Reader interface {
	// Take may change b, but not keep it.
	Take(from Addr, b []byte)
	// EndTurn is called when nothing more is waiting, and every millisecond or two while there is.
	EndTurn()
}

// Datagram is one that has been read.
type Datagram struct {
	From Addr
	Data []byte
}

// Previewer is a Reader that gains by seeing several datagrams before it takes each.
type Previewer interface {
	// Preview may neither change nor keep them.
	Preview([]Datagram)
}

// Port is an open UDP port.
type Port interface {
	// Serve reads until the port is closed.
	Serve(Reader)
	// Behind reports whether datagrams have for a while been coming faster than they are read. Only the Reader may ask.
	Behind() bool
	// Send drops what the system will not take. Its calls must not overlap each other, nor overlap or follow Close.
	Send(to Addr, b []byte)
	// SendRun is Send for several datagrams in a row, each of one size but the last, which may be smaller.
	SendRun(to Addr, run []byte, size int)
	Close() error
}

// plain is the Port for any system: one socket, and one datagram in a turn.
type plain struct{ *net.UDPConn }

// Plain makes a Port of a socket.
func Plain(conn *net.UDPConn) Port {
	if conn.LocalAddr().(*net.UDPAddr).IP.IsUnspecified() {
		// Either fails for a socket of the other family, or on a system that cannot tell. The system then picks the source.
		_ = ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
		_ = ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true)
	}
	_ = conn.SetReadBuffer(4 * queueSize) // a smaller one only loses more of a burst
	return plain{conn}
}

func (p plain) Serve(r Reader) {
	b, control := make([]byte, readSize), append(ipv4.NewControlMessage(ipv4.FlagDst), ipv6.NewControlMessage(ipv6.FlagDst)...)
	for {
		n, controlSize, _, from, err := p.ReadMsgUDPAddrPort(b, control)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		remote := netip.AddrPortFrom(from.Addr().Unmap().WithZone(""), from.Port())
		r.Take(Addr{Remote: remote, Local: asked(control[:controlSize]).WithZone(from.Addr().Zone())}, b[:n])
		r.EndTurn()
	}
}

func (plain) Behind() bool { return false }

func asked(control []byte) netip.Addr {
	var (
		v4 ipv4.ControlMessage
		v6 ipv6.ControlMessage
	)
	_, _ = v4.Parse(control), v6.Parse(control)
	addr, ok := netip.AddrFromSlice(v4.Dst)
	if !ok {
		addr, _ = netip.AddrFromSlice(v6.Dst)
	}
	return addr.Unmap()
}

func sendFrom(local netip.Addr) (control []byte) {
	switch {
	case local.Is4():
		return (&ipv4.ControlMessage{Src: local.AsSlice()}).Marshal()
	case local.Is6():
		return (&ipv6.ControlMessage{Src: local.AsSlice()}).Marshal()
	}
	return nil
}

// AnswerFrom turns a datagram's control message into one that sends from the address that was asked, or nil.
func AnswerFrom(control []byte) []byte { return sendFrom(asked(control)) }

func (p plain) SendRun(to Addr, run []byte, size int) { sendEach(p, to, run, size) }

func sendEach(p Port, to Addr, run []byte, size int) {
	for b := range slices.Chunk(run, size) {
		p.Send(to, b)
	}
}

func (p plain) Send(to Addr, b []byte) {
	_, _, _ = p.WriteMsgUDPAddrPort(b, sendFrom(to.Local), netip.AddrPortFrom(to.Remote.Addr().WithZone(to.Local.Zone()), to.Remote.Port()))
}
