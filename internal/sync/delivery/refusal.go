package delivery

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// A mailbox that has lost the keys of its tickets refuses every device, and needs minutes of handshakes to serve all again.
// This file leaves that time to handshakes, and the first of those to owners who wait. See journal/lost-ticket-keys.md.
const (
	// firstTickets is how many mailboxes a reader needs at once. An edit is left in two of the usual three, so any two show it.
	firstTickets = 2
	// It presses for one at a time, so that a crowd gets its first before its second. One that is slow holds up the next for aloneFor.
	aloneFor = 4 * time.Second
	// A dial that is turned away comes again within askEvery, which keeps the promise once the crowd has gone, and up to renewalSpread sooner.
	renewalSpread = 10 * time.Second
	// mostSheds bounds the dials for a ticket that a mailbox may turn away. The next is an ordinary one, whose failure calls for a stand-in.
	mostSheds = 6
)

// renewal is what a line knows while it replaces a ticket that was refused.
type renewal struct {
	forTicket bool          // the latest dial has said that it is only for that
	pressing  bool          // or else it has not, since somebody waits
	sheds     uint8         // how many such dials have been turned away
	renewAt   time.Duration // when a renewal that has been put off begins again
	brief     bool          // the connection was made for a ticket, and the line has yet to decide whether to keep it
}

// takeRefusal follows word that a flight's ticket is of no use. If a mailbox's last dial has just failed, the next still waits its time.
// A gateway could forge word of a crowd for ever, so only a dial can be put off on its lines.
func (c *Client) takeRefusal(l *line, crowded bool) {
	if l.flight.answered {
		return
	}
	if l.since == 0 && l.dead && l.Path.Role == wire.Mailbox {
		l.since = c.now
	}
	if l.refused = l.refused || l.since != 0; crowded && !l.indirect && l.conn == none && l.renewAt == 0 && c.ticketCanWait(l) {
		c.putOff(l)
	}
}

// lacksTicket reports whether a mailbox has refused a line's ticket. Further tries with that would only draw further refusals.
func (l *line) lacksTicket() bool {
	return l.refused && !l.unreachable && l.Use == Watch && l.Path.Role == wire.Mailbox
}

// ticketCanWait reports whether nobody waits for the ticket that a line lacks.
func (c *Client) ticketCanWait(l *line) bool {
	needed := l.dependsOnDial() || l.summoned || slices.ContainsFunc(l.queue, l.awaitsConnection)
	if !l.lacksTicket() || needed || l.bringsEdit() || c.hurries > 0 || l.sheds >= mostSheds {
		return false
	}
	if _, reads := l.request.(*wire.ReadBox); !reads && l.up { // A path that is down is read as soon as it opens.
		return true
	}
	served := 0
	for _, o := range c.lines {
		switch {
		case o == l || o.Path.Role != wire.Mailbox:
		case o.conn >= opening || o.lease != nil:
			served++
		case o.conn == dialling && o.pressing && o.lacksTicket() && !c.due(o.dialledAt+aloneFor):
			return true
		}
	}
	return served >= firstTickets
}

// DiallingForTicket follows Dialling. It reports whether the dial is to tell the server that it is only for a ticket, which nobody waits for.
func (c *Client) DiallingForTicket(path wire.Path) bool {
	l := c.line(path)
	if l == nil {
		return false
	}
	l.forTicket = c.ticketCanWait(l)
	l.pressing = !l.forTicket
	return l.forTicket
}

// awaitsRenewal reports whether a line whose dial for a ticket was turned away must still hold back the next.
func (c *Client) awaitsRenewal(l *line) bool {
	return l.lacksTicket() && !c.due(l.redialAt) || l.renewAt != 0 && c.ticketCanWait(l)
}

// putOff follows word that a mailbox has no time for a ticket yet. The mailbox lives, so the path stays as it is.
func (c *Client) putOff(l *line) {
	l.renewAt = c.now + askEvery - c.upTo(renewalSpread)
	c.due(l.renewAt)
}

// resumeRenewal begins with a datagram again, which is the cheaper way to be put off. It also finds out a refusal that was forged.
func (c *Client) resumeRenewal(l *line) {
	if l.renewAt == 0 || !c.due(l.renewAt) {
		return
	}
	if l.renewAt = 0; l.lacksTicket() && l.conn == none {
		l.silence, l.flight = silence{}, nil
	}
}

// beginBrief follows a connection's opening. One that was needed again soon after the last is kept, or a server could draw handshakes at will.
func (l *line) beginBrief() {
	if l.renewal = (renewal{brief: l.lacksTicket() && l.lingers == 0}); l.brief {
		l.usedAt = 0
	}
}

// endBrief gives up a connection as soon as it has brought its ticket and its answers. The refusal has shown that datagrams pass,
// so they need no test. A mailbox could not hold the connections of ten seconds' handshakes.
func (c *Client) endBrief(l *line) {
	if !l.brief || l.conn != welcomed || l.owed > 0 {
		return
	}
	if l.brief = false; l.usedAt == 0 && l.Use == Watch && l.up && c.trusts(l) {
		c.hangUp(l)
		c.useDatagrams(l)
		l.hungUpAt, l.tryAt, l.versioned = c.now, c.now+gather, false
		c.do(l, Action{Verb: Moved, Leased: true})
	}
	l.usedAt = c.now
	c.do(l, Action{Verb: Missed})
}
