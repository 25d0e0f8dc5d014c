package datagram

import (
	"bytes"
	"crypto/tls"
	"net/netip"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// These name the server protocol too. They are wire's in all but the Welcome, which may say Alone and NearCap, and with ALPN carry a ticket.
const ALPN, ticketlessALPN = "keystead-t", "keystead-a"

// Offer lets a client or a server agree on tickets, if the other end knows them too.
func Offer(config *tls.Config) *tls.Config {
	config.NextProtos = []string{ALPN, ticketlessALPN, wire.ALPN}
	return config
}

// Decline is Offer for a client that needs no ticket.
func Decline(config *tls.Config) *tls.Config {
	config.NextProtos = []string{ticketlessALPN, wire.ALPN}
	return config
}

// canWaitALPN is never agreed on. It is a sign in the ClientHello, which a server can see before it does any work.
const canWaitALPN = "keystead-w"

// SayCanWait follows Offer or Decline. It tells a server that the client dials only because its datagrams go unanswered, and will go on with them if it is turned away.
func SayCanWait(config *tls.Config) { config.NextProtos = append(config.NextProtos, canWaitALPN) }

// SaysCanWait reports whether the start of a ClientHello says so. It needs no parser, since a client gains nothing by a false match.
func SaysCanWait(hello []byte) bool { return bytes.Contains(hello, []byte(canWaitALPN)) }

// forTicketALPN is another such sign.
const forTicketALPN = "keystead-r"

// SayForTicket follows Offer. It tells a server that the client dials only to replace a refused ticket, that nobody waits for the new one, and that it will come again if it is turned away.
func SayForTicket(config *tls.Config) { config.NextProtos = append(config.NextProtos, forTicketALPN) }

// SaysForTicket is SaysCanWait for that sign.
func SaysForTicket(hello []byte) bool { return bytes.Contains(hello, []byte(forTicketALPN)) }

// KnowsFlags reports whether a client can read a Welcome that says Alone or NearCap.
func KnowsFlags(state *tls.ConnectionState) bool {
	return state.NegotiatedProtocol == ALPN || state.NegotiatedProtocol == ticketlessALPN
}

// Export returns the secret of a connection's ticket, if both ends offered tickets. It is never sent in the clear.
func Export(state *tls.ConnectionState, channel wire.Name) (secret Key, ok bool) {
	if state.NegotiatedProtocol != ALPN {
		return secret, false
	}
	b, err := state.ExportKeyingMaterial("EXPORTER-keystead-ticket", channel[:], len(secret))
	copy(secret[:], b)
	return secret, err == nil
}

const (
	passSize = 8 + 32 + 32 + 2 + 8 + 8 + len(Pass{}.proofs)*(8+2)
	// TicketSize is the size of a sealed Pass.
	TicketSize = 2 + nonceSize + passSize + tagSize
)

// Ticket is what a device keeps for one server and channel. It is a cache: losing it costs a handshake.
type Ticket struct {
	Sealed [TicketSize]byte
	Secret Key
	Stamp  uint64 // of the latest try

	leased uint64 // the stamp of the latest try that brought a lease, in this process
}

// NewTicket returns the ticket that a Welcome has brought, if it has one.
func NewTicket(state *tls.ConnectionState, channel wire.Name, welcome *wire.Welcome) (Ticket, bool) {
	secret, ok := Export(state, channel)
	if !ok || len(welcome.Ticket) != TicketSize {
		return Ticket{}, false
	}
	return Ticket{Sealed: [TicketSize]byte([]byte(welcome.Ticket)), Secret: secret}, true
}

// Pass is what a ticket holds, which only its server can read.
type Pass struct {
	Device  uint64 // random; the same in all successors
	Secret  Key
	Channel wire.Name
	Born    Day     // of the handshake
	Token   [8]byte // stands for the token in Hello
	Origin  Network // of the handshake

	proofs [3]proof // latest first
}

// proof says that a ticket was sent to a network, so that whoever shows it could receive there.
type proof struct {
	network Network
	until   uint16 // in hours from the start of Born
}

// proofHours is how long a proof is honoured. Addresses change hands.
const proofHours = 24

// Day counts days from 1970, in UTC.
type Day uint16

// DayOf returns the day that t is in.
func DayOf(t time.Time) Day { return Day(t.Unix() / (24 * 3600)) }

// Current reports whether a ticket from day d is good at this time. A clock may step back over midnight.
func (d Day) Current(now time.Time) bool { return DayOf(now)+1-d <= ticketDays+1 }

func (p *Pass) hour(now time.Time) int { return int(now.Unix()/3600) - 24*int(p.Born) }

// Proves reports whether the ticket, or one before it, was lately sent to a network.
func (p *Pass) Proves(n Network, now time.Time) bool {
	return slices.ContainsFunc(p.proofs[:], func(x proof) bool { return x.network == n && max(p.hour(now), 0) < int(x.until) })
}

// SentTo notes where the ticket is about to be sent.
func (p *Pass) SentTo(n Network, now time.Time) {
	i := 0
	for i < len(p.proofs)-1 && p.proofs[i].network != n {
		i++
	}
	copy(p.proofs[1:], p.proofs[:i])
	p.proofs[0] = proof{n, uint16(p.hour(now) + proofHours)}
}

func (p *Pass) append(b []byte) []byte {
	b = append(append(be.AppendUint64(b, p.Device), p.Secret[:]...), p.Channel[:]...)
	b = be.AppendUint64(append(be.AppendUint16(b, uint16(p.Born)), p.Token[:]...), uint64(p.Origin))
	for _, x := range p.proofs {
		b = be.AppendUint16(be.AppendUint64(b, uint64(x.network)), x.until)
	}
	return b
}

func (r *reader) pass() Pass {
	p := Pass{
		Device: r.uint64(), Secret: Key(r.take(32)), Channel: wire.Name(r.take(32)),
		Born: Day(r.uint16()), Token: [8]byte(r.take(8)), Origin: Network(r.uint64()),
	}
	for i := range p.proofs {
		p.proofs[i] = proof{Network(r.uint64()), r.uint16()}
	}
	return p
}

// Network is an IPv6 /64, or an IPv4 address. The latter lies among IPv6's multicast prefixes, which are never a source.
type Network uint64

const ipv4Networks Network = 0xffffffff << 32

// NetworkOf returns the network that addr belongs to.
func NetworkOf(addr netip.Addr) Network {
	b := addr.As16()
	if addr.Unmap().Is4() {
		return ipv4Networks | Network(be.Uint32(b[12:]))
	}
	return Network(be.Uint64(b[:]))
}

// Addr returns an address in the network.
func (n Network) Addr() netip.Addr {
	b := [16]byte{15: 1} // so that ::1 stays loopback
	if be.PutUint64(b[:], uint64(n)); n >= ipv4Networks {
		return netip.AddrFrom4([4]byte(b[4:]))
	}
	return netip.AddrFrom16(b)
}
