package core

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/replica"
)

// rivalry paces a device that another copy keeps overtaking.
type rivalry struct {
	rivalAt   time.Duration // when it last had to leap again
	hintAt    time.Duration // when it last looked into a letter under its own key
	overtaken bool          // since it last spoke up
	refused   bool          // a mailbox kept the other's deposit in place of this one's

	spokeAt, speakGap, stuckSince time.Duration
	// How often this device's holdings had changed when it last spoke up, and what its peers lacked.
	changesThen uint64
	leadThen    int
}

// lately reports whether a sign of a running copy is recent. One that runs gives a sign at each beacon.
func (c *Core) lately(sign time.Duration) bool { return sign != 0 && c.now-sign < 2*beacon }

// copied reports whether a peer's latest statement may speak for only one of its copies.
func (c *Core) copied(p *peer) bool { return c.lately(p.copiedAt) }

// eclipses reports whether a statement from a copy with nothing to give would hide that another has.
func (c *Core) eclipses(p *peer, s *format.SignedStatement) bool {
	return c.copied(p) && c.behind(p) && c.Since(p.Arrived) < retryCap && !c.MustFetchFrom(replica.Asker(s, nil))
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
		lead += c.Graph().Lead(p.Frontier)
	}
	if c.spokeAt == 0 || c.Changes() != c.changesThen || lead < c.leadThen {
		c.speakGap, c.stuckSince = debounce, c.now
	}
	c.changesThen, c.leadThen = c.Changes(), lead
	if !c.due(c.spokeAt + c.speakGap) {
		return
	}
	c.speakGap = min(2*c.speakGap, c.retryLimit(c.stuckSince))
	c.spokeAt, c.overtaken, c.refused, c.newRound = c.now, false, false, true
}
