package delivery

import (
	"slices"
	"time"
)

// rhythm is when a device asks its leases. All are asked in one burst, so that a radio wakes once.
type rhythm struct {
	beatAt, nextBeat time.Duration
	// phase is a time at which a beat would have been due. It is the device's start, or the latest call that set the beat.
	// A crowd that gets its leases back together is thus spread again from its second beat on.
	phase    time.Duration
	calledAt time.Duration // when a call last set the beat
	tokenAt  time.Duration // when one last came
	// Since the last Flush, another device's routine call has come. Since the last TakeBeat, there has been a beat.
	overheard, beaten bool
}

// overhear follows a token that has come, or has gone by a connection. Two that are a beat apart are calls for an absent peer, and wake the radio anyway.
func (c *Client) overhear() {
	gap := c.now - c.tokenAt
	c.tokenAt, c.overheard = c.now, c.overheard || gap > askEvery-freshFor && gap <= askEvery
}

func (c *Client) hasLease() bool {
	return slices.ContainsFunc(c.lines, func(l *line) bool { return l.lease != nil })
}

func (c *Client) beat() {
	called := c.overheard || slices.ContainsFunc(c.lines, func(l *line) bool { return l.lease != nil && slices.ContainsFunc(l.queue, isToken) })
	switch c.overheard = false; {
	case !c.hasLease():
		c.beatAt, c.nextBeat = c.now, c.now+askEvery
		return
	case called && c.now-c.calledAt > askEvery-freshFor:
		c.calledAt, c.phase = c.now, c.now
	case !c.due(c.nextBeat):
		return
	}
	c.beatAt, c.nextBeat, c.beaten = c.now, c.now+askEvery-(c.now-c.phase)%askEvery, true
	c.due(c.nextBeat)
	c.spread()
	c.dialBackups()
	for _, l := range c.lines {
		if l.lease != nil && c.now-l.freshAt > freshFor {
			l.askBy(c.now + gather) // Its own token may be about to come.
			l.summoned = l.summoned || !c.valid(l.pass)
		}
	}
}

// TakeBeat reports whether the leases have been asked since the last call. The driver's own keep-alives should go with those.
func (c *Client) TakeBeat() (beaten bool) {
	beaten, c.beaten = c.beaten, false
	return beaten
}

// NextBeat returns how soon the leases will be asked, if there are any.
func (c *Client) NextBeat() (wait time.Duration, beats bool) {
	c.tick()
	return max(c.nextBeat-c.now, 0), c.hasLease()
}
