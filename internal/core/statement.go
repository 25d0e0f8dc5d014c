package core

import (
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/labhook"
)

var errStatement = errors.New("a statement with a forged signature")

// advanced notes that what this device holds has changed. That ends the lease, so
// that a store rolled back past the change meets counters which it never had.
func (c *Core) advanced() {
	c.counter = max(c.counter, c.state.Lease)
	c.haveNews()
	c.out.StatusChanged = true
	c.advancedAt, c.changes, c.chores = c.now, c.changes+1, c.chores || c.checkpointWaits()
}

// statement returns this device's current statement, signing a new one if the last
// is out of date. Counters are leased from the disk in blocks, so that a statement
// which only answers or echoes costs no write.
func (c *Core) statement() *format.SignedStatement {
	if !c.restate && c.said != nil {
		return c.said
	}
	if c.counter++; c.counter > c.state.Lease {
		c.state.Lease, c.saveAt = c.counter+counterLease-1, c.now
	}
	s := c.draft()
	if gist := gistOf(s); gist != c.gist {
		c.gist, c.gistFrom = gist, c.counter
	}
	c.said, c.saidAt, c.restate = format.NewStatement(c.self.Vault, s, c.link.Sign), c.now, false
	c.state.Issued = append(c.state.Issued[max(len(c.state.Issued)-issuedKept+1, 0):], issued{Counter: s.Counter, Time: s.Time})
	if c.newsIn[1] = c.said.Raw; c.newsIn[0] == nil {
		c.newsIn[0] = c.said.Raw
	}
	c.out.Trace.StatementBytes = len(c.said.Raw)
	return c.said
}

// draft returns what a statement would say now.
func (c *Core) draft() format.Statement {
	s := format.Statement{
		Device: c.id, Counter: c.counter, Time: c.wall, Restored: c.state.Restored != 0, Reach: c.reach,
		Acts: uint32(len(c.acts)), Roster: c.roster.Digest, Bases: c.baseDigests(),
	}
	if c.cfg.AlwaysOn {
		s.Beacon = uint32(beacon / time.Minute)
	}
	for _, m := range c.roster.Members {
		row := format.Row{Device: m.ID, Gap: c.gap(m.ID)}
		for _, t := range c.graph.Tips(m.ID) {
			row.Tips = append(row.Tips, format.Tip{Seq: t.Seq, Hash: t.Hash})
		}
		if p := c.peer(m.ID); p != nil {
			row.Echo, row.EchoTime, row.Diverged = p.stmt.Counter, p.stmt.Time, p.Diverged
		} else if row.Tips == nil && (!m.Paper || row.Gap == 0) {
			// The paper key writes no edits, so its row is always free to carry baseGap.
			continue
		}
		s.Rows = append(s.Rows, row)
	}
	return s
}

// observe takes in a statement. Its author's envelope would be no proof of it: whoever has a copy
// of this device's keys can seal one.
func (c *Core) observe(l *link, s *format.SignedStatement) {
	p := c.peer(s.Device)
	if p == nil || s.Counter <= p.stmt.Counter || c.eclipses(p, s) {
		return
	}
	if !s.SignedBy(p.Identity) {
		c.reject(l, errStatement)
		return
	}
	frontier := s.Frontier()
	c.traceExchange(p, s.Counter, frontier)
	moved := !slices.Equal(frontier, p.frontier) || s.Roster != p.stmt.Roster || s.Restored != p.stmt.Restored || !slices.Equal(s.Bases, p.stmt.Bases)
	if moved || c.since(p.NewsAt) > time.Hour {
		p.News, p.NewsAt = s.Counter, c.wall
	}
	if s.Restored {
		p.restoredAt = c.now
	}
	if c.regressed(p.frontier, frontier) {
		p.Twin, p.TwinAt = p.frontier, c.wall
	}
	p.stmt, p.frontier, p.Statement, p.Arrived = s, frontier, s.Raw, c.wall
	c.out.StatusChanged = true
	c.touch()
	if moved {
		c.sooner(&c.saveAt, ackSave)
		c.chores = c.chores || c.checkpointWaits()
		c.peerMoved(p)
	}
	if moved && c.confesses(p) {
		c.sooner(&p.confessedAt, proofWait)
	}
	if row := s.Row(c.id); row != nil {
		p.stranger = false
		c.hearOfSelf(p, row)
	}
	known := p.apart && !moved
	// A restored peer's own tip may be too old to tell from another branch's.
	doubtful := s.Restored && slices.ContainsFunc(history.Of(frontier, p.ID), func(t format.Ref) bool { return c.swallowed(c.bases(), t) })
	if p.apart = doubtful || !c.graph.HoldsAll(frontier) && c.graph.Lead(frontier) > 0; p.apart {
		p.Diverged, p.DivergedAt = s.Counter, c.counter+1
		// Two devices that cannot merge yet must not answer each other's word of it for ever.
		if c.restate = true; !known {
			c.haveNews()
		}
		c.find(Finding{Kind: Diverged, Devices: []format.DeviceID{p.ID}})
	}
}

func (c *Core) traceExchange(p *peer, counter uint64, frontier []format.Ref) {
	c.out.Trace.Exchanges = append(c.out.Trace.Exchanges, labhook.Exchange{
		Peer: p.ID, Counter: counter, Theirs: traceRefs(frontier), Ours: traceRefs(c.graph.Frontier()),
	})
}

// regressed reports whether a device's new frontier is known to lack a tip of its old one.
func (c *Core) regressed(old, next []format.Ref) bool {
	return slices.ContainsFunc(old, func(t format.Ref) bool {
		n := c.graph.Get(t.Hash)
		return n != nil && !slices.Contains(next, t) && !c.graph.Covers(next, n, history.Likely)
	})
}

// hearOfSelf takes in what a peer says about this device.
func (c *Core) hearOfSelf(p *peer, row *format.Row) {
	// A peer that has a branch unknown here may have taken that one's word for part of ours.
	foreign := slices.ContainsFunc(row.Tips, func(t format.Tip) bool { return !c.graph.Holds(format.Ref{Author: c.id, Seq: t.Seq, Hash: t.Hash}) })
	if foreign && c.state.Restored == 0 && !c.leapt {
		c.rolledBack(row.Echo)
	}
	for _, t := range row.Tips {
		if n := c.graph.Get(t.Hash); n != nil && n.Local && !foreign {
			c.state.Acked = max(c.state.Acked, n.Pos)
		}
	}
	if row.Diverged != 0 && row.Diverged != p.Told {
		p.Told = row.Diverged
		c.find(Finding{Kind: Diverged, Devices: []format.DeviceID{p.ID}})
	}
	notOurs := func(s issued) bool { return s.Counter == row.Echo && s.Time != row.EchoTime }
	if row.Echo > c.counter || slices.ContainsFunc(c.state.Issued, notOurs) {
		c.rolledBack(row.Echo)
		return
	}
	if c.echoed(p, row.Echo, row.EchoTime) && c.since(p.Heard) < time.Minute {
		p.Skew = p.stmt.Time - c.wall
	}
}

// echoed notes that a peer has heard a statement of this device's, and reports whether that
// is news. An echo carries the time that we signed, so even one of a forgotten statement has its true age.
func (c *Core) echoed(p *peer, counter uint64, signed int64) bool {
	if counter <= p.Echoed {
		return false
	}
	p.Echoed, p.Heard, p.repliedAt = counter, min(max(signed, 0), lastPrintable), c.now
	if p.Echoed >= p.DivergedAt {
		p.Diverged = 0
	}
	if !c.overdue(p) {
		c.resolve(Stale, p.ID)
	}
	return true
}

// lastPrintable is in the year 9999. A peer may echo any number.
const lastPrintable = 253402214400000
