package delivery

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// flight is the tries of one request by datagram. Without a request of the scheduler's, it is a Ping or a token, for a lease.
type flight struct {
	*datagram.Exchange
	sentAt []time.Duration // of each try
	// The next try is due so long after from. With lost, that will be because this one went unanswered.
	from, wait time.Duration
	lost       bool
	size       int  // of the latest try
	answered   bool // only the latest try's lease is still awaited
	leased     bool // that has come
	stale      bool // the last reply said so
	test       bool // the line is on a connection, and only wants to know whether datagrams pass
}

// window bounds the bytes of requests that are on their way, to all servers together.
type window struct {
	size     int
	halvedAt time.Duration
}

// launch begins a flight, if a line has a request to make or needs a lease.
func (c *Client) launch(l *line) {
	message := l.request
	prompt := len(l.queue) > 0 && l.Path.Role == wire.Relay // A mailbox is about to be read.
	if l.flight != nil || message == nil && (l.lease != nil || !prompt && !c.due(l.tryAt)) {
		return
	}
	if i := slices.IndexFunc(l.queue, l.rides); message == nil && i >= 0 {
		message = l.queue[i]
		l.queue = slices.Delete(l.queue, i, i+1)
	} else if message == nil {
		message = &wire.Ping{}
	}
	if x, fits := datagram.NewExchange(&l.pass.Ticket, message); fits {
		l.flight = &flight{Exchange: x}
	} else {
		l.byConn = true
	}
}

// tendFlight sends the try that is due.
func (c *Client) tendFlight(l *line) {
	f := l.flight
	if f == nil || l.lacksTicket() && !l.byConn && l.conn < opening || f.lost && !c.due(c.afterQueue(f.from)+f.wait) || !c.due(f.from+f.wait) {
		return
	}
	if f.answered {
		// The server may hold the lease of a try whose reply was lost. An ask finds that out.
		l.flight = nil
		l.askBy(c.now)
		c.tend(l)
		return
	}
	if f.lost {
		f.lost = false
		c.timedOut(l)
	}
	switch tries := len(f.sentAt); {
	case f.test && tries >= testTries:
		c.failTest(l)
	case tries >= maxTries && l.request != nil && !c.crowded(l):
		l.flight, l.byConn = nil, true
	case tries >= maxTries:
		l.flight, l.tryAt = nil, c.now+firstBackoff
		c.due(l.tryAt)
	case c.hasRoom(l) && (!l.indirect || c.findCarrier(l)):
		c.try(l)
	}
}

func (c *Client) timedOut(l *line) {
	c.noteLate(l)
	if increment(&l.timeouts); l.indirect && (c.blamesCarrier(l) || !c.crowded(l)) {
		l.shunned |= c.bitOf(l.via)
	}
	// A server that has never answered says nothing of the link, and one spell of loss counts once.
	if l.up && l.request != nil && c.now-c.halvedAt > l.patience() {
		c.window = window{max(c.size/2, leastWindow), c.now}
	}
}

// hasRoom reports whether the window lets a line send. A try leaves it when it is answered, or should have been.
func (c *Client) hasRoom(l *line) bool {
	flying, next := 0, c.now+longestWake
	for _, other := range c.lines {
		if f := other.flight; other != l && f != nil && f.lost && !f.answered {
			if until := f.from + other.patience(); until > c.now {
				flying, next = flying+f.size, min(next, until)
			}
		}
	}
	return flying < c.size || c.due(next)
}

func (c *Client) try(l *line) {
	f := l.flight
	f.size, f.Urgent = 0, c.isUrgent(l)
	for _, b := range f.Try(c.world.Rand, c.world.Wall(), c.padding(l)) {
		f.size += len(b)
		c.transmit(l, b)
	}
	f.sentAt = append(f.sentAt, c.now)
	f.from, f.wait, f.lost, f.leased = c.now, c.timeout(l), true, false
	if l.awaitsBacklog() || !l.up && !f.test {
		f.wait += pieceWait
	}
	l.askAt, l.askedAt, c.passes.Changed = 0, 0, true
	if f.wait >= redialGap {
		l.redialAt = 0 // The next try would be too late.
	}
	if !f.test {
		c.await(l)
	}
}

// isUrgent reports whether the owner may be waiting for a line's request: an edit, the first read of a path, one for news, or any during a Sync.
// It stays so until its answer is whole, though the first piece brings the path up.
func (c *Client) isUrgent(l *line) bool {
	return l.bringsEdit() || l.request != nil && (l.flight != nil && l.flight.Urgent || !l.up || c.hurries > 0 || l.news && !isCheckIn(l.request))
}

// awaitsBacklog reports whether a line's request leaves room for more than one full datagram can pay for.
func (l *line) awaitsBacklog() bool {
	read, ok := l.request.(*wire.ReadBox)
	return ok && read.Backlog > 3*datagram.MaxSize
}

// padding returns how many full datagrams a try should fill. A server sends an address that is not proved only three times what came from it.
func (c *Client) padding(l *line) int {
	read, isRead := l.request.(*wire.ReadBox)
	padded := func(other *line) bool {
		return other != l && other.flight != nil && !other.flight.answered && other.flight.size >= backlogPadding*datagram.MaxSize
	}
	switch {
	case l.flight.test && l.pass.Doubt == SomePass:
		return 1
	case !isRead || read.Backlog == 0 || c.proved(l):
		return 0
	case len(l.flight.sentAt) > 0 || !l.awaitsBacklog() || slices.ContainsFunc(c.lines, padded):
		return 1
	}
	return backlogPadding
}

// takeProgress follows a reply to any try.
func (c *Client) takeProgress(l *line, p datagram.Progress) {
	f := l.flight
	latest := p.Try == len(f.sentAt)-1
	if p.Refused {
		c.takeRefusal(l, p.Crowded)
		return
	}
	c.noteAnswer(l)
	if p.Lease != nil {
		if !isCheckIn(l.request) && !f.answered {
			c.timeTrip(l, c.now-f.sentAt[p.Try])
		}
		f.leased, f.stale, l.answers = latest, false, true
		c.noteUse(l.pass, c.networkOf(l))
		if c.takeLease(l, p); l.flight != f {
			return
		}
	}
	switch {
	case f.answered:
	case p.Answer != nil:
		c.movedAt = c.now
		c.takeAnswer(l, p)
	case p.Large:
		c.heard(l)
		l.flight, l.byConn = nil, true
	case p.Stale && f.stale:
		// A copy of the folder is using the same ticket.
		l.pass.RenewAt = 0
		c.heard(l)
		l.flight, l.byConn = nil, true
	case p.Stale || p.Short && latest:
		f.stale, f.wait, f.lost = p.Stale, 0, false
	case p.Busy > 0 && latest:
		c.heard(l)
		f.from, f.wait, f.lost, l.shedAt = c.now, min(max(p.Busy, l.patience()), longestBusy), false, c.now
		if l.Path.Role == wire.Mailbox {
			c.confirmedAt = c.now
		}
	default: // A piece has come, so the next may be just behind it.
		if f.from, c.movedAt = c.now, c.now; p.Lease != nil && latest && l.timeouts == 0 {
			f.wait = 0 // The round trip now includes a piece's time on the link.
		}
		f.wait = max(f.wait, l.patience())
	}
	if l.flight == f && f.answered && f.leased {
		l.flight = nil
	}
}

func (c *Client) takeAnswer(l *line, p datagram.Progress) {
	c.heard(l)
	l.flight.answered, c.size = true, min(c.size+datagram.MaxSize, largestWindow)
	reply, _ := p.Answer.(*wire.CheckedIn)
	_, isPong := p.Answer.(*wire.Pong)
	switch {
	case l.flight.test && isPong:
		c.passTest(l)
	case l.flight.test:
		c.failTest(l)
	case l.request == nil && isPong:
	case l.request != nil && reply != nil && reply.Limit == 0:
		l.request, l.seen.Box, l.news = nil, p.Version.Box, false
		c.do(l, Action{Verb: Receive, Message: reply})
	default:
		// Nothing signs a refusal or a limit, and a thief with the ticket could have sealed it. The server is asked again under its key.
		l.flight, l.byConn = nil, true
	}
}
