package booth

import (
	"encoding/binary"
	"io"
	"net/netip"
	"time"

	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/share"
)

const (
	// gain is the bytes that an unproved address is sent for each that came in its name, as in RFC 9000.
	gain = 3
	// creditLife keeps a forger from saving up for a burst.
	creditLife = 2 * time.Second
)

// Addr is both ends of a datagram.
type Addr = udpport.Addr

// Config sets up a Booth. All but Quota, NearCap, Behind, Connected, IsGateway and Traffic is required.
type Config struct {
	Random  io.Reader
	Send    func(to Addr, b []byte)   // must not keep b, or call the Booth
	Admits  func(*datagram.Pass) bool // asked at every request, since tokens can be withdrawn
	Quota   uint32
	NearCap func() bool
	// Behind reports whether datagrams wait to be read, or are being dropped.
	Behind func() bool
	// Connected reports whether a channel has a connection. Without it nobody is told that he is alone.
	Connected func(wire.Name) bool

	// IsGateway reports whether a listed gateway is at an address.
	IsGateway func(netip.Addr) bool

	Leases           int   // the most at once
	AddrDatagramRate int   // datagrams a second, from and to one address
	AddrByteRate     int64 // likewise in bytes
	// Traffic is the byte rates that datagrams share with connections. Its clock counts from Started.
	Traffic *share.Ledger
	Started time.Time
}

// Counts says what has become of datagrams.
type Counts struct {
	Requests, Asks, Sent                                           uint64
	Junk, Refused, Stale, Repeated, Reset, Limited, Indebted, Full uint64
}

// Booth is not safe for concurrent use.
type Booth struct {
	Counts Counts

	config      Config
	responder   *datagram.Responder
	leaseKeys   datagram.Key // with a lease's serial, gives its key
	serial      uint64
	started     time.Time
	now         time.Duration // since then
	trafficLead time.Duration // how far the clock of Config.Traffic is ahead of that

	leases  leases
	floors  floors
	tries   tries
	rates   rates
	repeats [len(repeatAfter)][]repeat
	sweepAt time.Duration

	pass   datagram.Pass // of the request at hand
	buf    [datagram.MaxSize]byte
	tagged [datagram.TagOverhead + datagram.MaxSize]byte
}

// New returns a Booth, which needs SetKeys before any other call.
func New(config Config, now time.Time) *Booth {
	b := &Booth{
		config: config, responder: datagram.NewResponder(config.Random), started: now, trafficLead: now.Sub(config.Started),
		leases: newLeases(), floors: floors{limit: config.Leases, life: datagram.TicketLife + 48*time.Hour},
		tries: tries{limit: maxTries, life: tryLife},
	}
	datagram.Fill(config.Random, b.leaseKeys[:])
	b.rates = newRates(b.random())
	return b
}

func (b *Booth) random() uint64 {
	datagram.Fill(b.config.Random, b.buf[:8])
	return binary.BigEndian.Uint64(b.buf[:])
}

func (b *Booth) setClock(now time.Time) { b.now = max(b.now, now.Sub(b.started)) }

// SetKeys gives the keys that open tickets. Today's seals.
func (b *Booth) SetKeys(keys map[datagram.Day]datagram.Key, today datagram.Day) {
	b.responder.SetKeys(keys, today)
}

// Issue returns the ticket for a Welcome. The secret is the connection's, and TCP has proved the address.
func (b *Booth) Issue(now time.Time, secret datagram.Key, channel wire.Name, token [8]byte, to netip.Addr) string {
	p := datagram.Pass{Device: b.random(), Secret: secret, Channel: channel, Born: datagram.DayOf(now), Token: token, Origin: datagram.NetworkOf(to)}
	p.SentTo(p.Origin, now)
	return string(b.responder.Seal(&p))
}

// Member is the holder of a ticket. Its ID is its Peer number, and outlasts its leases.
type Member struct {
	Channel wire.Name
	ID      uint32
}

// FirstID is the lowest ID of a member. Connections are numbered from 1.
const FirstID = 1 << 31

func idOf(device uint64) uint32 { return uint32(device) | FirstID }

// Request is a message from a member. Where its reply may go, and how large that may be, is fixed as it arrives.
type Request struct {
	Member
	Message wire.Message
	// Payer is the address whose allowances a write uses: the source if that is proved and no gateway, or else that of the ticket's handshake.
	Payer netip.Addr
	// Answered is set for a Packet that came with an ask. Any other Request needs Answer or Busy.
	Answered bool

	from   Addr
	serial uint64
	reply  datagram.Reply
}

// Take acts on a datagram, which it does not keep. If that completes a request, it fills in r and returns true.
func (b *Booth) Take(now time.Time, from Addr, data []byte, r *Request) bool {
	b.setClock(now)
	if tag, inner, ok := datagram.CutTag(datagram.TypeFromGateway, data); ok {
		from.Tag, data = tag, inner
	}
	switch {
	case datagram.IsRequest(data):
		return b.request(now, from, data, r)
	case datagram.TypeOf(data) == datagram.TypeUp && len(data) >= datagram.LeastSize:
		return b.up(from, data, r)
	}
	b.Counts.Junk++
	return false
}

func (b *Booth) request(now time.Time, from Addr, data []byte, r *Request) bool {
	pass, network := &b.pass, datagram.NetworkOf(from.Remote.Addr())
	var ok bool
	if *pass, ok = b.responder.Admit(data, now); !ok || !b.config.Admits(pass) {
		return b.turnAway(from, b.responder.Refuse(data), &b.Counts.Refused)
	}
	proved := pass.Proves(network, now)
	source := party{from, pass.Channel, proved}
	if b.overRate(source) {
		return false
	}
	piece, ok := b.responder.Open(data, pass)
	if !ok {
		b.Counts.Junk++
		return false
	}
	if floor, _ := b.floors.get(pass.Device); piece.Stamp <= floor.stamp() {
		if floor == floorOf(&piece) || piece.Index > 0 {
			b.Counts.Repeated++
			return false
		}
		return b.turnAway(from, b.responder.Stale(pass, piece.Try, floor.stamp()), &b.Counts.Stale)
	}
	whole, received, fresh := b.gather(tryKey{pass.Device, piece.Try}, from.Remote, &piece, len(data))
	if !fresh {
		b.Counts.Repeated++
		return false
	}
	// Only now is it sure to come from the ticket's holder, and not from someone who has seen the ticket.
	if b.charge(source, len(data)); whole == nil {
		return false
	}
	m, wanted, ok := datagram.ParseRequest(whole)
	if !ok {
		return b.turnAway(from, b.responder.Refuse(data), &b.Counts.Junk)
	}
	b.floors.put(b.now, pass.Device, floorOf(&piece))
	l := b.grant(pass, from, proved)
	if l == nil {
		return b.turnAway(from, b.responder.Refuse(data), &b.Counts.Full)
	}
	b.Counts.Requests++
	pass.SentTo(network, now)
	*r = Request{Member: l.member(), Message: m, Payer: from.Remote.Addr(), from: from, serial: l.serial, reply: datagram.Reply{
		Try: piece.Try, Pass: *pass, Wanted: wanted, LeaseKey: b.keyOf(l), Quota: b.config.Quota, Unproved: !proved, Credit: gain * received,
		NearCap: b.config.NearCap != nil && b.config.NearCap(),
		Alone:   b.config.Connected != nil && b.OnlyLease(l.member()) && !b.config.Connected(pass.Channel),
		Version: l.version, // from before the box is read, so that no deposit falls between the two
	}}
	if !proved || tagged(from) {
		r.Payer = pass.Origin.Addr()
	}
	return true
}

// OnlyLease reports whether nobody but m holds a lease on its channel.
func (b *Booth) OnlyLease(m Member) bool {
	for l := range b.leases.in(m.Channel) {
		if l.member() != m && b.live(l) {
			return false
		}
	}
	return true
}

// turnAway answers a datagram that anyone could have sent, with a smaller one. It returns false.
func (b *Booth) turnAway(to Addr, answer []byte, count *uint64) bool {
	if *count++; !b.overRate(party{Addr: to}) {
		b.send(party{Addr: to}, answer)
	}
	return false
}

func (b *Booth) send(to party, data []byte) {
	b.Counts.Sent++
	if b.charge(to, len(data)); tagged(to.Addr) {
		data = datagram.AppendTagged(b.tagged[:0], datagram.TypeToGateway, to.Tag, data)
	}
	b.config.Send(to.Addr, data)
}

// Answer sends the reply to a request, once.
func (b *Booth) Answer(r *Request, m wire.Message) {
	if r.Answered {
		return
	}
	r.Answered = true
	spent := b.responder.Answer(&r.reply, m, func(data []byte) { b.send(r.party(), data) })
	if !r.reply.Unproved {
		return
	}
	if l := b.leases.at(r.from); l != nil && l.serial == r.serial {
		l.allowance = uint16(max(r.reply.Credit-spent, 0))
	}
}

// Busy answers a request by asking for another try after a wait.
func (b *Booth) Busy(r *Request, wait time.Duration) {
	r.Answered = true
	b.send(r.party(), b.responder.Busy(&r.reply.Pass, r.reply.Try, wait))
}
