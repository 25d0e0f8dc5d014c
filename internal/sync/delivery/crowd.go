package delivery

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// An overloaded server drops datagrams, and so looks like a network that does. But a dial costs it as much as ten reads, and
// the dials of a crowd keep it overloaded. This file tells the two apart where it can. See journal/overloaded-mailboxes.md.

// record is what speaks for datagrams on a line that is silent.
type record struct {
	answers bool // they have been answered, and not doubted since
	// fullAt is when a full one last came, or else when the line began. What has kept them from passing since then has had no longer to hide news.
	fullAt time.Duration
	// The server last turned a dial away, or put a request off, at shedAt. It gets no other dial that could wait before shedUntil.
	shedAt, shedUntil time.Duration
	beganAt, lateAt   time.Duration // of the line; of the last try or ask that went unanswered while other datagrams passed
}

// answeredLast reports whether the server answered the last request that went with a pass. One that did not is spared
// nothing at the next start, or short visits would never find that its port has been closed.
func (p *Pass) answeredLast() bool {
	return p.Ticket.Stamp != 0 && time.UnixMilli(int64(p.Ticket.Stamp)).Unix() <= p.UsedAt
}

// Hurry tries every silent server again at once. Until done is called, none is spared for its record, and a read is soon
// followed by a dial: a Sync gives a mailbox that it can do without only two seconds.
func (c *Client) Hurry() (done func()) {
	c.tick()
	c.hurries++
	for _, l := range c.lines {
		if !l.byConn && l.conn < opening && (!l.open || l.timeouts > 0) {
			l.flight, l.timeouts, l.redialAt, l.tryAt = nil, 0, 0, c.now
		}
	}
	return func() { c.hurries-- }
}

// Dialling says that a dial begins, and reports whether it is to tell the server that it can wait.
// A server that has turned one away and answered nothing since may be out of reach by datagram, so the next cannot.
func (c *Client) Dialling(path wire.Path) (canWait bool) {
	l := c.line(path)
	if l == nil {
		return false
	}
	l.canWait, l.reached = l.overdue && c.onlyHedges(l) && l.heardAt >= l.shedAt, false
	return l.canWait
}

// onlyHedges reports whether a dial would only stand in for datagrams that pass on this network, and that the owner does not wait for.
func (c *Client) onlyHedges(l *line) bool {
	needed := l.dependsOnDial() || l.refused || l.summoned || slices.ContainsFunc(l.queue, l.awaitsConnection)
	return !needed && !l.bringsEdit() && c.hurries == 0 && l.answers && (c.atHome(l) || l.indirect && !c.isUrgent(l))
}

func (l *line) bringsEdit() bool {
	checkIn, writes := l.request.(*wire.CheckIn)
	return writes && len(checkIn.Upload) > 0
}

// noteShed follows a dial that could wait, and was turned away. The server lives, so the path stays as it is: opening it again would cost a ping and a read.
func (c *Client) noteShed(l *line) {
	l.shedAt, l.shedUntil, l.overdue = c.now, c.now+shedFor+c.upTo(shedFor), false
}

// overloaded reports whether a server has lately turned a dial away, or put a request off.
func (c *Client) overloaded(l *line) bool { return l.shedAt != 0 && c.now-l.shedAt < overloadFor }

// keepsAsking reports whether a lease whose asks go unanswered is kept. A new one costs a server as much as
// several asks, so a crowd that replaced its leases at every beat would keep it overloaded for ever.
// It would gain nothing: a server that lacks the lease says so. But only a request moves a line to another gateway.
func (c *Client) keepsAsking(l *line) bool {
	return (l.Path.Role == wire.Mailbox && !c.blamesCarrier(l) || c.overloaded(l)) && c.now-l.heardAt < datagram.LeaseLife
}

// blamesCarrier reports whether a silent line goes through a gateway that has brought no other answer since.
func (c *Client) blamesCarrier(l *line) bool {
	return l.indirect && !slices.ContainsFunc(c.lines, func(o *line) bool { return o.indirect && o.via == l.via && o.heardAt >= l.since })
}

// othersAnswer reports whether a datagram has come since a line fell silent, by the same kind of way.
func (c *Client) othersAnswer(l *line) bool {
	if l.indirect {
		return c.forwardedAt >= l.since
	}
	return c.heardAt >= l.since
}

// spared returns how long a silent server is not dialled, because it is more likely overloaded than out of reach.
// Unless the server has said so itself, and others answer, no wait that is longer than dialBusyAfter ends later than an ask would be due, which keeps the promise.
func (c *Client) spared(l *line) (wait time.Duration) {
	if l.bringsEdit() { // The owner waits for that.
		return 0
	}
	if c.thrifty(l) {
		return min(c.passesUntil(l), l.thriftEnds()) - l.since
	}
	if c.now < l.shedUntil && c.onlyHedges(l) {
		if l.up && !c.othersAnswer(l) { // The network may have begun to drop datagrams, and hidden news since the last answer.
			return min(l.shedUntil, l.heardAt+askEvery) - l.since
		}
		return l.shedUntil - l.since
	}
	if small := l.request == nil || isCheckIn(l.request) && l.flight != nil && l.flight.size < datagram.MaxSize; l.up && small {
		wait = min(dialCrowdedAfter, l.heardAt+askEvery-l.since)
	}
	if c.crowded(l) && (c.now-c.fullAt < askEvery || c.overloaded(l)) {
		wait = max(wait, min(dialCrowdedAfter, l.knownAt()+askEvery-l.since))
	}
	switch {
	case c.hurries > 0 || l.Path.Role != wire.Mailbox || !l.answers || !c.atHome(l):
		return wait
	case l.dead: // Its tries are so rare that they leave no time.
		return max(wait, dialBusyAfter)
	}
	return max(wait, dialBusyAfter, min(dialKnownAfter, min(c.fullAt, l.fullAt)+askEvery-l.since))
}
