package core

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

// This file decides when to check in, and mailbox.go how.

func (c *Core) boxBusy(b *box, grace time.Duration) bool {
	if b.sent != nil {
		return len(b.sent.Upload) > 0 || !c.due(b.sentAt+grace)
	}
	return b.due != 0 || b.recheckAt != 0 || b.reviewAt != 0 && b.reviewAt <= c.now+liveFor
}

func (c *Core) planCheckIn(l *link, after time.Duration, notify bool) {
	c.sooner(&l.box.due, after)
	l.box.notify, l.box.routine = l.box.notify || notify, false
}

func (c *Core) planFirstCheckIn(l *link) {
	b := l.box
	b.inline, b.own = c.Unsent(), b.own || l.unshared
	routine := b.due == 0 && l.deposited == [32]byte{}
	c.planCheckIn(l, 0, false)
	b.routine = routine
	b.notify = b.notify || c.IsRestored() || slices.ContainsFunc(c.peers, func(p *peer) bool { return p.Stated.Row(c.ID()) == nil }) ||
		len(c.Graph().Outside(c.ID(), c.PeerTips(), history.Likely)) > 0
}

// planCheckIns follows a change to what this device holds. Its own revisions go at
// once, except that edits give the relays a head start.
func (c *Core) planCheckIns(fresh []*history.Node) {
	after := time.Duration(0)
	if len(fresh) > 0 && c.relayUp() && !slices.ContainsFunc(fresh, func(n *history.Node) bool { return n.Kind != format.Edit }) {
		after = max(debounce, c.patience()/2)
		c.sooner(&c.depositAt, max(headStart, c.patience()-liveFor))
	}
	if len(fresh) == 0 {
		c.sooner(&c.reportAt, 4*c.leisure())
		return
	}
	for _, l := range c.links {
		if l.unshared = l.wanted; l.box != nil {
			l.box.inline = replica.Whole(slices.Concat(l.box.inline, fresh), replica.InlineLimit)
			l.box.own = true
			c.planCheckIn(l, after, true)
		}
	}
}

// reportDelay is how long the mailboxes need not hear of what has arrived.
func (c *Core) reportDelay() time.Duration {
	switch {
	case c.roundedUp && !c.IsRestored() && !slices.ContainsFunc(c.peers, c.outstanding):
		return beacon // Everyone has it, and its author knows.
	case c.roundedUp:
		return retryCap // Its author has deposited it. By then this device does too.
	case c.allAgree(c.heardOfChange):
		return reportWithin
	}
	return 0
}

// report leaves word in the mailboxes of what has arrived.
func (c *Core) report() {
	if c.reportAt == 0 || !c.due(c.reportAt) && !c.hurried() {
		return
	}
	if at := c.changed() + c.reportDelay(); !c.hurry && !c.due(at) {
		c.reportAt = at
		return
	}
	c.reportAt = 0
	for _, l := range c.links {
		if l.box != nil && l.reported != c.Changes() {
			c.planCheckIn(l, 0, false)
		}
	}
}

// heardOfChange reports whether a peer was here at the time of the last change.
func (c *Core) heardOfChange(p *peer) bool { return p.liveAt+liveFor >= c.changed() }

// allAgree reports whether every peer passes, is not reached by mailbox, and holds what this device does.
func (c *Core) allAgree(pass func(*peer) bool) bool {
	return !c.IsRestored() && !slices.ContainsFunc(c.peers, func(p *peer) bool {
		return !pass(p) || p.Route == wire.Mailbox.String() || p.Stated.Restored || c.lagging(p) || c.behind(p)
	})
}

// superfluous reports whether a wake's first check-in can wait: all peers have answered for
// themselves, this mailbox was checked lately, and another just now. Only a member that
// none of them knows can have left news here.
func (c *Core) superfluous(l *link) bool {
	if !l.box.routine || c.changed() != c.round || len(c.peers) == 0 {
		return false
	}
	state := c.boxState(l)
	checked := func(o *link) bool { return o.box != nil && o.box.held != nil }
	return state.At <= c.wall && c.Since(state.At) < nodFor && c.anyLink(checked) && c.allAgree(c.answered) && !c.due(c.round+reportWithin)
}

// endHeadStart deposits the edits that some peer has not acknowledged in time.
func (c *Core) endHeadStart() {
	if c.depositAt == 0 {
		return
	}
	needed := slices.ContainsFunc(c.peers, c.lagging)
	if needed && !c.hurry && !c.due(c.depositAt) {
		return
	}
	c.depositAt = 0
	for _, l := range c.links {
		if l.box != nil && needed {
			c.planCheckIn(l, 0, true)
		} else if l.box != nil {
			l.box.inline = nil
		}
	}
}

// peerMoved notes that a peer now needs something else.
func (c *Core) peerMoved(p *peer) {
	if !c.lagging(p) {
		return
	}
	for _, l := range c.links {
		if l.box != nil {
			c.sooner(&l.box.reviewAt, c.leisure())
		}
	}
}

// checkIns sends the check-ins that are due.
func (c *Core) checkIns() {
	c.endHeadStart()
	c.report()
	c.shareReceipts()
	for _, l := range c.links {
		b := l.box
		if b == nil || l.visitAt != 0 {
			continue
		}
		if b.sent != nil {
			// When every mailbox is slow, another would be no quicker, and this one's work be lost.
			if c.due(b.deadline) && (c.patience() < maxPatience || c.due(b.deadline+retryCap)) {
				c.checkInFailed(l)
			}
			continue
		}
		if c.recheck(l); c.superfluous(l) {
			continue
		}
		soon := func(deadline time.Duration) bool {
			return c.due(deadline) || c.hurried() && deadline != 0 && (deadline == b.due || deadline <= c.now+c.leisure())
		}
		if due := soon(b.due); (due || soon(b.reviewAt)) && !c.waitsItsTurn(b) {
			c.checkIn(l, due)
		}
	}
}

// waitsItsTurn holds back a check-in that nobody is waiting for while another mailbox
// answers, or what it showed is fetched, so that this one need not send the same again.
func (c *Core) waitsItsTurn(b *box) bool {
	busy := c.fetching() || c.anyLink(func(l *link) bool { return l.box != nil && l.box.sent != nil })
	// Once every peer has answered, no mailbox has anything to send twice.
	current := c.hurry && !c.fetching() && c.allAnswered() && !slices.ContainsFunc(c.peers, func(p *peer) bool { return c.behind(p) || c.lagging(p) })
	if !busy || current || b.notify || b.own || c.leaving {
		return false
	}
	if b.turnAt == 0 {
		b.turnAt = c.now + 2*c.patience()
	}
	return !c.due(b.turnAt)
}
