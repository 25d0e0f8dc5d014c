package peering

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
)

// atMost returns a peer's frontier, taking it to hold all of each author whose row may be left out.
func (ls *Listener) atMost(p *peers.Peer) []format.Ref {
	if !p.Incomplete {
		return p.Frontier
	}
	given := func(t format.Ref) bool {
		return t.Author == ls.trust.Roster().Paper.ID || p.Stated.Statement.Row(t.Author) != nil
	}
	return append(slices.DeleteFunc(ls.local.Graph.Frontier(), given), p.Stated.Statement.Frontier()...)
}

// FinishComparisons flags the divergence that a peer's statements turn out to have shown.
func (ls *Listener) FinishComparisons(p *peers.Peer) {
	apart := false
	p.DropDeferred(func(c peers.Comparison) bool {
		if !ls.trust.Complete(c.Stated) {
			return false
		}
		frontier := c.Stated.Frontier()
		lacked := func(t format.Ref) bool { return !ls.local.Graph.Cover(t.Author, frontier, history.Likely).HasRef(t) }
		apart = apart || slices.ContainsFunc(c.Tips, lacked)
		return true
	})
	if apart {
		ls.diverged(p, false)
	}
}
