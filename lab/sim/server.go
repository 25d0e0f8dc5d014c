package sim

import (
	"cmp"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/mailbox"
	"keystead.example/keystead/lab/liar"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/scripts"
)

// server is a relay or a mailbox. Mailboxes run the real box logic.
type server struct {
	w       *world
	name    string
	role    wire.Role
	entry   wire.Server
	key     ed25519.PrivateKey
	random  *rand.ChaCha8
	latency time.Duration
	conns   []*conn
	lastID  uint32
	udpPort
	hiding
	pinching

	store, backup *mailbox.MemStore
	boxes         *mailbox.Boxes
	receipts      map[wire.Name]wire.Receipt // the latest of each box, for thieves to copy

	// Each request that writes takes fsync, one after another, and the last is done at diskFree.
	fsync, diskFree time.Duration

	down, frozen bool
	nearCap      bool // by its own word
	dripRate     int  // in bytes a second, or 0 if it holds nothing back
	full         bool // it takes heads, and no more parts
	liar         *liar.Liar
	twin         *mailbox.Boxes // a second life, shown to the victims at the same time
	victims      []*device
	faultAt      time.Duration
	// What the mailbox has done, and may be blamed for.
	lied, forgot bool
	wipes        int // how often it has been rolled back
}

func (w *world) newServer(role wire.Role, host string) *server {
	s := &server{w: w, role: role, random: w.env.Stream(host), store: new(mailbox.MemStore), receipts: map[wire.Name]wire.Receipt{}}
	s.key = crypt.NewSecret(s.random).SigningKey("server")
	s.entry = wire.Server{Addr: host + ":443", Key: wire.Key(s.key[ed25519.SeedSize:])}
	s.latency = time.Millisecond + w.env.UpTo(time.Duration(w.latency)*time.Millisecond)
	s.restart()
	return s
}

func (s *server) newBoxes(store *mailbox.MemStore) *mailbox.Boxes {
	return env.Must(mailbox.NewBoxes(store, s.key, s.random, s.w.quota))
}

func (s *server) restart() {
	s.hangUp()
	s.boxes = s.newBoxes(s.store)
	s.openUDPServer()
}

func (s *server) hangUp() {
	for _, c := range slices.Clone(s.conns) {
		c.sever()
	}
}

func (c *conn) forLiar() liar.Conn { return liar.Conn{Channel: c.path.Channel, ID: c.id} }

// side is 1 for a victim and 2 for the others. With no victims named the liar chooses.
func (s *server) side(c *conn) int {
	switch {
	case s.victims == nil:
		return 0
	case slices.Contains(s.victims, c.device):
		return 1
	}
	return 2
}

func (s *server) accept(c *conn) *wire.Welcome {
	s.lastID++
	c.id, s.conns = s.lastID, append(s.conns, c)
	if s.liar != nil {
		s.liar.Open(s.w.env.Time(), c.forLiar(), s.side(c))
	}
	return s.welcome()
}

func (s *server) welcome() *wire.Welcome {
	if s.role == wire.Relay {
		return &wire.Welcome{Version: wire.Version, NearCap: s.nearCap}
	}
	return &wire.Welcome{Version: wire.Version, Quota: s.boxes.Quota(), NearCap: s.nearCap}
}

func (s *server) release(c *conn) {
	s.conns = slices.DeleteFunc(s.conns, func(o *conn) bool { return o == c })
	if s.liar != nil {
		s.liar.Close(c.forLiar())
	}
}

func (s *server) receive(c *conn, m wire.Message) {
	if s.frozen {
		return
	}
	switch m.(type) {
	case *wire.CheckIn, *wire.Upload:
		if s.fsync != 0 {
			s.diskFree = max(s.diskFree, s.w.env.Now) + s.fsync
			s.w.env.After(s.diskFree-s.w.env.Now, func() {
				if slices.Contains(s.conns, c) {
					s.handle(c, m)
				}
			})
			return
		}
	}
	s.handle(c, m)
}

func (s *server) handle(c *conn, m wire.Message) {
	honest := func(m wire.Message) wire.Message { return s.serve(c, m) }
	if p, ok := m.(*wire.Packet); ok {
		s.forward(c, p.Peer, &wire.Packet{Peer: c.id, Data: p.Data})
	} else if f, ok := m.(*wire.Forward); ok {
		s.passOn(c, f)
	} else if s.liar != nil {
		s.emit(c, s.liar.Serve(s.w.env.Time(), c.forLiar(), m, honest))
	} else {
		s.emit(c, honest(m))
	}
}

func (s *server) room() mailbox.Room {
	room := mailbox.Ample()
	if s.full {
		room.Parts = 0
	}
	return room
}

// serve answers a request as an honest mailbox does.
func (s *server) serve(c *conn, request wire.Message) (reply wire.Message) {
	boxes, now, box := s.boxes, s.w.env.Time(), c.path.Channel
	if s.twin != nil && s.side(c) == 1 {
		boxes = s.twin
	}
	written := func(r mailbox.Result) wire.Message {
		if r.Wrote {
			s.w.env.Stats["mailbox commits"]++
		}
		if r.Notice != nil {
			s.forward(c, 0, r.Notice)
		}
		return env.Must(r.Reply, r.Err)
	}
	switch m := request.(type) {
	case *wire.FetchRange:
		reply = env.Must(boxes.FetchRange(now, box, m))
	case *wire.ReadBox:
		reply = env.Must(boxes.Read(now, box, m))
	case *wire.CheckIn:
		reply = written(boxes.CheckIn(now, box, m, s.room()))
	case *wire.Upload:
		reply = written(boxes.Upload(now, box, m, s.room()))
	default:
		env.Fail("error", "%s sent %s a %T", c.device.Name, s.name, m)
	}
	if shown, ok := reply.(*wire.CheckedIn); ok {
		s.receipts[box] = shown.Receipt
	}
	s.hide(c, request, reply)
	return reply
}

func (s *server) forward(from *conn, to uint32, m wire.Message) {
	for _, c := range s.conns {
		if c != from && c.path.Channel == from.path.Channel && (to == 0 || to == c.id) && (s.twin == nil || s.side(c) == s.side(from)) {
			s.emit(c, m)
		}
	}
}

func (s *server) emit(c *conn, m wire.Message) {
	if m = s.pinch(m); m == nil {
		return
	}
	if s.dripRate != 0 {
		c.drip(m, s.dripRate)
	} else if s.liar == nil {
		c.later(m)()
	} else {
		s.carry(s.liar.Outbound(s.w.env.Time(), c.forLiar(), m))
	}
}

func (s *server) carry(deliveries []liar.Delivery) {
	for _, d := range deliveries {
		if i := slices.IndexFunc(s.conns, func(c *conn) bool { return c.id == d.To.ID }); i >= 0 {
			c := s.conns[i]
			s.w.env.After(d.At.Sub(s.w.env.Time()), c.later(d.Message))
		}
	}
}

func (s *server) lie(behaviour string, victims []*device) (err error) {
	behaviour, rate, _ := strings.Cut(behaviour, "=")
	s.truth()
	s.victims, s.faultAt, s.lied = victims, s.w.env.Now, s.lied || behaviour != scripts.Silent && behaviour != scripts.Drip
	switch behaviour {
	case scripts.Silent:
		s.frozen = true
		return nil
	case scripts.Drip:
		s.dripRate = parseSize(cmp.Or(rate, "1000"))
		return nil
	case scripts.Twins:
		s.twin = s.newBoxes(s.store.Clone())
		return nil
	}
	lie := liar.Lie{Behaviour: liar.Behaviour(behaviour), From: s.w.env.Time(), Until: s.w.env.Time().Add(10000 * env.Day), Rate: 8}
	if s.liar, err = liar.New(liar.Config{Role: s.role, Seed: s.random.Uint64(), Key: s.key, Lies: []liar.Lie{lie}}); err != nil {
		return err
	}
	for _, c := range s.conns {
		s.liar.Open(s.w.env.Time(), c.forLiar(), s.side(c))
	}
	s.inject(s.liar)
	return nil
}

// inject sends what a liar makes up unprompted: each second at first, then ever more rarely.
func (s *server) inject(l *liar.Liar) {
	if s.liar == l {
		s.carry(l.Tick(s.w.env.Time()))
		s.w.env.After(max(time.Second, (s.w.env.Now-s.faultAt)/10), func() { s.inject(l) })
	}
}

func (s *server) truth() {
	for _, c := range s.conns {
		c.dripAll()
	}
	s.hidden, s.pinching = nil, pinching{}
	s.frozen, s.dripRate, s.liar, s.twin, s.victims = false, 0, nil, nil, nil
}

// dripping is a message that a server holds back.
type dripping struct {
	message wire.Message
	deliver func()
	rate    int
}

// drip delivers m once all before it, and then it, have had their time at that many bytes a second.
func (c *conn) drip(m wire.Message, rate int) {
	if c.dripped = append(c.dripped, dripping{m, c.later(m), rate}); len(c.dripped) == 1 {
		c.dripNext()
	}
}

func (c *conn) dripNext() {
	next := c.dripped[0]
	c.device.w.env.After(time.Duration(len(wire.Append(nil, next.message)))*time.Second/time.Duration(next.rate), func() {
		if c.closed || len(c.dripped) == 0 || c.dripped[0].message != next.message {
			return
		}
		next.deliver()
		if c.dripped = c.dripped[1:]; len(c.dripped) > 0 {
			c.dripNext()
		}
	})
}

func (c *conn) dripAll() {
	for _, held := range c.dripped {
		held.deliver()
	}
	c.dripped = nil
}
