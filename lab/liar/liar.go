// Package liar makes a real relay or mailbox misbehave.
//
// A Liar does no I/O and reads no clock: it is shown what the honest server
// would send, and says what to send instead, and when. The honest server
// underneath keeps the true state, which is served again when a lie ends.
// Server puts a Liar on real connections.
package liar

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/udpserver"
)

// Behaviour is a way to misbehave, named as in workload files.
type Behaviour string

// The behaviours. Every liar greets its clients and answers pings at once.
const (
	// Replay sends old packets and notices again, and answers half of all
	// check-ins and reads with an earlier reply.
	Replay Behaviour = "replay"
	// Withhold drops packets, notices and parts. Receipts stay true, but other
	// slots are left out of replies or, in half of all boxes, shown as expired.
	Withhold Behaviour = "withhold"
	// Reorder delays each message by a random time, so that others overtake it.
	Reorder Behaviour = "reorder"
	// Tamper flips a bit in every packet, head and part.
	Tamper Behaviour = "tamper"
	// Forge delivers the truth and adds invented packets, notices and slots.
	Forge Behaviour = "forge"
	// SplitView puts each channel's devices on two sides that hear nothing new
	// of each other. A mailbox signs receipts for each side's view.
	SplitView Behaviour = "split_view"
	// Stale sends old packets in place of new ones. A mailbox shows each device
	// its own deposits, and the others' as they were when the lie began.
	Stale Behaviour = "stale"
	// Slow delivers everything, in order, one to five seconds late.
	Slow Behaviour = "slow"
	// Flood delivers the truth amid a stream of junk and repeats.
	Flood Behaviour = "flood"
)

// Behaviours lists every behaviour.
func Behaviours() []Behaviour {
	return []Behaviour{Replay, Withhold, Reorder, Tamper, Forge, SplitView, Stale, Slow, Flood}
}

// Lie is one behaviour, from From up to Until.
type Lie struct {
	Behaviour   Behaviour
	From, Until time.Time
	// OneVictim makes a Stale mailbox lie only to the first device of each box
	// that reads or checks in during the lie.
	OneVictim bool
	// Rate is a Flood's messages a second over all connections; 0 means 4,000.
	Rate int
}

// Config describes a lying server.
type Config struct {
	Role wire.Role
	Seed uint64
	Lies []Lie              // where they overlap, the first one holds
	Key  ed25519.PrivateKey // a mailbox's real key; Server.WrapHandler sets it
}

// Conn names a connection.
type Conn struct {
	Channel wire.Name
	ID      uint32 // its Peer number
}

// Delivery is a message to send. Those for one connection that are due at the
// same time must be sent in the order in which they were returned.
type Delivery struct {
	To      Conn
	At      time.Time // never before now, nor after the lie's end
	Message wire.Message
}

// Deed counts what a liar did in one channel.
type Deed struct {
	Behaviour Behaviour
	Channel   wire.Name
	Count     int       // messages dropped, delayed, repeated, altered or invented
	Forged    int       // those of Count that were altered or invented
	Prints    []Print   // of those
	First     time.Time // the first of Count
}

// Liar is the state of one lying server. It is safe for concurrent use, and the
// same calls in the same order give the same results. It remembers a few
// messages of every channel that it has seen, so it is not for production.
type Liar struct {
	mu       sync.Mutex
	config   Config
	random   *rand.Rand
	channels map[wire.Name]*channel
	conns    []*conn
	opened   int // how many ever were
	deeds    []Deed
	deedAt   map[deedKey]int
	lastTick time.Time
	owed     float64 // injections due but not yet made
	next     int     // the connection that gets the next one
}

type deedKey struct {
	behaviour Behaviour
	channel   wire.Name
}

type conn struct {
	Conn
	serial int // rises along Liar.conns
	opened time.Time
	side   int
	number uint32       // alternates between odd and even within a channel
	slot   *wire.SlotID // nil until it has checked in or read
}

type channel struct {
	conns   map[uint32]*conn
	trait   uint64 // a random number that varies a behaviour between channels
	leases  uint32 // how many have been opened
	old     []wire.Message
	replies map[wire.SlotID]*wire.CheckedIn
	sides   map[wire.SlotID]int
	view    view
}

// New returns a Liar.
func New(c Config) (*Liar, error) {
	for _, lie := range c.Lies {
		if !slices.Contains(Behaviours(), lie.Behaviour) {
			return nil, fmt.Errorf("unknown behaviour %q", lie.Behaviour)
		}
	}
	c.Lies = slices.Clone(c.Lies)
	return &Liar{
		config:   c,
		random:   rand.New(rand.NewPCG(c.Seed, 0)),
		channels: map[wire.Name]*channel{},
		deedAt:   map[deedKey]int{},
	}, nil
}

// Open tells the liar that a connection has been welcomed. With side 0 the liar
// chooses whom to deceive. Side 1 or 2 puts the connection on that side of a
// SplitView, so that several liars can collude; Stale spares side 2.
func (l *Liar) Open(now time.Time, c Conn, side int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.close(c)
	l.opened++
	opened := &conn{Conn: c, serial: l.opened, opened: now, side: side, number: c.ID}
	if ch := l.channel(c.Channel); c.ID >= udpserver.FirstID { // whose IDs are random
		ch.leases++
		opened.number = ch.leases
	}
	l.channel(c.Channel).conns[c.ID] = opened
	l.conns = append(l.conns, opened)
}

// Close tells the liar that a connection has ended.
func (l *Liar) Close(c Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.close(c)
}

func (l *Liar) close(c Conn) {
	ch := l.channel(c.Channel)
	if closed := ch.conns[c.ID]; closed != nil {
		i, _ := slices.BinarySearchFunc(l.conns, closed.serial, func(c *conn, serial int) int { return c.serial - serial })
		l.conns = slices.Delete(l.conns, i, i+1)
	}
	delete(ch.conns, c.ID)
}

// Deeds returns what the liar has done since the last call.
func (l *Liar) Deeds() []Deed {
	l.mu.Lock()
	defer l.mu.Unlock()
	deeds := l.deeds
	l.deeds = nil
	clear(l.deedAt)
	return deeds
}

// did counts a deed. forged is what it altered or invented, or nil.
func (l *Liar) did(now time.Time, lie *Lie, name wire.Name, forged wire.Message) {
	key := deedKey{lie.Behaviour, name}
	i, ok := l.deedAt[key]
	if !ok {
		i, l.deedAt[key] = len(l.deeds), len(l.deeds)
		l.deeds = append(l.deeds, Deed{Behaviour: lie.Behaviour, Channel: name, First: now})
	}
	l.deeds[i].Count++
	if forged != nil {
		l.deeds[i].Prints = append(l.deeds[i].Prints, PrintOf(forged))
		l.deeds[i].Forged++
	}
}

func (l *Liar) channel(name wire.Name) *channel {
	ch := l.channels[name]
	if ch == nil {
		ch = &channel{
			conns:   map[uint32]*conn{},
			trait:   l.random.Uint64(),
			replies: map[wire.SlotID]*wire.CheckedIn{},
			sides:   map[wire.SlotID]int{},
		}
		l.channels[name] = ch
	}
	return ch
}

// conn returns a connection, or a blank one if it has ended or was never opened.
func (ch *channel) conn(id uint32) *conn {
	return cmp.Or(ch.conns[id], &conn{Conn: Conn{ID: id}, number: id})
}

// lie returns the lie that is being told, or nil.
func (l *Liar) lie(now time.Time) *Lie {
	for i := range l.config.Lies {
		if lie := &l.config.Lies[i]; !now.Before(lie.From) && now.Before(lie.Until) {
			return lie
		}
	}
	return nil
}

// plans reports whether a lie of one of these kinds is under way or to come.
func (l *Liar) plans(now time.Time, kinds ...Behaviour) bool {
	return slices.ContainsFunc(l.config.Lies, func(lie Lie) bool {
		return now.Before(lie.Until) && slices.Contains(kinds, lie.Behaviour)
	})
}
