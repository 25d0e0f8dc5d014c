package delivery

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/udpserver"
)

const trip = 150 * time.Millisecond

// rig is a client, the real servers' side of the datagrams, and a link between them, on a clock of its own.
// In place of a scheduler it reads a mailbox whenever it has a reason to, and holds the client to the order of events.
type rig struct {
	*Client
	t       *testing.T
	clock   time.Duration
	agenda  []event
	alarm   int
	source  *rand.ChaCha8
	random  *rand.Rand
	kept    Passes
	servers []*server
	from    netip.AddrPort

	// lose and delay say what becomes of a datagram. With rate, in bytes a second, they queue in each direction.
	lose   func(up bool, b []byte) bool
	delay  func(up bool, b []byte) time.Duration
	rate   int
	freeAt map[bool]time.Duration
	noTCP  bool

	backlog uint32 // that each read asks for

	dials, handshakes, requests int
	bytes                       map[bool]int
}

type event struct {
	at time.Duration
	do func()
}

type server struct {
	*udpserver.Server
	path    wire.Path
	quota   uint32
	counter uint64 // of the one slot
	size    int    // of its head
	limit   wire.Limit
	busy    time.Duration
	deaf    bool    // to datagrams
	misses  int     // how many more of those it loses
	drops   float64 // which part of them it loses by chance
	offered int     // how many it has been sent
	full    bool    // it turns away every dial
	hung    bool    // it answers no dial
	sheds   bool    // it turns away dials that can wait
	crowded bool    // its refusals say so
	canWait bool    // the latest dial says so
	conn    int     // counts dials and hang-ups, so that an old connection's events are dropped
	joined  bool
	writes  []wire.Message
	flow    uint8 // by which gateways know it
	blocks  bool  // as a gateway, it passes no datagram on

	// The stand-in for the scheduler.
	open, up, leased, stale bool
	asked                   *wire.ReadBox
	read                    uint64
	answers                 []*wire.CheckedIn
	answeredAt              time.Duration
	downs                   int
}

// newRig returns a device that has tickets from an earlier run, and is about to start.
func newRig(t *testing.T, servers int, seed int) *rig {
	r := &rig{t: t, source: rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}), from: netip.MustParseAddrPort("192.0.2.1:1000"), freeAt: map[bool]time.Duration{}}
	r.random, r.backlog = rand.New(r.source), 20<<10
	for i := range servers {
		s := &server{quota: 1 << 20, counter: 1, path: wire.Path{Role: wire.Mailbox, Server: wire.Server{Addr: fmt.Sprint(i)}, Channel: wire.Name{byte(i)}}}
		r.servers = append(r.servers, s)
		r.boot(s)
	}
	r.start(0)
	r.pass(time.Second)
	r.stop()
	return r
}

func (r *rig) wall() time.Time { return time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC).Add(r.clock) }

func (r *rig) boot(s *server) {
	s.Server = udpserver.New(udpserver.Config{
		Random: r.source, Admits: func(*datagram.Pass) bool { return true }, Crowded: func() bool { return s.crowded }, Quota: s.quota, Leases: 100, AddrDatagramRate: 1 << 20, AddrByteRate: 1 << 30,
		Send: func(to udpserver.Addr, b []byte) {
			r.carry(false, bytes.Clone(b), func(b []byte) {
				if to.Remote == r.from {
					r.Take(s.path, b)
					r.step()
				} else {
					r.passBack(s, to.Remote, b)
				}
			})
		},
	}, r.wall())
	s.SetKeys(map[datagram.Day]datagram.Key{0: {1}}, 0)
}

func (r *rig) start(network Network) {
	r.dials, r.handshakes, r.requests, r.bytes = 0, 0, 0, map[bool]int{}
	r.Client = New(&World{Wall: r.wall, Mono: func() time.Duration { return r.clock }, Rand: r.source}, &r.kept, network)
	for _, s := range r.servers {
		s.answers, s.writes, s.downs = nil, nil, 0
	}
	r.wantAll()
}

func (r *rig) wantAll() {
	var wants []Want
	for _, s := range r.servers {
		wants = append(wants, Want{Path: s.path, Use: Watch})
	}
	r.Want(wants)
	r.step()
}

func (r *rig) stop() {
	r.Want(nil)
	r.step()
	r.pass(time.Minute)
}

func (r *rig) after(d time.Duration, do func()) {
	at := r.clock + d
	r.agenda = slices.Insert(r.agenda, sort.Search(len(r.agenda), func(i int) bool { return r.agenda[i].at > at }), event{at, do})
}

func (r *rig) pass(d time.Duration) {
	for end := r.clock + d; r.clock < end; {
		r.clock = min(end, r.clock+100*time.Millisecond)
		if len(r.agenda) > 0 && r.agenda[0].at <= r.clock {
			next := r.agenda[0]
			r.clock, r.agenda = next.at, r.agenda[1:]
			next.do()
		}
		for _, s := range r.servers {
			s.Tick(r.wall())
		}
	}
}

// current waits until every mailbox has been read as it is, and returns how long that took.
func (r *rig) current(limit time.Duration) time.Duration {
	r.t.Helper()
	began := r.clock
	for slices.ContainsFunc(r.servers, func(s *server) bool { return len(s.answers) == 0 || s.read != s.counter }) {
		if r.pass(time.Millisecond); r.clock-began > limit+time.Millisecond {
			for _, l := range r.lines {
				r.t.Logf("at %v: %+v %+v", r.now, *l, l.flight)
			}
			r.t.Fatalf("not current after %v", limit)
		}
	}
	return r.clock - began
}

func (r *rig) carry(up bool, b []byte, arrive func([]byte)) {
	r.bytes[up] += len(b) + 28
	wait := trip / 2
	if r.rate > 0 {
		r.freeAt[up] = max(r.freeAt[up], r.clock) + time.Duration(len(b)+28)*time.Second/time.Duration(r.rate)
		wait += r.freeAt[up] - r.clock
	}
	if r.delay != nil {
		wait += r.delay(up, b)
	}
	if r.lose == nil || !r.lose(up, b) {
		r.after(wait, func() { arrive(b) })
	}
}

func (s *server) answer(m wire.Message) wire.Message {
	read, ok := m.(*wire.ReadBox)
	if checkIn, writes := m.(*wire.CheckIn); writes {
		read = checkIn.Read()
	} else if _, fetches := m.(*wire.FetchRange); fetches {
		return &wire.Range{}
	} else if !ok {
		return &wire.Pong{}
	}
	return &wire.CheckedIn{Receipt: wire.Receipt{Nonce: read.Nonce}, Slots: []wire.Slot{{Counter: s.counter, Head: make([]byte, s.size)}}, Limit: s.limit}
}

// tell sends a message to whoever is in a server's channel.
func (r *rig) tell(s *server, m wire.Message) {
	for _, member := range s.AppendMembers(nil, s.path.Channel) {
		s.Tell(r.wall(), member, m)
	}
	if s.joined {
		r.onConn(s, trip/2, func() { r.Read(s.path, m) })
	}
}

func (r *rig) deposit(s *server) {
	s.counter++
	r.tell(s, &wire.Changed{Position: wire.Position{Counter: s.counter}})
}

func (r *rig) onConn(s *server, d time.Duration, do func()) {
	conn := s.conn
	r.after(d, func() {
		if s.conn == conn {
			do()
			r.step()
		}
	})
}

func (r *rig) dial(s *server) {
	r.dials++
	s.canWait = r.Dialling(s.path)
	s.canWait = r.DiallingForTicket(s.path) || s.canWait
	r.knock(s, 0, r.WantsTicket(s.path))
}

// knock sends a SYN, and another every second while there is no answer.
func (r *rig) knock(s *server, waited time.Duration, wantsTicket bool) {
	switch {
	case waited == 8*time.Second:
		r.closeConn(s)
	case r.noTCP, s.hung:
		r.onConn(s, time.Second, func() { r.knock(s, waited+time.Second, wantsTicket) })
	default:
		r.onConn(s, trip, func() {
			r.onConn(s, r.Reached(s.path, waited+trip), func() { r.shakeHands(s, wantsTicket) })
		})
	}
}

func (r *rig) shakeHands(s *server, wantsTicket bool) {
	if s.full || s.sheds && s.canWait {
		r.onConn(s, trip, func() { r.closeConn(s) })
		return
	}
	r.handshakes++
	r.onConn(s, trip, func() { r.Opened(s.path, trip) })
	r.onConn(s, 3*trip/2, func() { s.joined = true })
	r.onConn(s, 2*trip, func() {
		var ticket *datagram.Ticket
		if wantsTicket {
			ticket = new(datagram.Ticket)
			datagram.Fill(r.source, ticket.Secret[:])
			copy(ticket.Sealed[:], s.Issue(r.wall(), ticket.Secret, s.path.Channel, [8]byte{}, r.from.Addr()))
		}
		r.Welcomed(s.path, &wire.Welcome{Quota: s.quota}, ticket, netip.AddrPort{})
	})
}

func (r *rig) closeConn(s *server) {
	s.conn, s.joined = s.conn+1, false
	r.Closed(s.path)
	r.onConn(s, time.Second, func() { r.dial(s) })
}

func (r *rig) step() {
	for {
		actions, wake := r.Flush()
		if len(actions) == 0 {
			r.alarm++
			alarm, c := r.alarm, r.Client
			r.after(wake, func() {
				if r.alarm == alarm && r.Client == c {
					r.step()
				}
			})
			return
		}
		for _, a := range actions {
			s := r.servers[a.Path.Channel[0]]
			if a.Verb < Opening {
				r.drive(s, a)
			} else {
				r.schedule(s, a)
			}
		}
		for _, s := range r.servers {
			if s.open && s.stale && s.asked == nil {
				s.asked, s.stale = &wire.ReadBox{Backlog: r.backlog}, false
				datagram.Fill(r.source, s.asked.Nonce[:])
				r.Send(s.path, s.asked)
			}
		}
	}
}

// transmit sends a server a datagram from the device's address, or from a gateway's.
func (r *rig) transmit(s *server, from netip.AddrPort, b []byte) {
	r.carry(true, b, func(b []byte) {
		if s.offered++; s.drops > 0 && r.random.Float64() < s.drops {
			return
		}
		if s.misses > 0 {
			s.misses--
			return
		}
		var request udpserver.Request
		if s.deaf || !s.Take(r.wall(), udpserver.Addr{Remote: from}, b, &request) || request.Answered {
			return
		}
		if r.requests++; s.busy > 0 {
			s.Busy(&request, s.busy)
		} else {
			s.Answer(&request, s.answer(request.Message))
		}
	})
}

func (r *rig) drive(s *server, a Action) {
	switch a.Verb {
	case Transmit:
		r.transmit(s, r.from, a.Datagram)
	case Connect:
		r.dial(s)
	case Hangup:
		s.conn, s.joined = s.conn+1, false
	case Break:
		r.closeConn(s)
	case Write:
		if m, ok := a.Message.(*wire.Forward); ok {
			r.passOn(s, m)
		} else if s.writes = append(s.writes, a.Message); !isPacket(a.Message) {
			r.onConn(s, trip/2, func() {
				answer := s.answer(a.Message)
				r.onConn(s, trip/2, func() { r.Read(s.path, answer) })
			})
		}
	}
}

func (r *rig) schedule(s *server, a Action) {
	if a.Verb != Down && s.open == (a.Verb == Opening) || a.Verb == Up && s.up || a.Verb == Receive && !s.up {
		r.t.Fatalf("verb %d on a path that is open: %v, and up: %v", a.Verb, s.open, s.up)
	}
	reply, isReply := a.Message.(*wire.CheckedIn)
	switch {
	case a.Verb == Opening:
		s.open, s.stale, s.leased = true, true, a.Leased
	case a.Verb == Up:
		s.up = true
	case a.Verb == Down:
		s.open, s.up, s.asked, s.downs = false, false, nil, s.downs+1
	case a.Verb == Moved:
		s.leased = a.Leased
	case !isReply:
		s.stale = true
	case s.asked == nil || reply.Receipt.Nonce != s.asked.Nonce:
		r.t.Fatal("an answer that was not asked for")
	default:
		s.asked, s.read, s.answers, s.answeredAt = nil, reply.Slots[0].Counter, append(s.answers, reply), r.clock
	}
}

// loseNth loses the datagrams with these numbers, from 1, among those that go one way from now on.
func loseNth(way bool, numbers ...int) func(bool, []byte) bool {
	n := 0
	return func(up bool, _ []byte) bool {
		if up != way {
			return false
		}
		n++
		return slices.Contains(numbers, n)
	}
}

func loseAll(bool, []byte) bool { return true }

func (r *rig) expect(ok bool, format string, args ...any) {
	r.t.Helper()
	if !ok {
		r.t.Fatalf(format, args...)
	}
}

func (r *rig) expectDials(n int) {
	r.t.Helper()
	r.expect(r.dials == n, "%d dials, want %d", r.dials, n)
}

// awake returns a device that has read one mailbox by datagram.
func awake(t *testing.T) (*rig, *server) {
	r := newRig(t, 1, 0)
	r.start(0)
	r.current(trip)
	r.pass(2 * time.Second)
	return r, r.servers[0]
}
