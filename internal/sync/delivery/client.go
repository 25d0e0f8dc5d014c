// Package delivery chooses how each message reaches a server: by datagram where it can, and by a connection where it must.
// It stands between the scheduler, which sees one path for each server, and a driver's sockets. It has the retries, the
// leases and the falling back, and no I/O, clock or goroutine: a driver feeds it events, calls Flush, and does what that returns.
//
// A path is on one transport at a time. With a ticket it opens at once, and is then watched by a lease. It moves to a
// connection for what does not fit a datagram or gets no answer, and moves back when that connection is idle.
package delivery

import (
	"encoding/binary"
	"io"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// World is what a Client takes from outside. Many may share one.
type World struct {
	// Wall is the time of day, which may be wrong or jump. Mono never goes back.
	Wall func() time.Time
	Mono func() time.Duration
	Rand io.Reader
}

// Use says what a path is wanted for.
type Use uint8

// The uses.
const (
	// Watch needs a connection only now and then.
	Watch Use = iota
	// Hold keeps one, since peers speak through it. The first such mailbox is read by datagram until it is made.
	Hold
	// Plain keeps one, and neither uses nor gets a ticket.
	Plain
	// Gateway keeps one only while it carries other paths' datagrams. The scheduler hears nothing of it. See Gateways.
	Gateway
)

// Want is a path to keep open.
type Want struct {
	Path wire.Path
	Use  Use
	// NoUDP says that datagrams can reach the server only through a gateway.
	NoUDP bool
}

// Wants gives some paths one use.
func Wants(use Use, paths []wire.Path) (wants []Want) {
	for _, path := range paths {
		wants = append(wants, Want{Path: path, Use: use})
	}
	return wants
}

// Verb is the kind of an Action.
type Verb uint8

// The first verbs are for the driver's sockets. The rest are for the scheduler, which has a method for each.
const (
	// Transmit sends Datagram. Each path needs a source port of its own.
	Transmit Verb = iota
	// Connect dials, and redials at the driver's own pace, until Hangup. The driver reports with Opened, Welcomed, Read, Late and Closed.
	Connect
	// Hangup ends that. Nothing more must be reported of the connection.
	Hangup
	// Write puts Message on the connection.
	Write
	// Break closes a connection whose server is at fault. Closed and a redial follow.
	Break

	// Opening says that messages can be sent, and gives the Trip. With Leased, nothing has been heard from the server yet.
	Opening
	// Up has the *wire.Welcome in Message.
	Up
	// Down says that the path has closed, or could not be opened.
	Down
	// Receive has a Message.
	Receive
	// Moved says that an open path has changed transport, and is Leased or not.
	Moved
	// Missed says that a notice or a Packet may have been lost.
	Missed
	// Deafened says that there is a sign that Packets did not reach the lease: a gap in their count, or its failure.
	Deafened
)

// Action is one thing for the driver to do.
type Action struct {
	Verb     Verb
	Leased   bool // the path has no connection, so anything large must wait for a dial
	Path     wire.Path
	Datagram []byte
	Message  wire.Message
	Trip     time.Duration
}

// Client is one device's dealings with its servers.
type Client struct {
	world  *World
	passes *Passes
	lines  []*line
	out    []Action

	gateways    []*line // by rank
	lastFlow    uint8
	forwardedAt time.Duration // when any server last answered through one

	now, wakeAt time.Duration
	hurries     int // see Hurry
	network     Network
	quickest    time.Duration // of the round trips that have been timed on this network
	heardAt     time.Duration // when any server last answered a datagram
	fullAt      time.Duration // when a full one last came from any
	movedAt     time.Duration // when a piece of any answer last came
	// lag is how late a Flush ran, at laggedAt. Answers wait as long for the same processor.
	lag, laggedAt time.Duration
	rhythm
	window
	inquiry
}

// New returns a Client that uses and updates passes. With nil it sends no datagram.
func New(world *World, passes *Passes, network Network) *Client {
	c := &Client{world: world, passes: passes, network: network, window: window{size: firstWindow}}
	c.tick()
	c.phase, c.nextBeat = c.now, c.now+askEvery
	return c
}

// tick reads the clock. Zero is kept to mean never.
func (c *Client) tick() { c.now = c.world.Mono() + time.Hour }

// line begins the handling of an event. It returns nil for a path that is not wanted.
func (c *Client) line(path wire.Path) *line {
	c.tick()
	for _, l := range c.lines {
		if l.Path.Channel == path.Channel && l.Path == path {
			return l
		}
	}
	return nil
}

func (c *Client) countLines(pass func(*line) bool) (n int) {
	for _, l := range c.lines {
		if pass(l) {
			n++
		}
	}
	return n
}

// Want sets the paths to keep open.
func (c *Client) Want(wants []Want) {
	c.tick()
	unwanted := func(l *line) bool { return !slices.ContainsFunc(wants, func(w Want) bool { return w.Path == l.Path }) }
	// Leases that go through a gateway end while it is still there.
	for _, indirect := range []bool{true, false} {
		for _, l := range c.lines {
			if (l.via != nil) == indirect && l.Use != left && unwanted(l) {
				c.leave(l)
				l.Use = left
			}
		}
	}
	c.lines = slices.DeleteFunc(c.lines, func(l *line) bool { return l.Use == left })
	var ranked []*line
	for _, w := range wants {
		if w.Use == Gateway {
			ranked = append(ranked, c.want(w))
		}
	}
	c.gateways = ranked
	for _, w := range wants {
		c.want(w)
	}
}

// left marks a line that is about to be dropped.
const left = Gateway + 1

func (c *Client) want(w Want) *line {
	l := c.line(w.Path)
	if l == nil {
		l = &line{Want: w, detour: detour{flow: c.freeFlow()}}
		c.lines = append(c.lines, l)
		c.begin(l)
		return l
	}
	was := l.Want
	switch l.Want = w; {
	case was.Use == Plain && w.Use != Plain && c.passes != nil: // The list has got its first gateway.
		l.pass, l.summoned = c.passes.Find(l.Path), false
	case was.Use == Hold && w.Use == Watch && l.conn < opening && c.trusts(l):
		c.useDatagrams(l) // A line that has only waited for its connection can wait by datagram.
	}
	if w.NoUDP && !l.indirect && l.conn < opening { // The owner has chosen a proxy.
		l.flight, l.lease, l.byConn = nil, nil, true
	}
	return l
}

// NetworkChanged follows a change of address, or a sleep. No answer to an earlier try counts after it.
func (c *Client) NetworkChanged(network Network) {
	c.tick()
	c.network, c.quickest, c.fullAt, c.window, c.inquiry = network, 0, 0, window{size: firstWindow}, inquiry{}
	for _, l := range c.lines {
		l.flight, l.lease, l.silence, l.resets, l.failures, l.lingers = nil, nil, silence{}, 0, 0, 0
		l.shunned, l.probedAt, l.gate, l.lateAt = 0, 0, gate{}, 0
		if l.conn >= opening {
			l.usedAt = c.now
		} else if l.tryAt = c.now + gather; !l.open {
			c.begin(l)
		}
	}
}

// Suspect has every server tried soon, since a connection has been lost or has come back, and the cause may be common to all.
func (c *Client) Suspect() {
	c.tick()
	for _, l := range c.lines {
		switch {
		case l.lease != nil && c.now-l.heardAt > freshFor:
			within := suspectWithin
			if l.Path.Role == wire.Mailbox {
				within = suspectMailboxWithin
			}
			l.askBy(c.now + c.upTo(within))
		case !l.open && !l.byConn && l.Use != Gateway:
			l.flight, l.silence, l.tryAt = nil, silence{}, c.now+c.upTo(firstBackoff)
		}
	}
}

// Flush returns what is to be done, in order, and how soon it must be called again. It is due after any other call.
func (c *Client) Flush() (actions []Action, wake time.Duration) {
	c.tick()
	c.noteLag()
	c.wakeAt = c.now + longestWake
	c.beat()
	// First tries have the window before repeats.
	for _, repeats := range []bool{false, true} {
		for _, l := range c.lines {
			if (l.flight != nil) == repeats && l.Use != Gateway {
				c.tend(l)
			}
		}
	}
	c.tendGateways()
	actions, c.out = c.out, nil
	return actions, c.wakeAt - c.now
}

func (c *Client) noteLag() {
	if late := min(c.now-c.wakeAt, longestTrip); c.wakeAt != 0 && late > c.lag {
		c.lag, c.laggedAt = late, c.now
	} else if c.now-c.laggedAt > lagFor {
		c.lag = 0
	}
}

// Delivering reports whether closing now could lose a deposit, since nothing repeats a datagram afterwards.
// A bare statement for one of several mailboxes is left to chance, if its round trip would add much to a short visit.
func (c *Client) Delivering() bool {
	const shortVisit = 10 // round trips
	c.tick()
	return slices.ContainsFunc(c.lines, func(l *line) bool {
		checkIn, ok := l.request.(*wire.CheckIn)
		if !ok || !l.up {
			return false
		}
		sent := l.flight != nil && l.flight.lost && l.timeouts == 0
		others := slices.ContainsFunc(c.lines, func(o *line) bool { return o != l && o.up && o.Path.Role == wire.Mailbox })
		return len(checkIn.Upload) > 0 || !others || !sent && l.timeouts == 0 || sent && c.now-l.upAt > shortVisit*l.pass.Trip
	})
}

// Leave ends the leases, because the device is about to close. They would otherwise last 90 seconds more.
func (c *Client) Leave() {
	for _, l := range c.lines {
		if l.tryAt = c.now + longestWake; l.request == nil {
			c.endLease(l)
		}
	}
}

// due reports whether a time has come, and otherwise has Flush called then.
func (c *Client) due(at time.Duration) bool {
	if at > c.now {
		c.wakeAt = min(c.wakeAt, at)
	}
	return at <= c.now
}

func (c *Client) do(l *line, a Action) {
	if a.Verb == Receive && isToken(a.Message) {
		c.overhear()
	}
	if a.Path = l.Path; l.Use != Gateway || a.Verb < Opening {
		c.out = append(c.out, a)
	}
}

func (c *Client) upTo(d time.Duration) time.Duration {
	var b [8]byte
	_, _ = io.ReadFull(c.world.Rand, b[:]) // It never fails.
	return time.Duration(binary.BigEndian.Uint64(b[:]) % uint64(d+1))
}

// doubled returns d, doubled so many times, up to a limit.
func doubled(d time.Duration, times uint8, limit time.Duration) time.Duration {
	return min(d<<min(times, 16), limit)
}

func increment(n *uint8) { *n = min(*n, 254) + 1 }
