package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
)

// atMost returns a peer's frontier, taking it to hold all of each author whose row may be left out.
func (r *Replica) atMost(p *Peer) []format.Ref {
	if !p.Incomplete {
		return p.Frontier
	}
	given := func(t format.Ref) bool {
		return t.Author == r.trust.Roster().Paper.ID || p.Stated.Statement.Row(t.Author) != nil
	}
	return append(slices.DeleteFunc(r.local.Graph.Frontier(), given), p.Stated.Statement.Frontier()...)
}

// finishComparisons flags the divergence that a peer's statements turn out to have shown.
func (r *Replica) finishComparisons(p *Peer) {
	apart := false
	p.Deferred = slices.DeleteFunc(p.Deferred, func(c peers.Comparison) bool {
		if !r.trust.Complete(c.Stated) {
			return false
		}
		frontier := c.Stated.Frontier()
		lacked := func(t format.Ref) bool { return !r.local.Graph.Cover(t.Author, frontier, history.Likely).HasRef(t) }
		apart = apart || slices.ContainsFunc(c.Tips, lacked)
		return true
	})
	if apart {
		r.diverged(p, false)
	}
}
