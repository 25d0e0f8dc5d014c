package core

import (
	"errors"
	"maps"
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

var errForeignReceipt = errors.New("a peer's receipt with a forged signature")

// receipts returns this device's latest receipt from each mailbox in use.
func (c *Core) receipts() (receipts []format.Receipt) {
	for _, l := range c.links {
		if r, ok := c.LastReceipt(l.Channel); l.wanted && ok {
			receipts = append(receipts, r)
		}
	}
	return receipts
}

// shareReceipts passes on, by every path, the receipts for a deposit of new revisions.
// A mailbox that hides that deposit must then contradict one of them.
func (c *Core) shareReceipts() {
	inFlight := c.anyLink(func(l *link) bool { return l.box != nil && l.box.sent != nil })
	if !c.due(c.shareAt) && (!c.hurry || c.shareAt == 0 || inFlight) {
		if c.due(c.roundupAt) || c.leaving {
			c.roundUp(nil)
		}
		return
	}
	c.shareAt, c.shared = 0, c.now
	c.roundUp(c.receipts())
	if len(c.peers) == 0 || c.relayUp() && c.allAgree(c.heardOfChange) {
		return
	}
	for _, l := range c.links {
		if l.box != nil {
			l.box.share = true
			c.planCheckIn(l, 0, false)
		}
	}
}

// takeReceipt compares a peer's receipt with ours from the same mailbox.
func (c *Core) takeReceipt(p *peer, via *link, r format.Receipt) {
	i := slices.IndexFunc(c.links, func(l *link) bool { return l.Role == wire.Mailbox && l.Channel == r.Box })
	if i < 0 || c.Convicted(c.links[i].Server.Key) {
		return
	}
	l := c.links[i]
	state := c.boxState(l)
	ours := &state.Receipt.Receipt
	known := slices.ContainsFunc(state.Foreign, func(f replica.ForeignReceipt) bool { return f.Receipt.Sig == r.Sig })
	if known || ours.Incarnation == r.Incarnation && ours.Covers(&r.Receipt) {
		return
	}
	if !r.Verify(l.Server.Key) {
		c.reject(via, errForeignReceipt)
		return
	}
	if ours.Contradicts(&r.Receipt) {
		c.Convict(l.Server, *ours, r.Receipt)
		return
	}
	c.keepForeign(l, replica.ForeignReceipt{Receipt: r, From: p.ID, At: c.wall})
	if l.box != nil {
		c.sooner(&l.box.recheckAt, max(recheckAfter, 2*c.patience()))
	}
}

// recheck plans a check-in if a peer's receipt lists something that the mailbox has not shown
// here. That check-in shares no receipts, so it provokes no other.
func (c *Core) recheck(l *link) {
	if l.box.recheckAt == 0 || !c.hurried() && !c.due(l.box.recheckAt) {
		return
	}
	l.box.recheckAt = 0
	for _, f := range c.boxState(l).Foreign {
		if last := l.rechecked[f.From]; c.mayHide(l, f) && (l.reported != c.Changes() || c.throttle(&last, recheckEvery)) {
			if l.rechecked == nil {
				l.rechecked = map[format.DeviceID]time.Duration{}
			}
			l.rechecked[f.From] = last
			c.planCheckIn(l, 0, false)
		}
	}
}

// keepForeign stores a peer's receipt for the next check-in, in place of those that it covers.
func (c *Core) keepForeign(l *link, f replica.ForeignReceipt) {
	state, awaited := c.boxState(l), 0
	if l.box != nil && l.box.sent != nil {
		awaited = min(l.box.before, len(state.Foreign))
	}
	rest := slices.DeleteFunc(state.Foreign[awaited:], func(o replica.ForeignReceipt) bool {
		return o.Receipt.Incarnation == f.Receipt.Incarnation && f.Receipt.Covers(&o.Receipt.Receipt)
	})
	state.Foreign = state.Foreign[:awaited+len(rest)]
	ours := func(o replica.ForeignReceipt) bool { return o.Receipt.Incarnation == state.Receipt.Incarnation }
	if !slices.ContainsFunc(rest, func(o replica.ForeignReceipt) bool { return o.From == f.From && ours(o) == ours(f) }) {
		state.Foreign = append(state.Foreign, f)
		c.sooner(&c.saveAt, ackSave)
	}
}

// mayHide reports whether a peer's receipt is for a deposit that the mailbox has not shown to
// this device, or lists a statement that has not come by any path.
func (c *Core) mayHide(l *link, f replica.ForeignReceipt) bool {
	state := c.boxState(l)
	return f.Receipt.Incarnation != state.Receipt.Incarnation || slices.ContainsFunc(f.Receipt.Marks, func(mark wire.Mark) bool {
		p := c.peer(state.Owners[mark.Slot])
		switch {
		case mark.Counter <= state.Receipt.Find(mark.Slot).Counter:
			return false
		case p == nil:
			return true
		case p.ID != f.From:
			return mark.Counter > p.Stated.Counter+l.offset(p.ID)
		}
		return !slices.ContainsFunc(p.sources, func(s *source) bool {
			return s.link == l && s.deposit != nil && mark.Counter <= s.deposit.Stated.Counter+l.offset(p.ID)
		})
	})
}

// follows picks the incarnation to present: a peer's, if it differs from ours.
func (c *Core) follows(l *link) wire.Incarnation {
	state := c.boxState(l)
	for _, f := range state.Foreign {
		if f.Receipt.Incarnation != state.Receipt.Incarnation {
			return f.Receipt.Incarnation
		}
	}
	return state.Receipt.Incarnation
}

// examine holds a mailbox's new receipt against all earlier ones, and keeps it if
// the check-in was sound.
func (c *Core) examine(l *link, r *wire.Receipt, keep bool) {
	state := c.boxState(l)
	last := replica.ForeignReceipt{Receipt: state.Receipt, At: state.At}
	earlier := state.Foreign[:min(l.box.before, len(state.Foreign))]
	for _, f := range append([]replica.ForeignReceipt{last}, state.Foreign...) {
		if r.Contradicts(&f.Receipt.Receipt) {
			c.Convict(l.Server, f.Receipt.Receipt, *r)
			return
		}
	}
	if !keep {
		return
	}
	lost := func(o replica.ForeignReceipt) bool {
		return o.Receipt.Incarnation != r.Incarnation && !r.Covers(&o.Receipt.Receipt) && c.Since(o.At) < boxMemory
	}
	ours := lost(last)
	// A peer's old receipt can be read again at every check-in, and must not cause another each time.
	if ours || slices.ContainsFunc(earlier, lost) && c.throttle(&l.resetSeen, recheckEvery) {
		c.Report(replica.Finding{Kind: replica.ServerReset, Server: l.Server.Addr})
		// If it only pretends to have restarted, the peer will get the proof from this receipt.
		c.sooner(&c.shareAt, 0)
		if ours {
			state.Resets++
		}
		if state.Resets > 1 {
			c.Convict(l.Server)
		}
	}
	state.Foreign = slices.Clone(state.Foreign[len(earlier):])
	state.Receipt, state.At = format.Receipt{Receipt: *r}, c.wall
	maps.DeleteFunc(state.Owners, func(slot slotID, _ format.DeviceID) bool { return r.Find(slot).Counter == 0 })
	c.Touch()
}
