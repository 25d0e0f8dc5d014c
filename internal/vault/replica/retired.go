package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// A removal lists the tips of the device that it removes, and descends from them. So whoever holds the
// removal holds those too, and need not say so for ever: in statements, in parents or in a welcome. The
// tips that a statement gives lead to removals, whose cuts give more tips, which lead to earlier removals.

// atMost returns a peer's frontier, taking it to hold all of each author whose row may be left out.
func (r *Replica) atMost(p *Peer) []format.Ref {
	if !p.incomplete {
		return p.Frontier
	}
	given := func(t format.Ref) bool {
		return t.Author == r.trust.Roster().Paper.ID || p.Stated.Statement.Row(t.Author) != nil
	}
	return append(slices.DeleteFunc(r.local.Graph.Frontier(), given), p.Stated.Statement.Frontier()...)
}

// comparison is a statement that was ahead, and this device's tips at the time of the authors that it leaves out.
// Only the removals can show whether the statement's signer had those tips.
type comparison struct {
	stated *format.SignedStatement
	tips   []format.Ref
}

// maxDeferred bounds the comparisons that wait for one peer's removals.
const maxDeferred = 8

// deferComparison keeps what is undecided about a peer's latest statement.
func (r *Replica) deferComparison(p *Peer) {
	tips := slices.DeleteFunc(r.local.Graph.Frontier(), func(t format.Ref) bool { return p.Stated.Statement.Row(t.Author) != nil })
	// Of two statements, the earlier lacks more.
	repeated := slices.ContainsFunc(p.deferred, func(c comparison) bool { return slices.Equal(c.tips, tips) })
	if len(tips) > 0 && !repeated && len(p.deferred) < maxDeferred && !r.local.Graph.HoldsAll(p.Frontier) {
		p.deferred = append(p.deferred, comparison{p.Stated, tips})
	}
}

// finishComparisons flags the divergence that a peer's statements turn out to have shown.
func (r *Replica) finishComparisons(p *Peer) {
	apart := false
	p.deferred = slices.DeleteFunc(p.deferred, func(c comparison) bool {
		if !r.trust.Complete(c.stated) {
			return false
		}
		frontier := c.stated.Frontier()
		lacked := func(t format.Ref) bool { return !r.local.Graph.Cover(t.Author, frontier, history.Likely).HasRef(t) }
		apart = apart || slices.ContainsFunc(c.tips, lacked)
		return true
	})
	if apart {
		r.diverged(p, false)
	}
}
