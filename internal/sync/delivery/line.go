package delivery

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// maxQueued bounds the Packets that wait for a lease or a connection. The scheduler bounds its requests itself.
const maxQueued = 32

// line is one wanted path.
type line struct {
	Want
	pass *Pass

	open, up bool   // as the scheduler has been told
	quota    uint32 // likewise
	nearCap  bool   // likewise
	upAt     time.Duration
	failures uint8 // how often in a row it has gone down soon after opening

	request wire.Message   // the read or check-in that is outstanding, unless it is on the connection
	queue   []wire.Message // all else that waits: tokens for a lease, and the rest for a connection
	flight  *flight
	tryAt   time.Duration // before which no Ping is sent
	silence
	record
	watch
	connection
	renewal
	detour
	gate
}

// silence is what a line knows while its datagrams go unanswered.
type silence struct {
	since    time.Duration // when the first was sent that a dial should follow
	redialAt time.Duration // before which none is, because the last failed
	timeouts uint8
	overdue  bool // it is time for that dial
	scouts   bool // it is tried for all the mailboxes that are late
	scouted  bool // that has shown nothing
	dead     bool // one has failed already
	// There is a sign, which anyone could forge, that waiting is of no use. With unreachable it came from the network.
	refused, unreachable bool
}

// begin opens a line by datagram if it can. The first request then needs no round trip before it.
func (c *Client) begin(l *line) {
	if c.passes != nil && l.Use < Plain {
		l.pass = c.passes.Find(l.Path)
	}
	// Of the paths that will have a connection anyway, one mailbox is worth the bytes of a head start.
	ahead := slices.ContainsFunc(c.lines, func(o *line) bool { return o.Use == Hold && o.open && o.Path.Role == wire.Mailbox })
	usable := c.valid(l.pass) && (l.Use == Watch || l.Path.Role == wire.Mailbox && !ahead)
	if usable && l.pass.Doubt == 0 && !l.NoUDP && c.seemsBlocked() {
		l.indirect = false
		c.doubt(l, c.now)
	}
	if l.byConn = !usable || !c.trusts(l); !l.byConn {
		c.useDatagrams(l)
		// If no server has answered as fast as this one used to, the device's own link has changed.
		l.tryAt, l.pass.Trip = c.now+gather, max(l.pass.Trip, min(c.quickest, longestTrip/3))
		l.record = record{answers: l.answers || l.pass.answeredLast(), fullAt: c.now, beganAt: c.now}
		if l.early = l.indirect && len(c.carriers(0)) == 0; !l.early {
			c.open(l, l.pass.Trip)
		}
	} else if usable && c.worthTesting(l) {
		c.test(l)
	}
}

// useDatagrams needs a pass that is trusted.
func (c *Client) useDatagrams(l *line) { l.byConn, l.indirect = false, c.mayDetour(l) }

func (c *Client) leave(l *line) {
	if l.request == nil { // or else the server has replaced it
		c.endLease(l)
	}
	if l.conn != none {
		c.do(l, Action{Verb: Hangup})
		c.loseCarrier(l)
	}
	if l.open || l.conn >= opening {
		c.down(l)
	}
}

func (c *Client) open(l *line, trip time.Duration) {
	l.open, l.versioned, l.early = true, false, false
	c.do(l, Action{Verb: Opening, Trip: trip, Leased: l.conn < opening})
}

func (c *Client) welcome(l *line, welcome *wire.Welcome) {
	l.up, l.upAt, l.quota, l.nearCap = true, c.now, welcome.Quota, welcome.NearCap
	c.do(l, Action{Verb: Up, Message: welcome})
}

// down forgets all that the scheduler has sent, and plans the next try.
func (c *Client) down(l *line) {
	if l.up && c.now-l.upAt > linger {
		l.failures = 0
	}
	if l.open {
		l.flight, l.tryAt = nil, c.now+c.upTo(doubled(firstBackoff, l.failures, longestBackoff))
		increment(&l.failures)
	}
	l.open, l.up, l.request, l.queue, l.lease, l.summoned, l.early = false, false, nil, nil, nil, false, false
	c.do(l, Action{Verb: Down})
}

// Send puts a message on a path, or drops it if that is not open. The message must not change afterwards.
func (c *Client) Send(path wire.Path, message wire.Message) {
	l := c.line(path)
	_, isRead := message.(*wire.ReadBox)
	switch {
	case l == nil || !l.open:
	case l.conn >= opening:
		if c.write(l, message); isToken(message) {
			c.overhear()
		}
	case isRead || isCheckIn(message):
		// Only a device that is leaving sends a second before the first is answered, and it awaits neither.
		l.request, l.flight = message, nil
	case !isPacket(message) || len(l.queue) < maxQueued:
		l.queue = append(l.queue, message)
	}
}

// Drop closes a path whose server the scheduler has given up.
func (c *Client) Drop(path wire.Path) {
	l := c.line(path)
	if l == nil || !l.open {
		return
	}
	// A bad answer may be that of a thief with the ticket, so the server must prove its key. A late one calls for no handshake.
	if l.byConn = l.byConn || l.request == nil; l.conn >= opening {
		l.open, l.up = false, false
		c.do(l, Action{Verb: Break})
		c.loseCarrier(l)
		return
	}
	// A Ping would wait in the queue that has just lost the request. The scheduler's first read brings a lease too.
	reopens := !l.byConn && (c.livesOverloaded(l) || c.crowded(l))
	if c.down(l); reopens {
		c.open(l, l.pass.Trip)
	}
}

// Take handles a datagram, and reports whether it was meant for this path. It keeps no part of b.
func (c *Client) Take(path wire.Path, b []byte) bool {
	l := c.line(path)
	if l != nil && l.flight != nil {
		if progress, ok := l.flight.Take(b); ok {
			if len(b) == datagram.MaxSize {
				c.fullAt, l.fullAt = c.now, c.now
			}
			c.takeProgress(l, progress)
			return true
		}
	}
	if l != nil && l.lease != nil {
		if down, ok := l.lease.Take(b); ok {
			c.takeDown(l, down)
			return true
		}
	}
	return c.takeOvertaken(l, b) || c.takeProbe(l, b)
}

// Unreachable says that a datagram could not be sent, or that the server's port is closed.
func (c *Client) Unreachable(path wire.Path) {
	if l := c.line(path); l != nil && !l.indirect { // or else it was only a probe
		l.noteUnreachable()
	}
}

func (l *line) noteUnreachable() {
	if l.since != 0 {
		l.refused, l.unreachable = true, true
	}
}

// tend does what is due on a line.
func (c *Client) tend(l *line) {
	c.resumeRenewal(l)
	if c.endBrief(l); l.byConn || l.conn >= opening {
		c.testIfIdle(l)
	} else {
		c.openIfCarried(l)
		c.probeDirect(l)
		c.reportGap(l)
		c.tendLease(l)
		c.launch(l)
	}
	c.tendFlight(l)
	c.tendConnection(l)
}

// await notes that a datagram has been sent which the server should answer.
func (c *Client) await(l *line) {
	if l.since == 0 && c.now >= l.redialAt {
		l.since = c.now
	}
}

// heard follows a server's answer to all that was awaited.
func (c *Client) heard(l *line) {
	l.silence, l.heardAt, l.freshAt = silence{}, c.now, cmp.Or(l.since, c.now)
	c.noteAnswer(l)
}

// patience is how long a first try is given, going by the server's last answers.
func (l *line) patience() time.Duration {
	wait := l.pass.Trip*5/4 + slack
	if isCheckIn(l.request) {
		wait += diskWait
	}
	return wait
}

// isBlind reports whether nothing says how long a line's way takes. Through a gateway a guess must do, since a silent one is
// to be left soon. But a test can wait, and the handshake before it has timed another way.
func (c *Client) isBlind(l *line) bool {
	if l.indirect {
		return l.flight != nil && l.flight.test
	}
	return c.quickest == 0 && !c.atHome(l)
}

// timeout is how long the next try or ask is given.
func (c *Client) timeout(l *line) time.Duration {
	wait := l.patience()
	if c.isBlind(l) || c.overloaded(l) && c.onlyHedges(l) {
		wait = max(wait, blindWait)
	}
	if l.flight != nil && c.thrifty(l) {
		wait = doubled(longestBusy, l.timeouts, longestBackoff)
		return wait - c.upTo(wait/4)
	}
	if l.timeouts == 0 {
		return wait
	}
	times := l.timeouts
	if c.spared(l) > dialBusyAfter { // Repeats are most of what an overloaded server is sent.
		times = 2 * min(times, maxTries)
	}
	wait = doubled(wait, times, max(2*wait, c.slowestPace(l)))
	if l.dead && l.Path.Role == wire.Relay {
		wait = max(wait, turnGap) // Quick repeats are for lost datagrams. A relay that is in use has its dials.
	}
	return wait - c.upTo(wait/4)
}

// slowestPace is the longest between two tries. All the paths that are down share one turn, so that
// a device's load on servers in trouble does not grow with their number.
func (c *Client) slowestPace(l *line) (pace time.Duration) {
	if c.now < l.shedUntil { // It lives, and a few tries must fail before a dial that it cannot turn away.
		return shedFor / 3
	}
	if l.overdue && l.lease != nil && l.request == nil && l.Path.Role == wire.Mailbox { // The dial is asking too.
		return shedFor / 3
	}
	if c.overloaded(l) && c.countLines(func(o *line) bool { return o != l && o.up }) == 0 { // It is the only one that is known to live.
		return shedFor / 3
	}
	for _, other := range c.lines {
		if other.Use == Gateway {
			continue
		}
		if other.up && other.Path.Role == l.Path.Role && (l.dead || l.timeouts > spareAfter) {
			return longestBackoff
		}
		if !other.up || other == l {
			pace += turnGap
		}
	}
	return min(pace, longestBackoff)
}

// afterQueue returns from when a datagram that was sent at some time can be blamed for having no answer.
func (c *Client) afterQueue(sent time.Duration) time.Duration {
	return min(max(sent, c.movedAt), sent+longestQueue) + 2*c.lag
}

// timeTrip follows an answer that waited for no disk. The estimate rises at once, and falls by halves.
func (c *Client) timeTrip(l *line, took time.Duration) {
	took = min(max(took, 1), longestTrip)
	l.pass.Trip, c.quickest = max(took, (l.pass.Trip+took)/2), min(took, cmp.Or(c.quickest, took))
}

func isCheckIn(m wire.Message) bool {
	_, ok := m.(*wire.CheckIn)
	return ok
}

func isPacket(m wire.Message) bool {
	_, ok := m.(*wire.Packet)
	return ok
}

// rides reports whether a message goes by the lease. Beside tokens, that is a letter for all that a mailbox is
// given on the chance that the relays have failed. It is not worth a dial, since a deposit follows it.
func (l *line) rides(m wire.Message) bool {
	p, ok := m.(*wire.Packet)
	return isToken(m) || ok && p.Peer == 0 && len(p.Data) <= datagram.MaxPacket && l.Path.Role == wire.Mailbox && l.Use == Watch
}

func (l *line) awaitsConnection(m wire.Message) bool { return !l.rides(m) }

func isToken(m wire.Message) bool {
	p, ok := m.(*wire.Packet)
	return ok && len(p.Data) <= datagram.MaxToken
}
