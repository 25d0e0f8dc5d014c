package core

import "time"

// doUpkeep times the replica's upkeep.
func (c *Core) doUpkeep() {
	if c.due(c.upkeepAt) {
		c.RequestUpkeep()
	}
	if c.UpkeepDue() {
		c.upkeepAt = 0
		fetching := c.fetches[revisionLane].source != nil
		if waiting := c.Upkeep(fetching); c.Author() != nil && fetching {
			c.upkeepAt = c.now + liveFor
		} else if waiting {
			c.upkeepAt = c.now + time.Hour
		}
		c.due(c.upkeepAt)
	}
	if c.due(c.checkpointAt) {
		c.checkpointAt = 0
		c.WriteCheckpoint()
	}
}

// hearConfessions raises the alarm without waiting longer for the revisions that would prove it,
// since a server can withhold those.
func (c *Core) hearConfessions() {
	for _, p := range c.peers {
		// The statement may have come before the first branch did, or before a restart.
		if c.UnreportedBranch(p.Peer) {
			c.sooner(&p.confessedAt, proofWait)
		}
		if c.due(p.confessedAt) {
			p.confessedAt = 0
			c.ReportBranch(p.Peer)
		}
	}
}
