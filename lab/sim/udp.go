package sim

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/udpserver"
	"keystead.example/keystead/lab/liar"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/links"
)

const udpHeader = 28

// udpNetwork is what a device's network does to datagrams, beside its link's rate, delay and loss.
type udpNetwork struct {
	udpFaults
	source  *rand.ChaCha8
	random  *rand.Rand
	network byte // which one the device is on
	port    uint16
}

type udpFaults struct {
	off       bool          // the device knows that it has none, as a browser does. It needs gateways
	dropsFrom int           // the size from which all are dropped, if any are
	forgets   time.Duration // how long its NAT keeps an unused mapping, if not for ever
	samePort  bool          // it gives the same port again, so that the server notices nothing
	messy     bool          // one in twenty each is lost, doubled or late
}

func (u *udpNetwork) roughen() {
	u.udpFaults = udpFaults{
		dropsFrom: []int{0, 0, 0, 0, 0, 0, 1, 1000}[u.random.IntN(8)],
		forgets:   []time.Duration{0, 30 * time.Second, 30 * time.Second, 10 * time.Second}[u.random.IntN(4)],
		messy:     u.random.IntN(2) == 0,
	}
}

// shapeUDP reads any of "off", "blocked", "small", "messy", "nat TIME", "firewall TIME" and "moved". Faults that are left out end.
func (d *device) shapeUDP(l *line) {
	u := &d.hardware().udp
	for u.udpFaults = (udpFaults{}); len(l.words) > 0; {
		switch word := l.word(); word {
		case "blocked":
			u.dropsFrom = 1
		case "off":
			u.off = d.w.gateways
		case "small":
			u.dropsFrom = 1000
		case "messy":
			u.messy = true
		case "nat", "firewall":
			u.forgets, u.samePort = l.duration(), word == "firewall"
		case "moved":
			if u.network++; d.carrier != nil {
				d.carrier.networkChanged()
			}
		default:
			env.Fail("script", "unknown fault %q", word)
		}
	}
	if d.w.gateways && d.carrier != nil {
		d.carrier.steer()
	}
}

func (d *device) address() netip.Addr {
	return netip.AddrFrom4([4]byte{10, 0, d.hardware().udp.network, byte(slices.Index(d.w.devices, d))})
}

// udpSocket is a path's mapping in the device's NAT.
type udpSocket struct {
	addr   netip.AddrPort
	usedAt time.Duration
}

func (c *carrier) socket(path wire.Path) (s udpSocket, ok bool) {
	s, ok = c.sockets[path]
	forgets := c.d.hardware().udp.forgets
	return s, ok && (forgets == 0 || c.d.w.env.Now-s.usedAt < forgets)
}

// fly carries a datagram one way between a device and a server.
func (d *device) fly(way *links.Pipe, s *server, b []byte, arrive func()) {
	w, u, size := d.w, &d.hardware().udp, len(b)+udpHeader
	if !d.reaches(s) {
		return
	}
	w.env.Stats["datagrams"]++
	w.env.Stats["bytes"] += size
	way.Bytes += size
	w.env.Digest.Write(b)
	sometimes := func() bool { return u.messy && u.random.IntN(20) == 0 }
	if u.dropsFrom > 0 && len(b) >= u.dropsFrom || way.Free-w.env.Now > max(links.QueueTime, way.TimeFor(links.MinQueue))+way.TimeFor(way.Burst()) ||
		u.random.Float64() < way.Loss || sometimes() {
		w.env.Logf("%s loses a datagram of type %x with %s", d.Name, b[0], s.name)
		w.env.Stats["datagrams lost"]++
		return
	}
	way.Free = max(way.Free, w.env.Now) + way.TimeFor(size)
	for again := true; again; again = sometimes() {
		// Those that leave together keep their order, unless one is late.
		takes := way.Trip(w.env.Now) + s.latency*3/2
		if sometimes() {
			takes += time.Duration(u.random.Int64N(int64(2 * time.Second)))
		}
		w.env.After(takes, func() {
			if d.reaches(s) || way == &d.hardware().up && !s.down {
				arrive()
			}
		})
	}
}

func (c *carrier) transmit(r *route, b []byte) {
	d, h := c.d, c.d.hardware()
	socket, ok := c.socket(r.path)
	if !ok && (!h.udp.samePort || !socket.addr.IsValid()) {
		h.udp.port++
		socket.addr = netip.AddrPortFrom(d.address(), h.udp.port)
		r.server.callers[socket.addr] = caller{carrier: c, path: r.path}
	}
	socket.usedAt = d.w.env.Now
	c.sockets[r.path] = socket
	d.fly(&h.up, r.server, b, func() { r.server.take(socket.addr, b) })
}

// caller is who is behind an address.
type caller struct {
	*carrier
	path wire.Path
	flow *flow // if he comes through a gateway
}

// udpPort is a server's UDP server.
type udpPort struct {
	udpServer *udpserver.Server
	source    *rand.ChaCha8
	callers   map[netip.AddrPort]caller
	flows     map[flow]uint16 // a gateway's ports
	tickAt    time.Time
}

// openUDPServer follows a start. Tickets outlast that, and leases do not.
func (s *server) openUDPServer() {
	if !s.w.datagrams {
		return
	}
	if s.callers == nil {
		s.callers, s.source = map[netip.AddrPort]caller{}, s.w.env.Stream("booth of "+s.entry.Addr) // Each seed depends on this name.
	}
	s.udpServer = udpserver.New(udpserver.Config{
		Random: s.source, Send: s.transmit, Admits: func(*datagram.Pass) bool { return true }, Quota: s.welcome().Quota,
		NearCap:   func() bool { return s.nearCap },
		Connected: func(channel wire.Name) bool { return s.connections(channel) > 0 },
		Leases:    1000, AddrDatagramRate: 4000, AddrByteRate: 16 << 20,
	}, s.w.env.Time())
	s.udpServer.SetKeys(map[datagram.Day]datagram.Key{0: datagram.Key(s.key)}, 0)
}

func (s *server) connections(channel wire.Name) (n int) {
	for _, c := range s.conns {
		if c.lease == nil && c.path.Channel == channel {
			n++
		}
	}
	return n
}

// alone is for c's Welcome.
func (s *server) alone(c *conn) bool {
	if s.udpServer == nil {
		return false
	}
	s.udpServer.Tick(s.w.env.Time())
	return s.connections(c.path.Channel) == 1 && s.udpServer.OnlyLease(udpserver.Member{Channel: c.path.Channel})
}

func (s *server) issue(c *conn) *datagram.Ticket {
	t := new(datagram.Ticket)
	datagram.Fill(s.source, t.Secret[:])
	copy(t.Sealed[:], s.udpServer.Issue(s.w.env.Time(), t.Secret, c.path.Channel, [8]byte{}, c.device.address()))
	return t
}

func (s *server) transmit(to udpserver.Addr, b []byte) {
	c, b := s.callers[to.Remote], bytes.Clone(b)
	if c.flow != nil {
		c.flow.passBack(b)
		return
	}
	c.d.fly(&c.d.hardware().down, s, b, func() {
		if socket, ok := c.socket(c.path); ok && socket.addr == to.Remote {
			c.d.process(min(len(b)/(2*datagram.BareSize), 1), func() {
				if c.d.carrier == c.carrier {
					c.tell(func() { c.Take(c.path, b) })
				}
			})
		}
	})
}

func (s *server) take(from netip.AddrPort, b []byte) {
	r := new(udpserver.Request)
	if !s.udpServer.Take(s.w.env.Time(), udpserver.Addr{Remote: from}, b, r) {
		return
	}
	who := s.callers[from]
	who.path.Channel = r.Channel
	c := s.member(who, r.Member)
	switch r.Message.(type) {
	case *wire.Ping:
		s.udpServer.Answer(r, &wire.Pong{})
		return
	case *wire.Packet:
		s.udpServer.Answer(r, &wire.Pong{})
	default:
		s.w.env.Stats["requests by datagram"]++
	}
	c.lease.serving = r
	s.receive(c, r.Message)
	c.lease.serving = nil
}

// leaseEnd makes a conn stand for the holder of a ticket, so that the server treats him as any other, and lies to him too.
type leaseEnd struct {
	udpserver.Member
	serving *udpserver.Request
}

func (s *server) member(who caller, m udpserver.Member) (member *conn) {
	for _, c := range slices.Clone(s.conns) {
		if c.lease != nil && c.lease.Member == m {
			member = c
		} else if c.lease != nil && !s.udpServer.Holds(c.lease.Member) {
			s.release(c)
		}
	}
	if member == nil {
		member = &conn{device: who.d, path: who.path, route: s.w.newRoute(who.path), lease: &leaseEnd{Member: m}}
		s.accept(member)
	}
	return member
}

// later returns what delivers m. On a lease, that remembers which request m answers.
func (c *conn) later(m wire.Message) func() {
	if c.lease == nil {
		return func() { c.deliver(m) }
	}
	s, request, serves := c.route.server, c.lease.serving, c.route.server.udpServer
	return func() {
		switch {
		case s.udpServer != serves:
		case request != nil && !request.Answered:
			s.udpServer.Answer(request, liar.InBatch(s.key, m))
		default:
			s.udpServer.Tell(s.w.env.Time(), c.lease.Member, m)
			s.tickSoon()
		}
	}
}

// tickSoon wakes the UDP server for its repeats, but not for sweeps alone.
func (s *server) tickSoon() {
	s.udpServer.Tick(s.w.env.Time())
	due := s.udpServer.Due()
	if wait := due.Sub(s.w.env.Time()); wait < 2*time.Second && !due.Equal(s.tickAt) {
		s.tickAt = due
		s.w.env.After(wait, s.tickSoon)
	}
}
