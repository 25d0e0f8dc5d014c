package delivery

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// testTries is how often a line on a connection tries a datagram, to learn whether it can do without.
	testTries = 2
	// retestAfter is how soon a device that starts on the same network does that again.
	retestAfter = 10 * time.Minute
	// witnesses is how many silent servers it takes to blame the network. One may only have its port closed.
	witnesses = 2
)

// stage is how far a line's connection has come.
type stage uint8

const (
	none stage = iota
	dialling
	opening
	welcomed
)

// connection is what a line knows of the one that the driver keeps for it.
type connection struct {
	conn     stage
	byConn   bool // no request goes by datagram until a connection has fallen idle, or none can be made
	summoned bool // one is worth a dial, but the line stays up without
	// The latest dial has said that it can wait, and the server's machine has taken it.
	canWait, reached bool
	lingers          uint8
	owed             int // answers
	trip             time.Duration
	// When it last carried what a datagram could not, and when the last was given up.
	usedAt, hungUpAt time.Duration
	dialledAt        time.Duration
	summonAt         time.Duration // before which a dial is made only if the line depends on it
	retestAt         time.Duration // before which no failed dial is followed by a datagram
	// overtaken is the flight whose place it has taken, until its Welcome.
	overtaken *flight
}

// tendConnection dials or hangs up.
func (c *Client) tendConnection(l *line) {
	switch wanted := c.needsConnection(l); {
	case wanted && l.conn == none:
		l.conn, l.dialledAt = dialling, c.now
		c.do(l, Action{Verb: Connect})
	case !wanted && l.conn != none:
		c.hangUp(l)
	}
}

func (c *Client) hangUp(l *line) {
	l.conn = none
	c.do(l, Action{Verb: Hangup})
	if c.loseCarrier(l); l.Use == Gateway {
		c.down(l)
	}
}

func (c *Client) needsConnection(l *line) bool {
	if l.Use == Gateway {
		return l.isCalled(c.now)
	}
	if l.Use != Watch || l.byConn || l.conn >= opening || l.hasBulk() || c.givenUp(l) {
		return true
	}
	// A server can summon a device at will, and so must not set the pace of its dials.
	asked := l.summoned || slices.ContainsFunc(l.queue, l.awaitsConnection)
	return asked && c.due(l.summonAt)
}

// hasBulk reports whether a request waits that only a connection can carry.
func (l *line) hasBulk() bool {
	return slices.ContainsFunc(l.queue, func(m wire.Message) bool { return !isPacket(m) })
}

// givenUp reports whether datagrams have gone unanswered for so long that the server should be dialled too.
func (c *Client) givenUp(l *line) bool {
	if l.since == 0 || l.refused {
		return l.refused && !c.awaitsRenewal(l)
	}
	least := dialAfter
	if c.heardAt >= l.since || isCheckIn(l.request) || l.indirect {
		least = dialBusyAfter
	}
	from, wait := l.since, 3*l.patience()
	if l.request == nil {
		wait = min(wait, dialIdleBy)
	} else if c.hurries > 0 && !isCheckIn(l.request) && least == dialBusyAfter {
		least, wait = dialHurriedAfter, l.patience()
	}
	if l.timeouts < 2 { // Those have allowed for the queue already.
		from = c.afterQueue(from)
	}
	// While a path opens, the handshakes of others tell a network that is slow from one that drops datagrams.
	switch trip, pending := c.handshakes(); {
	case l.up:
	case trip == 0 && pending:
		least = dialBusyAfter
	case trip > l.patience():
		wait = max(wait, 2*min(trip, longestTrip))
	case trip != 0 && l.timeouts > 0 && c.heardAt == 0 && !l.indirect:
		wait = 0
	}
	least = max(least, c.spared(l))
	// Once begun, a dial is not ended by another server's answer.
	l.overdue = l.overdue || c.due(max(l.since+least+4*c.lag, from+wait))
	return l.overdue
}

// handshakes returns the least round trip of those that have made the present connections, or 0, and whether a path that is held awaits its own.
func (c *Client) handshakes() (trip time.Duration, pending bool) {
	for _, l := range c.lines {
		if pending = pending || l.conn == dialling && l.Use != Watch; l.conn >= opening {
			trip = min(l.trip, cmp.Or(trip, l.trip))
		}
	}
	return trip, pending
}

// Reached says that a server's machine has taken a connection, and how long that took. It returns how long the handshake is to wait.
// A dial that stands in for datagrams is the first to find a dead server back, since the system repeats its SYN every second.
// The server could not shake hands with all who are dialling it, so a datagram gets one more chance to end the dial.
func (c *Client) Reached(path wire.Path, took time.Duration) (wait time.Duration) {
	l := c.line(path)
	if l == nil || l.conn != dialling {
		return 0
	}
	if l.reached = true; !l.overdue || l.refused || l.dependsOnDial() || !l.dead && took < firstSYN {
		return 0
	}
	if wait = l.patience(); wait > longestChance {
		return 0
	}
	c.loseLease(l)
	l.flight, l.tryAt = nil, c.now
	return wait
}

// Opened says that a server has proved its key. What is written now leaves with Hello.
func (c *Client) Opened(path wire.Path, trip time.Duration) {
	l := c.line(path)
	if l == nil || l.conn == none {
		return
	}
	if c.refuteCrowd(l); l.hungUpAt != 0 && c.now-l.hungUpAt < regretFor {
		increment(&l.lingers)
	} else if l.hungUpAt != 0 {
		l.lingers = 0
	}
	l.conn, l.owed, l.trip, l.usedAt, l.hungUpAt, l.summoned = opening, 0, trip, c.now, 0, false
	if l.beginBrief(); !l.open {
		if l.flight != nil && !l.flight.test {
			l.flight = nil
		}
		c.open(l, trip)
		return
	}
	// The same frame goes again, and no answer to its datagrams counts from now on.
	request, queue := l.request, l.queue
	l.request, l.queue, l.flight, l.overtaken = nil, nil, nil, l.flight
	c.endLease(l)
	if request != nil {
		c.write(l, request)
	}
	for _, message := range queue {
		c.write(l, message)
	}
	c.do(l, Action{Verb: Moved})
	if request == nil {
		if !l.brief {
			c.do(l, Action{Verb: Missed})
		}
		if l.overdue || l.resets > 1 {
			c.do(l, Action{Verb: Deafened})
		}
	}
}

// takeOvertaken ends the lease that a reply brings too late. It would make the channel seem peopled for 90 seconds.
func (c *Client) takeOvertaken(l *line, b []byte) bool {
	if l == nil || l.overtaken == nil || l.conn != opening {
		return false
	}
	progress, ok := l.overtaken.Take(b)
	if ok {
		l.lease = progress.Lease
		c.endLease(l)
	}
	return ok
}

// Welcomed follows Opened. It is given the address that answered, and a ticket if one came.
func (c *Client) Welcomed(path wire.Path, welcome *wire.Welcome, ticket *datagram.Ticket, addr netip.AddrPort) {
	l := c.line(path)
	if l == nil || l.conn != opening || !l.open {
		return
	}
	// If the handshake too was far slower than this server used to be from here, its datagrams were only late.
	crowded := l.pass != nil && c.atHome(l) && l.trip > 2*l.patience()
	if ticket != nil && c.passes != nil && l.Use < Plain {
		c.takeTicket(l, ticket)
	}
	if p := l.pass; p != nil {
		if tried := !l.indirect || l.timeouts > 0; l.overdue && !crowded && tried || l.refused && ticket == nil || l.unreachable {
			c.doubt(l, l.since)
		}
		c.passes.Changed = c.passes.Changed || p.Addr != addr
		p.Addr, p.Trip = addr, min(max(l.trip, 1), longestTrip)
	}
	l.conn, l.silence, l.overtaken, l.retestAt = welcomed, silence{}, nil, 0
	if !l.up {
		c.welcome(l, welcome)
	} else if l.quota != welcome.Quota || l.nearCap != welcome.NearCap {
		c.Drop(path)
	}
}

// Read handles a message from a connection.
func (c *Client) Read(path wire.Path, message wire.Message) {
	l := c.line(path)
	if l == nil || l.conn < opening || !l.open {
		return
	}
	if m, ok := message.(*wire.Forwarded); ok {
		c.takeForwarded(l, m)
		return
	}
	if _, isNotice := message.(*wire.Changed); !isNotice && !isPacket(message) {
		l.owed = max(l.owed-1, 0)
	}
	c.noteCarried(l, message)
	c.do(l, Action{Verb: Receive, Message: message})
}

func (c *Client) write(l *line, message wire.Message) {
	if !isPacket(message) {
		l.owed++
	}
	c.noteCarried(l, message)
	c.do(l, Action{Verb: Write, Message: message})
}

// noteCarried keeps a connection for as long as it carries what datagrams could not.
func (c *Client) noteCarried(l *line, message wire.Message) {
	needed := !isToken(message)
	switch m := message.(type) {
	case *wire.ReadBox, *wire.Changed:
		needed = false
	case *wire.CheckedIn:
		needed = m.Limit != 0
	case *wire.CheckIn:
		size := len(m.Slot.Head) + len(m.Keep)*len(wire.PartID{})
		for _, part := range m.Upload {
			size += len(part.Data)
		}
		needed = size > datagram.MaxRequest*3/4
	}
	if needed {
		l.usedAt = c.now
	}
}

// Late says that a dial is taking so long that another server should stand in. It may yet succeed.
func (c *Client) Late(path wire.Path) {
	if l := c.line(path); l != nil && !c.outlasts(l) && (!l.open || l.dependsOnDial() || c.givenUp(l)) {
		l.byConn = l.dependsOnDial()
		c.restGateway(l)
		c.down(l)
	}
}

func (l *line) dependsOnDial() bool { return l.Use != Watch || l.byConn || l.hasBulk() }

// Closed says that a dial has failed, or a connection has ended.
func (c *Client) Closed(path wire.Path) {
	l := c.line(path)
	if l == nil || l.conn == none {
		return
	}
	was := l.conn
	if was == dialling {
		c.judgeDial(l)
	}
	if c.loseCarrier(l); l.Use != Watch {
		c.restGateway(l)
	}
	switch l.conn = dialling; {
	case was == welcomed && l.open && l.Use == Watch && l.owed == 0 && c.trusts(l):
		// It was not in use, so the server's return need not cost a handshake.
		c.useDatagrams(l)
		c.down(l)
	case was >= opening || l.dependsOnDial():
		if l.byConn = true; was == dialling && l.Use == Hold && l.Path.Role == wire.Relay {
			c.noteDead(l) // A spare one is only watched from now on, and need not be dialled again for that.
		}
		if c.down(l); was == dialling {
			c.testInstead(l)
		}
	case l.forTicket && l.reached:
		increment(&l.sheds)
		c.putOff(l)
	case l.canWait && l.reached, c.outlasts(l):
		c.noteShed(l)
	case c.givenUp(l):
		// Neither way works, so the server or the whole network is down. Datagrams are the cheaper way to wait for it.
		c.noteDead(l)
		c.down(l)
	default:
		l.queue = slices.DeleteFunc(l.queue, l.awaitsConnection)
		l.summoned, l.summonAt = false, c.now+redialGap
		l.askBy(c.now)
	}
}

// noteDead follows a dial that has failed.
func (c *Client) noteDead(l *line) {
	l.silence = silence{timeouts: l.timeouts, redialAt: c.now + redialGap, dead: true}
}

// doubt notes that a connection works, and that the datagrams sent since some time did not.
func (c *Client) doubt(l *line, since time.Duration) {
	switch {
	case l.indirect:
		l.pass.Doubt = NotForwarded
	case c.heardAt >= since:
		l.pass.Doubt = SomePass
	case l.pass.Doubt != SomePass:
		l.pass.Doubt = NonePass
	}
	l.answers, l.pass.Network, c.passes.Changed = false, c.network, true
}

// seemsBlocked reports whether no datagram has ever been answered, not even by several servers whose connections work.
func (c *Client) seemsBlocked() bool {
	return c.heardAt == 0 && c.countLines(func(l *line) bool {
		return (l.conn == welcomed || l.indirect && l.up) && l.pass != nil && l.pass.Doubt == NonePass
	}) >= witnesses
}

// worthTesting reports whether a doubted line tries a datagram as it begins. Until one is answered, a few do so for all.
func (c *Client) worthTesting(l *line) bool {
	testing := c.countLines(func(o *line) bool { return o.flight != nil && o.flight.test })
	if !l.NoUDP && (c.seemsBlocked() || c.heardAt == 0 && testing >= witnesses) {
		return false
	}
	return l.pass.Network != c.network || !c.within(l.pass.TestedAt, retestAfter)
}

// testIfIdle tries for a lease, to take the place of a connection.
func (c *Client) testIfIdle(l *line) {
	if l.flight == nil && c.isIdle(l) && !c.backsUp(l) {
		c.test(l)
	}
}

// testInstead follows a failed dial. A mailbox that answers datagrams can still be read, whatever needed the connection.
func (c *Client) testInstead(l *line) {
	if l.Path.Role == wire.Mailbox && l.flight == nil && c.valid(l.pass) && c.now >= l.retestAt {
		l.retestAt = c.now + redialGap
		c.test(l)
	}
}

func (c *Client) isIdle(l *line) bool {
	return l.Use == Watch && l.pass != nil && l.conn == welcomed && l.up && l.owed == 0 && c.due(l.usedAt+doubled(linger, l.lingers, longestLinger))
}

func (c *Client) test(l *line) {
	if x, ok := datagram.NewExchange(&l.pass.Ticket, &wire.Ping{}); ok && (c.mayDetour(l) || !l.NoUDP) {
		l.indirect = c.mayDetour(l)
		l.flight = &flight{Exchange: x, test: true}
		l.pass.TestedAt, l.pass.Network = c.world.Wall().Unix(), c.network
	}
}

func (c *Client) failTest(l *line) {
	c.doubt(l, l.flight.sentAt[0])
	l.flight, l.lease, l.timeouts, l.usedAt = nil, nil, 0, c.now
	if !l.indirect && c.mayDetour(l) {
		c.test(l)
		c.wakeAt = c.now
	} else {
		l.lingers = min(l.lingers+2, 16)
	}
}

func (c *Client) passTest(l *line) {
	if l.pass.Doubt, l.flight.test = 0, false; l.indirect {
		l.pass.Doubt = NonePass
	}
	for _, o := range c.lines {
		if !l.indirect && !o.indirect && o.flight == nil && c.valid(o.pass) && o.pass.Doubt != 0 && o.Use == Watch && c.worthTesting(o) {
			c.test(o)
		}
	}
	if l.conn == dialling && l.retestAt != 0 {
		// The dial has done part of the waiting.
		l.byConn, l.retestAt, l.tryAt = false, 0, min(l.tryAt, l.upAt+longestBackoff)
	}
	if !c.isIdle(l) {
		l.flight = nil
		c.endLease(l)
		return
	}
	c.hangUp(l)
	l.byConn, l.hungUpAt, l.seen, l.versioned = false, c.now, l.known, true
	c.do(l, Action{Verb: Moved, Leased: true})
	c.do(l, Action{Verb: Missed}) // A notice may have been on its way by the connection.
}
