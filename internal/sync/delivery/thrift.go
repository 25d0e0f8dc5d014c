package delivery

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// A crowded mailbox is sent no more for being late. What nobody waits for goes once, or slowly, and no dial follows.
// The device stays within reach meanwhile: its lease outlasts lost asks, and an overload loses no notice.
// This file says when a mailbox counts as crowded. See journal/idle-devices-in-a-crowd.md.

// inquiry is what a device has done to check that mailboxes which are late together are crowded.
type inquiry struct {
	// A scout, or a mailbox that said so, last showed a crowd at confirmedAt. A handshake last showed none at refutedAt.
	confirmedAt, refutedAt time.Duration
}

// crowded reports whether a line's silence is put down to a crowd. That needs datagrams to pass, and nobody to be waiting.
func (c *Client) crowded(l *line) bool {
	return l.Path.Role == wire.Mailbox && !c.isUrgent(l) && c.onlyHedges(l) && c.now < c.passesUntil(l) && (c.livesOverloaded(l) || c.lateTogether(l))
}

// passesUntil returns how long other answers vouch for a line's way. If none comes at the next beat, a dial is still in time for the promise.
func (c *Client) passesUntil(l *line) time.Duration {
	at := c.heardAt
	if l.indirect {
		at = c.forwardedAt
	}
	if asks := l.lease != nil && l.flight == nil; at == 0 || asks && at < l.since {
		return 0
	}
	return at + askEvery + freshFor
}

// livesOverloaded reports whether a server has said that it is overloaded, and has shown under seal that datagrams reach it all the same.
func (c *Client) livesOverloaded(l *line) bool { return c.overloaded(l) && l.heardAt >= l.shedAt }

// lateTogether reports whether half of the mailboxes that have lately answered are late at once. A closed port does not do that.
// One bad gateway could, so a line's must not carry them all. And a device that has lost its relays takes no chances.
func (c *Client) lateTogether(l *line) bool {
	all, late, elsewhere := 0, 0, !l.indirect
	for _, o := range c.lines {
		if o.Path.Role != wire.Mailbox || o.byConn || o.conn >= opening || c.now-o.knownAt() >= datagram.LeaseLife {
			continue
		}
		if all++; c.isLate(o) {
			late, elsewhere = late+1, elsewhere || o.via != l.via
		}
	}
	return late >= 2 && 2*late >= all && elsewhere && !c.lostRelays() && c.now-c.refutedAt >= lateFor
}

// isLate leaves check-ins out, since a network may lose only datagrams of their size.
func (c *Client) isLate(l *line) bool {
	return l.since != 0 && !isCheckIn(l.request) && c.now-l.since > l.patience() || l.lateAt != 0 && c.now-l.lateAt < lateFor
}

// noteLate follows a try or an ask that has had its time. An outage says nothing of a crowd.
func (c *Client) noteLate(l *line) {
	if !isCheckIn(l.request) && c.now < c.passesUntil(l) {
		l.lateAt = c.now
	}
}

func (c *Client) lostRelays() bool {
	isRelay := func(l *line) bool { return l.Path.Role == wire.Relay && l.Use != Gateway }
	hoped := func(l *line) bool { return isRelay(l) && (l.up || l.failures == 0 && !l.dead) }
	return slices.ContainsFunc(c.lines, isRelay) && !slices.ContainsFunc(c.lines, hoped)
}

// knownAt is when a line's server last answered, or else when the line began.
func (l *line) knownAt() time.Duration { return max(l.heardAt, l.beganAt) }

// thrifty reports whether a line has only an ask, a Ping or a bare check-in for a crowded mailbox. A read may bring an edit.
func (c *Client) thrifty(l *line) bool {
	return (l.request == nil || isCheckIn(l.request)) && c.crowded(l) && c.now < l.thriftEnds()
}

// thriftEnds is when a mailbox that has stayed silent gets a dial all the same, so that no others can keep a device from it for good.
func (l *line) thriftEnds() time.Duration { return max(l.knownAt(), l.dialledAt) + longestThrift }

// sparesRepeat reports whether an ask that has had its time is not sent again now. The next beat's will do, once a scout has found the crowd real.
func (c *Client) sparesRepeat(l *line) bool {
	if l.flight != nil || l.request != nil || !c.thrifty(l) {
		return false
	}
	if l.timeouts < 2 && c.blamesCarrier(l) { // The gateway may be what has failed, so another is tried first.
		return false
	}
	if c.confirmedAt == 0 || c.now-c.confirmedAt >= overloadFor {
		return c.scout(l)
	}
	c.noteLate(l)
	l.askBy(l.since + askEvery) // A beat may have passed during the silence.
	l.silence, l.askedAt, l.token = silence{}, 0, nil
	c.due(l.askAt)
	return true
}

// scout has one late mailbox at a time asked again, while the others wait, until one stays silent. A firewall may be the cause, so that one
// is dialled too. One that turns the dial away shows a crowd. One that says nothing may be dead, so the next is dialled at once.
// A second silence is put down to a crowd, which fills the queue of dials too. It reports whether the line's ask is held back.
func (c *Client) scout(l *line) (held bool) {
	if l.scouted {
		return false
	}
	if slices.ContainsFunc(c.lines, func(o *line) bool { return o != l && o.scouts && !o.scouted && o.lease != nil && o.askedAt != 0 }) {
		return true
	}
	follows := slices.ContainsFunc(c.lines, func(o *line) bool { return o.scouted && o.since >= l.since-freshFor })
	answered := slices.ContainsFunc(c.lines, func(o *line) bool { return o.Path.Role == wire.Mailbox && o.heardAt >= l.since })
	switch l.scouts = true; {
	case l.overdue && follows:
		c.confirmedAt, c.wakeAt = c.now, c.now
		return true
	case l.overdue:
		l.scouted, c.wakeAt = true, c.now
		return false
	case l.timeouts == 0 && !follows:
		return false
	case l.timeouts == 1 && answered && !follows: // A link that loses a few datagrams is not worth a dial.
		c.timedOut(l)
		c.ask(l, l.token)
		l.askIn = l.patience()
	default:
		l.overdue, l.askIn = true, c.now-l.askedAt+l.shedWithin()
	}
	c.due(l.askedAt + l.askIn)
	return true
}

// shedWithin is how long a mailbox that is behind takes to turn a dial away.
func (l *line) shedWithin() time.Duration { return 3*l.patience() + queueWait }

// judgeDial follows a dial that has failed. One that is refused by the machine, or hangs, says nothing of a crowd.
func (c *Client) judgeDial(l *line) {
	switch {
	case l.Path.Role != wire.Mailbox:
	case l.canWait && l.reached && c.now-l.dialledAt <= l.shedWithin():
		c.confirmedAt = c.now
	case l.scouts && l.overdue:
		l.scouted = true
	}
}

// refuteCrowd follows a handshake. If a mailbox took one that stood in for datagrams, it is the network that loses those.
func (c *Client) refuteCrowd(l *line) {
	if l.overdue && l.canWait && l.Path.Role == wire.Mailbox {
		c.refutedAt = c.now
	}
}

// outlasts reports whether a line stays up though its dial has failed. A crowd fills a mailbox's queue of dials, and all its places.
func (c *Client) outlasts(l *line) bool {
	if !l.open || !l.overdue || l.refused || l.dependsOnDial() || l.Path.Role != wire.Mailbox {
		return false
	}
	return c.crowded(l) && c.now-l.knownAt() < datagram.LeaseLife || l.reached && c.now-l.heardAt < lateFor
}
