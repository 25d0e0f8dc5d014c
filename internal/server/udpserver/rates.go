package udpserver

import (
	"net/netip"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/share"
)

const (
	// HeaderSize is about that of a datagram's headers, which count as traffic.
	HeaderSize = 48
	// burst is how far ahead of its rate an address may run, so that a carrier's devices can all return at once.
	burst = 5 * time.Second
	// unit is what the ledger counts an address's time in. At the default rate a datagram is a thousand, like its bytes.
	unit = 250 * time.Nanosecond

	unprovedBits = 14
)

// party is whom a datagram is counted for.
type party struct {
	Addr
	channel wire.Name
	proved  bool
}

func (r *Request) party() party { return party{r.from, r.Channel, !r.reply.Unproved} }

// payer has no address unless that is proved, so all forgers together get one address's share.
func (p party) payer() share.Payer {
	payer := share.Payer{Vault: p.channel, Way: share.Datagram}
	if p.proved {
		payer.Addr = p.Remote.Addr()
	}
	return payer
}

// rates holds each address to its datagrams a second, which its vaults share. What is not proved counts
// apart, so that forged sources cannot use up the rate of an address's true holder.
type rates struct {
	proved, gateways *share.Ledger
	// unproved holds, by a keyed hash of an address, when its traffic so far is paid off. Forged sources cannot make it grow.
	unproved *[1 << unprovedBits]time.Duration // nil until it is needed
	seed     uint64
}

func newRates(seed uint64) rates {
	return rates{proved: share.New(share.Config{AddressRate: int64(time.Second / unit), Burst: burst, Seed: seed}), gateways: newGatewayRates(seed), seed: seed | 1}
}

func (r *rates) paidAt(unproved netip.Addr) *time.Duration {
	if r.unproved == nil {
		r.unproved = new([1 << unprovedBits]time.Duration)
	}
	return &r.unproved[uint64(datagram.NetworkOf(unproved))*r.seed>>(64-unprovedBits)]
}

func (s *Server) overRate(p party) (over bool) {
	if addr := p.Remote.Addr(); p.proved {
		ledger, payer := s.account(p)
		over = ledger.Refuses(s.now, payer)
	} else if !addr.IsLoopback() {
		over = *s.rates.paidAt(addr)-s.now >= burst
	}
	if over {
		s.Counts.Limited++
	}
	return over || s.inDebt(p)
}

func (s *Server) inDebt(p party) bool {
	owes := s.config.Traffic.Refuses(s.trafficClock(), p.payer())
	if owes {
		s.Counts.Indebted++
	}
	return owes
}

func (s *Server) trafficClock() time.Duration { return s.now + s.trafficLead }

// charge counts a datagram.
func (s *Server) charge(p party, size int) {
	s.spend(p, size+HeaderSize, max(s.timeFor(size), time.Second/time.Duration(s.config.AddrDatagramRate)))
}

func (s *Server) timeFor(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(s.config.AddrByteRate)
}

// spend counts bytes of traffic, and so much of the address's time.
func (s *Server) spend(p party, bytes int, taken time.Duration) {
	s.config.Traffic.Spend(s.trafficClock(), p.payer(), bytes)
	if addr := p.Remote.Addr(); p.proved {
		ledger, payer := s.account(p)
		ledger.Spend(s.now, payer, int(taken/unit))
	} else if !addr.IsLoopback() {
		paidAt := s.rates.paidAt(addr)
		*paidAt = max(*paidAt, s.now) + taken
	}
}

// Spend counts the work of a request against its source's rates, as if that many more bytes had come.
func (s *Server) Spend(r *Request, bytes int) { s.spend(r.party(), bytes, s.timeFor(bytes)) }

// Reflect sends the reflector's answer, if the byte rates allow.
func (s *Server) Reflect(now time.Time, to Addr, answer []byte) {
	s.setClock(now)
	if anyone := (party{}); !s.inDebt(anyone) {
		s.config.Traffic.Spend(s.trafficClock(), anyone.payer(), len(answer)+HeaderSize)
		s.config.Send(to, answer)
	}
}
