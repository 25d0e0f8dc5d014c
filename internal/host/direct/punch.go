package direct

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"keystead.example/keystead/internal/host/sleep"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// signalV1 starts the data of a relayed Packet that is meant for this package.
	signalV1      = 0xD1
	maxSignal     = 2048
	maxCandidates = 8
	// settleTime passes between a change of relays or network and the offer that follows it.
	settleTime = 2 * time.Second
	// retryTime passes before the one repeat of an offer that led to no link.
	retryTime = 10 * time.Second
	// stayTime passes before a device swaps addresses with its peers. One that has moved
	// is still found within 30 s by a peer that seeks it.
	stayTime = 20 * time.Second
)

// IsSignal reports whether a relayed Packet belongs to hole punching.
func IsSignal(p *wire.Packet) bool { return len(p.Data) > 0 && p.Data[0] == signalV1 }

// Relay is a connection on which offers can travel.
type Relay struct {
	// Reflector is the relay's UDP address, or empty if it has none.
	Reflector string
	// PublicOnly is as in wire.Server.
	PublicOnly bool
	// Proxied means that the owner routes traffic through a proxy, around which
	// punching would go.
	Proxied bool
	Send    func(wire.Message)

	signals *rate.Limiter // a relay can replay them
}

// punchState is guarded by Endpoint.mu.
type punchState struct {
	relays      []*Relay
	offer, card alarm
	due         time.Time // of the next offer; zero if none is planned
	cardDue     bool
	offered     time.Time
	retried     bool // the last offer was the repeat
}

// alarm is a timer that is made when it is first set.
type alarm struct{ timer *time.Timer }

func (a *alarm) set(d time.Duration, f func()) {
	a.stop()
	a.timer = time.AfterFunc(d, f)
}

func (a *alarm) stop() {
	if a.timer != nil {
		a.timer.Stop()
	}
}

// signal is an offer or a card to all on a channel, or one endpoint's reply. An offer is
// answered by those who are to link, and a card by all.
type signal struct {
	_      struct{} `cbor:",toarray"`
	From   nodeID
	To     nodeID   // zero in an offer, and From in a card
	Spared []nodeID // the nodes that the sender is linked with, and anyNode of each device that it spares
	Addrs  []netip.AddrPort
}

func decodeSignal(b []byte) (s signal, ok bool) {
	err := format.Decode(b, &s)
	return s, err == nil && len(s.Addrs) <= maxCandidates
}

func (s signal) packet(k *key, peer uint32) *wire.Packet {
	return &wire.Packet{Peer: peer, Data: k.seal([]byte{signalV1}, forSignal, format.Encode(s))}
}

// AddRelay tells the Endpoint of a relay connection, until RemoveRelay.
func (e *Endpoint) AddRelay(r *Relay) {
	r.signals = rate.NewLimiter(0.2, maxNodes)
	e.mu.Lock()
	defer e.mu.Unlock()
	delay := max(settleTime, retryTime-time.Since(e.punch.offered))
	if len(e.punch.relays) == 0 {
		delay = settleTime
		e.mirror.stale.Store(true)
		e.planCard()
	}
	e.punch.relays = append(e.punch.relays, r)
	e.offerIn(delay)
}

// RemoveRelay undoes AddRelay.
func (e *Endpoint) RemoveRelay(r *Relay) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.punch.relays = slices.DeleteFunc(e.punch.relays, func(other *Relay) bool { return other == r })
}

// usableRelays needs e.mu.
func (e *Endpoint) usableRelays() []*Relay {
	if e.config.NoPunching || e.socket.Load() == nil || len(e.keys) == 0 || e.ctx.Err() != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(e.punch.relays), func(r *Relay) bool { return r.Proxied })
}

// offerIn plans an offer, unless one is due sooner. It needs e.mu.
func (e *Endpoint) offerIn(d time.Duration) {
	p := &e.punch
	p.retried = false
	due := time.Now().Add(d)
	if e.config.NoPunching || len(p.relays) == 0 || e.ctx.Err() != nil || !p.due.IsZero() && p.due.Before(due) {
		return
	}
	p.due = due
	p.offer.set(d, func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		if p.due = (time.Time{}); e.worthOffering() {
			p.offered = time.Now()
			e.broadcast(nodeID{})
		}
	})
}

// planCard needs e.mu.
func (e *Endpoint) planCard() {
	if e.config.NoPunching || e.punch.cardDue || e.ctx.Err() != nil {
		return
	}
	e.punch.cardDue = true
	e.punch.card.set(stayTime, func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.punch.cardDue = false
		e.broadcast(e.id)
	})
}

// broadcast needs e.mu.
func (e *Endpoint) broadcast(to nodeID) {
	relays := e.usableRelays()
	if len(relays) == 0 {
		return
	}
	s, key := signal{From: e.id, To: to, Spared: slices.Collect(maps.Keys(e.links))}, e.keys[0]
	for _, tag := range e.spared() {
		s.Spared = append(s.Spared, anyNode(tag))
	}
	e.wg.Go(func() {
		s.Addrs = e.candidates(relays)
		for _, r := range relays {
			r.Send(s.packet(key, 0))
		}
	})
}

// Forged reports whether a Packet for which IsSignal holds was sealed under none of the secrets.
func (e *Endpoint) Forged(packet *wire.Packet) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(e.secrets) == 0 {
		return false // There is nothing to tell it by.
	}
	return len(packet.Data) > maxSignal || !slices.ContainsFunc(e.secrets, func(secret [32]byte) bool {
		_, opener := unseal([]*key{newKey(secret)}, forSignal, packet.Data[1:])
		return opener != nil
	})
}

// Signal handles a Packet from r for which IsSignal holds.
func (e *Endpoint) Signal(r *Relay, packet *wire.Packet) {
	e.mu.Lock()
	defer e.mu.Unlock()
	relays := e.usableRelays()
	if !slices.Contains(relays, r) || len(packet.Data) > maxSignal {
		return
	}
	plain, key := unseal(e.keys[:1], forSignal, packet.Data[1:])
	s, ok := decodeSignal(plain)
	isOffer, isCard := s.To == nodeID{}, s.To == s.From
	if !ok || s.From == e.id || !isOffer && !isCard && s.To != e.id || !r.signals.Allow() {
		return
	}
	old := e.cards[s.From.tag()]
	repeat := old != nil && old.node == s.From && time.Since(old.at) < settleTime // by another relay
	e.remember(s.From, key, s.Addrs)
	l := e.links[s.From]
	link := !e.spares(s.From.tag()) || !slices.Contains(s.Spared, anyNode(e.id.tag()))
	if l != nil && slices.Contains(s.Spared, e.id) {
		link = false
	}
	switch {
	case s.To == e.id:
		if link && l == nil && e.call(s.From, key, s.Addrs) && !e.punch.retried && !Symmetric(s.Addrs) {
			e.wg.Go(func() { e.retryUnlessLinked(s.From) })
		}
	case link || isCard && !repeat:
		reply := signal{From: e.id, To: s.From}
		if !link {
			reply.Spared = []nodeID{anyNode(s.From.tag())}
		} else if l != nil {
			l.probe()
		}
		e.wg.Go(func() {
			reply.Addrs = e.candidates(relays)
			r.Send(reply.packet(key, packet.Peer))
			e.mu.Lock()
			defer e.mu.Unlock()
			if link {
				e.call(s.From, key, s.Addrs)
			}
		})
	}
}

// Symmetric reports whether one socket's addresses show a NAT that picks a new
// port for each destination. A second attempt at punching it would fail too.
func Symmetric(addrs []netip.AddrPort) bool {
	return slices.ContainsFunc(addrs, func(a netip.AddrPort) bool {
		return slices.ContainsFunc(addrs, func(b netip.AddrPort) bool { return a.Addr() == b.Addr() && a != b })
	})
}

func (e *Endpoint) retryUnlessLinked(node nodeID) {
	if sleep.For(e.ctx, retryTime) != nil {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.linked(node) && !e.punch.retried {
		e.offerIn(0)
		e.punch.retried = true
	}
}

// candidates lists where this endpoint may be reached, public addresses first.
func (e *Endpoint) candidates(relays []*Relay) []netip.AddrPort {
	s := e.socket.Load()
	if s == nil {
		return nil
	}
	addrs, local := slices.Clone(e.observe(e.ctx, relays)), s.local
	if !local.Addr().IsUnspecified() {
		return distinct(append(addrs, local))
	}
	// IPv6 first: it needs no NAT to be crossed, and IPv4 is covered above.
	for _, ip := range slices.Backward(transport.LocalAddrs()) {
		if ip.IsGlobalUnicast() {
			addrs = append(addrs, netip.AddrPortFrom(ip, local.Port()))
		}
	}
	return distinct(addrs)
}
