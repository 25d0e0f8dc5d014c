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
	scoutedAt, refutedAt time.Duration
}

// crowded reports whether a line's silence is put down to a crowd. That needs datagrams to pass, and a dial that would only stand in for them.
func (c *Client) crowded(l *line) bool {
	return l.Path.Role == wire.Mailbox && c.onlyHedges(l) && c.now < c.passesUntil(l) && (c.livesOverloaded(l) || c.lateTogether(l))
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

// letsAskGo gives up an ask that has had its time, if the next beat's will do.
func (c *Client) letsAskGo(l *line) bool {
	if l.flight != nil || l.request != nil || !c.thrifty(l) {
		return false
	}
	if c.noteLate(l); c.needsScout() { // Its dial ends with the ask, since the system would repeat its SYN.
		c.scoutedAt, l.overdue, l.askIn = c.now, true, l.askIn+3*l.patience()
		c.due(l.askedAt + l.askIn)
		return true
	}
	l.askBy(l.since + askEvery) // A beat may have passed during the silence.
	l.silence, l.askedAt, l.token = silence{}, 0, nil
	c.due(l.askAt)
	return true
}

// needsScout reports whether one of the late mailboxes is to be dialled for all. A crowded one turns that dial away.
func (c *Client) needsScout() bool {
	return c.now-c.scoutedAt >= overloadFor && !slices.ContainsFunc(c.lines, c.overloaded)
}

// refuteCrowd follows a mailbox's handshake. If that stood in for datagrams, the network loses them, and the asks that were let go count again.
func (c *Client) refuteCrowd(by *line) {
	if !by.overdue || !by.canWait || by.Path.Role != wire.Mailbox {
		return
	}
	c.refutedAt = c.now
	for _, l := range c.lines {
		if l != by && l.lease != nil && l.since == 0 && l.lateAt > l.heardAt {
			l.since = l.lateAt
			l.askBy(c.now)
		}
	}
}

// outlasts reports whether a line stays up though its dial has failed. A crowd fills a mailbox's queue of dials, and all its places.
func (c *Client) outlasts(l *line) bool {
	if !l.open || !l.overdue || l.refused || l.dependsOnDial() || l.Path.Role != wire.Mailbox {
		return false
	}
	return c.crowded(l) && c.now-l.knownAt() < datagram.LeaseLife || l.reached && c.now-l.heardAt < lateFor
}
