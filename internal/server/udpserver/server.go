package udpserver

import (
	"encoding/binary"
	"io"
	"net/netip"
	"slices"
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
	// previewed is more misses of its cache than a processor can have under way.
	previewed = 64
)

// Addr is both ends of a datagram.
type Addr = udpport.Addr

// Config sets up a Server. All but Quota, NearCap, Behind, Crowded, Connected, IsGateway and Traffic is required.
type Config struct {
	Random  io.Reader
	Send    func(to Addr, b []byte)   // must not keep b, or call the Server
	Admits  func(*datagram.Pass) bool // asked at every request, since tokens can be withdrawn
	Quota   uint32
	NearCap func() bool
	// Behind reports whether datagrams wait to be read, or are being dropped.
	Behind func() bool
	// Crowded reports whether dials for tickets are queueing.
	Crowded func() bool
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
	Requests, Asks, Sent, Crossed                                  uint64
	Junk, Refused, Stale, Repeated, Reset, Limited, Indebted, Full uint64
}

// Unknown returns how many have come with a ticket or a lease that the server does not know.
func (c *Counts) Unknown() uint64 { return c.Refused + c.Reset }

// Server is not safe for concurrent use.
type Server struct {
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
	// grace is added to the life of every lease. It was last reviewed at gracedAt, and last grew at behindAt.
	grace, gracedAt, behindAt time.Duration

	previewed uint16 // means nothing, but keeps the compiler from leaving out what Preview reads

	pass   datagram.Pass // of the request at hand
	buf    [datagram.MaxSize]byte
	tagged [datagram.TagOverhead + datagram.MaxSize]byte
}

// New returns a Server, which needs SetKeys before any other call.
func New(config Config, now time.Time) *Server {
	b := &Server{
		config: config, responder: datagram.NewResponder(config.Random), started: now, trafficLead: now.Sub(config.Started),
		leases: newLeases(), floors: floors{limit: config.Leases, life: datagram.TicketLife + 48*time.Hour},
		tries: tries{limit: maxTries, life: tryLife},
	}
	datagram.Fill(config.Random, b.leaseKeys[:])
	b.rates = newRates(b.random())
	return b
}

func (s *Server) random() uint64 {
	datagram.Fill(s.config.Random, s.buf[:8])
	return binary.BigEndian.Uint64(s.buf[:])
}

func (s *Server) setClock(now time.Time) {
	s.now = max(s.now, now.Sub(s.started))
	s.reviewGrace()
}

// SetKeys gives the keys that open tickets. Today's seals.
func (s *Server) SetKeys(keys map[datagram.Day]datagram.Key, today datagram.Day) {
	s.responder.SetKeys(keys, today)
}

// Issue returns the ticket for a Welcome. The secret is the connection's, and TCP has proved the address.
func (s *Server) Issue(now time.Time, secret datagram.Key, channel wire.Name, token [8]byte, to netip.Addr) string {
	p := datagram.Pass{Device: s.random(), Secret: secret, Channel: channel, Born: datagram.DayOf(now), Token: token, Origin: datagram.NetworkOf(to)}
	p.SentTo(p.Origin, now)
	return string(s.responder.Seal(&p))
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

// Preview brings the leases of some datagrams into the processor's cache, and changes nothing. Finding a lease misses that cache
// two or three times in a row. Here the misses of many overlap, since no step waits for the one before it.
func (s *Server) Preview(round []udpport.Datagram) {
	t := &s.leases
	for part := range slices.Chunk(round, previewed) {
		var heads [previewed]*place
		var places [previewed]place
		for i := range part {
			tag, _, _ := datagram.CutTag(datagram.TypeFromGateway, part[i].Data)
			heads[i] = t.head(byRemote, t.hashRemote(endpointOf(part[i].From.Remote), tag))
		}
		for i := range part {
			places[i] = *heads[i]
		}
		for range 2 { // few chains are longer
			for i := range part {
				if l := t.get(places[i]); l != nil {
					places[i], s.previewed = l.next[byRemote], s.previewed+l.challenge
				}
			}
		}
	}
}

// Take acts on a datagram, which it does not keep. If that completes a request, it fills in r and returns true.
func (s *Server) Take(now time.Time, from Addr, data []byte, r *Request) bool {
	s.setClock(now)
	if tag, inner, ok := datagram.CutTag(datagram.TypeFromGateway, data); ok {
		from.Tag, data = tag, inner
	}
	switch {
	case datagram.IsRequest(data):
		return s.request(now, from, data, r)
	case datagram.TypeOf(data) == datagram.TypeUp && len(data) >= datagram.LeastSize:
		return s.up(from, data, r)
	}
	s.Counts.Junk++
	return false
}

func (s *Server) request(now time.Time, from Addr, data []byte, r *Request) bool {
	pass, network := &s.pass, datagram.NetworkOf(from.Remote.Addr())
	var ok bool
	if *pass, ok = s.responder.Admit(data, now); !ok && s.config.Crowded != nil && s.config.Crowded() {
		return s.turnAway(from, s.responder.RefuseInACrowd(data), &s.Counts.Refused)
	} else if !ok || !s.config.Admits(pass) {
		return s.turnAway(from, s.responder.Refuse(data), &s.Counts.Refused)
	}
	proved := pass.Proves(network, now)
	source := party{from, pass.Channel, proved}
	if s.overRate(source) {
		return false
	}
	piece, ok := s.responder.Open(data, pass)
	if !ok {
		s.Counts.Junk++
		return false
	}
	if floor, _ := s.floors.get(pass.Device); piece.Stamp <= floor.stamp() {
		if floor == floorOf(&piece) || piece.Index > 0 {
			s.Counts.Repeated++
			return false
		}
		return s.turnAway(from, s.responder.Stale(pass, piece.Try, floor.stamp()), &s.Counts.Stale)
	}
	whole, received, fresh := s.gather(tryKey{pass.Device, piece.Try}, from.Remote, &piece, len(data))
	if !fresh {
		s.Counts.Repeated++
		return false
	}
	// Only now is it sure to come from the ticket's holder, and not from someone who has seen the ticket.
	if s.charge(source, len(data)); whole == nil {
		return false
	}
	m, wanted, ok := datagram.ParseRequest(whole)
	if !ok {
		return s.turnAway(from, s.responder.Refuse(data), &s.Counts.Junk)
	}
	s.floors.put(s.now, pass.Device, floorOf(&piece))
	fingerprint := s.fingerprint(pass, whole)
	if s.crosses(from, fingerprint) {
		s.Counts.Crossed++
		return false
	}
	l := s.grant(pass, from, proved)
	if l == nil {
		return s.turnAway(from, s.responder.Refuse(data), &s.Counts.Full)
	}
	l.request = fingerprint
	s.Counts.Requests++
	pass.SentTo(network, now)
	*r = Request{Member: l.member(), Message: m, Payer: from.Remote.Addr(), from: from, serial: l.serial, reply: datagram.Reply{
		Try: piece.Try, Pass: *pass, Wanted: wanted, LeaseKey: s.keyOf(l), Quota: s.config.Quota, Unproved: !proved, Credit: gain * received,
		NearCap: s.config.NearCap != nil && s.config.NearCap(),
		Alone:   s.config.Connected != nil && s.OnlyLease(l.member()) && !s.config.Connected(pass.Channel),
		Version: l.version, // from before the box is read, so that no deposit falls between the two
	}}
	if !proved || tagged(from) {
		r.Payer = pass.Origin.Addr()
	}
	return true
}

// OnlyLease reports whether nobody but m holds a lease on its channel.
func (s *Server) OnlyLease(m Member) bool {
	for l := range s.leases.in(m.Channel) {
		if l.member() != m && s.live(l) {
			return false
		}
	}
	return true
}

// turnAway answers a datagram that anyone could have sent, with a smaller one. It returns false.
func (s *Server) turnAway(to Addr, answer []byte, count *uint64) bool {
	if *count++; !s.overRate(party{Addr: to}) {
		s.send(party{Addr: to}, answer)
	}
	return false
}

func (s *Server) send(to party, data []byte) {
	s.Counts.Sent++
	if s.charge(to, len(data)); tagged(to.Addr) {
		data = datagram.AppendTagged(s.tagged[:0], datagram.TypeToGateway, to.Tag, data)
	}
	s.config.Send(to.Addr, data)
}

// Answer sends the reply to a request, once.
func (s *Server) Answer(r *Request, m wire.Message) {
	if r.Answered {
		return
	}
	r.Answered = true
	spent := s.responder.Answer(&r.reply, m, func(data []byte) { s.send(r.party(), data) })
	if !r.reply.Unproved {
		return
	}
	if l := s.leases.at(r.from); l != nil && l.serial == r.serial {
		l.allowance = uint16(max(r.reply.Credit-spent, 0))
	}
}

// Busy answers a request by asking for another try after a wait.
func (s *Server) Busy(r *Request, wait time.Duration) {
	if l := s.leases.at(r.from); l != nil && l.serial == r.serial {
		l.request = 0 // The next try has been asked for.
	}
	r.Answered = true
	s.send(r.party(), s.responder.Busy(&r.reply.Pass, r.reply.Try, wait))
}
