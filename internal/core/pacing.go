package core

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/wire"
)

// When an outage ends, every device returns at once. This file keeps each one's share
// of the work small, and lets the crowd go at the pace at which it is served.

// pacing is what a device knows of outages since it last went online.
type pacing struct {
	returned   time.Duration              // when the last total one ended
	rampAt     time.Duration              // when it last opened a path since, until all are open
	trustUntil time.Duration              // how long the usual servers then have
	retrusted  [wire.Direct]time.Duration // when one last ended, by role
	relaysLost time.Duration              // since when no relay has worked
}

// endOutage follows the first connection after none could be made to servers of a role, or to
// any. The cause was probably at this end, or common to them all, so the usual ones are trusted
// again. Otherwise the device would open twice as many as it needs.
func (c *Core) endOutage(role wire.Role, total bool) {
	for _, l := range c.links {
		if total || l.Role == role {
			l.failing, l.released, l.since = false, l.released && !total, c.now
		}
	}
	if total {
		c.newRound, c.rampAt, c.returned = true, c.now, c.now
	}
	c.trustUntil = c.now + roundLimit
}

// starved reports whether this device's own timers have lately run late.
func (c *Core) starved() bool { return c.starvedAt != 0 && !c.due(c.starvedAt+roundLimit) }

// crowded reports whether this device, or a server that it has returned to, is slow.
func (c *Core) crowded() bool {
	return c.starved() || c.anyLink(func(l *link) bool { return l.released && l.rtt > debounce })
}

// turn is when a device in a crowd goes on after an outage. It is the same throughout a
// vault, so that its devices meet, and are done before the next vault's begin.
func (c *Core) turn() time.Duration {
	if !c.crowded() {
		return c.returned
	}
	return c.returned + c.stagger()
}

// ramp opens the wanted paths one at a time after an outage, best first, and each when the
// others have done their work.
func (c *Core) ramp(want []*link) []*link {
	if c.rampAt == 0 {
		return want
	}
	working := func(l *link) bool { return l.released && !l.failing && (!l.up || l.box != nil && l.box.sent != nil) }
	waits := func(l *link) bool { return !l.released && !l.up }
	slices.SortStableFunc(want, func(a, b *link) int { return a.rank - b.rank })
	switch i := slices.IndexFunc(want, waits); {
	case i < 0:
		c.rampAt = 0
	case !c.due(c.returned+minPatience) || !c.due(c.turn()):
	case c.crowded() && slices.ContainsFunc(want, func(l *link) bool { return l.released && !l.failing }):
		if c.due(c.rampAt + c.crowdGap(len(want)-i)) {
			want[i].released, c.rampAt = true, c.now
			c.due(c.now + time.Second)
		}
	case c.due(c.rampAt+rampStep) || !c.fetching() && !slices.ContainsFunc(want, working):
		want[i].released, c.rampAt = true, c.now
		c.due(c.now + time.Second)
	}
	return slices.DeleteFunc(want, waits)
}

// crowdGap is how long a device in a crowd waits before it opens another of the paths that are left.
// They matter most to a vault that the open ones have not brought together.
func (c *Core) crowdGap(left int) time.Duration {
	if c.allAgree(c.answered) {
		return idleGap
	}
	return max(time.Second, min(c.patience(), (c.returned+rampWithin-c.rampAt)/time.Duration(left)))
}

// endTrust bounds the calm after an outage. If by then a peer has not answered, and one of
// the usual servers has not done its job, all are tried at once.
func (c *Core) endTrust() {
	if !c.due(c.trustUntil) || c.starved() || c.crowded() && !c.due(c.returned+rampWithin) {
		return
	}
	c.trustUntil = 0
	unproved := func(l *link) bool {
		return (l.wanted || l.failing) && !l.spare && (!l.works() || l.box != nil && l.box.held == nil && !c.superfluous(l))
	}
	if !c.allAnswered() && c.anyLink(unproved) {
		c.rampAt, c.sweepUntil = 0, c.now+sweepFor
	}
}

// withoutRelays reports whether a place's relays have all been failing for a while. The usual mailboxes
// are then all that a vault has, and if they lie together, a device that waits for news gets no sign of it.
func (c *Core) withoutRelays(p *place) bool {
	if slices.ContainsFunc(p.relays, (*link).works) || !slices.ContainsFunc(p.relays, func(l *link) bool { return l.failing }) {
		c.relaysLost = 0
		return false
	}
	c.relaysLost = cmp.Or(c.relaysLost, c.now)
	return c.hurry || c.due(c.relaysLost+spareWait+c.stagger())
}

// stagger spreads vaults evenly over turns.
func (c *Core) stagger() time.Duration {
	return turns * time.Duration(c.Vault()[len(c.Vault())-1]) / 256
}
