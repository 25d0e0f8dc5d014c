package core

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
)

// Peers and mailboxes heed only the highest counter under a device's key. A device that meets
// a higher one than its own was restored or copied, and leaps past it. If the other copy is
// still running, the two go on overtaking each other. Neither has lost anything then, so each
// leaps in silence, and speaks again only while it has something to settle.

const (
	// firstLeap clears the counters of lost statements that no one has shown yet.
	firstLeap = 1000 * counterLease
	// laterLeap is short, or a busy pair of copies would leave a third more than maxJump behind.
	laterLeap = 4 * counterLease
	// maxJump stops a lying peer from using up this device's counters.
	maxJump = 1 << 32
)

// rivalry paces a device that another copy keeps overtaking.
type rivalry struct {
	leapt     bool          // since the device started
	rivalAt   time.Duration // when it last had to leap again
	hintAt    time.Duration // when it last looked into a letter under its own key
	overtaken bool          // since it last spoke up
	refused   bool          // a mailbox kept the other's deposit in place of this one's

	spokeAt, speakGap, stuckSince time.Duration
	// How often this device's holdings had changed when it last spoke up, and what its peers lacked.
	changesThen uint64
	leadThen    int
}

// rolledBack notes that a statement with this device's key said, or held, more than it knows of.
func (c *Core) rolledBack(counter uint64) {
	counter = min(counter, c.counter+maxJump)
	if f := c.about(Restored, c.id); !c.leapt && c.state.Restored == 0 || f == nil || f.Acknowledged || f.Resolved {
		c.find(Finding{Kind: Restored, Devices: []format.DeviceID{c.id}})
	}
	c.counter, c.state.Issued, c.restate = max(c.counter, counter)+laterLeap, nil, true
	if !c.leapt || c.state.Restored != 0 {
		for _, p := range c.peers {
			p.refills = c.leapt && c.refills(p)
		}
		c.counter += firstLeap - laterLeap
		c.state.Lease, c.state.Restored, c.saveAt, c.out.StatusChanged = c.counter, c.counter+1, c.now, true
	}
	if c.leapt {
		c.overtaken, c.rivalAt = true, c.now
	} else {
		c.leapt, c.newRound = true, true
	}
}

// lately reports whether a sign of a running copy is recent. One that runs gives a sign at each beacon.
func (c *Core) lately(sign time.Duration) bool { return sign != 0 && c.now-sign < 2*beacon }

// copied reports whether a peer's latest statement may speak for only one of its copies.
func (c *Core) copied(p *peer) bool { return c.lately(p.copiedAt) }

// eclipses reports whether a statement from a copy with nothing to give would hide that another has.
func (c *Core) eclipses(p *peer, s *format.SignedStatement) bool {
	return c.copied(p) && c.behind(p) && c.since(p.Arrived) < retryCap && !c.behind(&peer{stmt: s, frontier: s.Frontier()})
}

// refills reports whether a peer has heard from this device since it was rolled back.
func (c *Core) refills(p *peer) bool { return p.refills || p.Echoed >= c.state.Restored }

// catchUp ends the state of being restored, once the device has reached a peer's fresh frontier.
func (c *Core) catchUp() {
	refilled := func(p *peer) bool { return c.refills(p) && !c.behind(p) }
	if c.state.Restored != 0 && (len(c.peers) == 0 || slices.ContainsFunc(c.peers, refilled)) {
		c.state.Restored, c.chores, c.saveAt = 0, true, c.now
		c.advanced()
	}
}

// speakUp starts a round if a copy has had the last word and something is outstanding.
// Rounds that bring nobody further come ever more slowly.
func (c *Core) speakUp() {
	if !c.overtaken {
		return
	}
	if !c.refused && !slices.ContainsFunc(c.peers, c.outstanding) {
		c.overtaken = false
		return
	}
	lead := 0
	for _, p := range c.peers {
		lead += c.graph.Lead(p.frontier)
	}
	if c.spokeAt == 0 || c.changes != c.changesThen || lead < c.leadThen {
		c.speakGap, c.stuckSince = debounce, c.now
	}
	c.changesThen, c.leadThen = c.changes, lead
	if !c.due(c.spokeAt + c.speakGap) {
		return
	}
	c.speakGap = min(2*c.speakGap, c.retryLimit(c.stuckSince))
	c.spokeAt, c.overtaken, c.refused, c.newRound = c.now, false, false, true
}
