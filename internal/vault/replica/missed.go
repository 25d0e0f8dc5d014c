package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
)

// An edit that a cut leaves out is held, and warned of, once it is stored. But its holder may have left it to the
// author's own deposit, which nobody reads after the removal. Until that holder is back, its statement is the only sign.

// missedByCuts estimates how many revisions of unpaired devices some peer has, this device lacks, and a cut leaves out.
func (r *Replica) missedByCuts() (most int) {
	if r.trust.Roster().Of(format.Remove) == nil || !r.trust.Self().Paired() {
		return 0
	}
	for _, p := range r.peers {
		if p.Stated.Outdated() {
			continue // Its tips may be of another version's history.
		}
		var missed []format.Ref
		for _, tip := range p.Frontier {
			if author := r.trust.Roster().Get(tip.Author); author != nil && !r.local.Graph.Holds(tip) && r.isPastCut(author, tip) {
				missed = append(missed, tip)
			}
		}
		most = max(most, r.local.Graph.Lag(missed))
	}
	return most
}

// isPastCut reports whether a revision that is not stored here is sure to lie outside one of its author's bounds.
func (r *Replica) isPastCut(author *membership.Member, absent format.Ref) bool {
	return slices.ContainsFunc(author.Bounds, func(b *membership.Bound) bool {
		return absent.Seq > history.TopOf(b.Tips, author.ID) || r.local.Graph.HoldsAll(b.Tips)
	})
}
