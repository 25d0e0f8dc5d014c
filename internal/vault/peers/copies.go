package peers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Copy is the latest word of one of the folders that share a peer's keys.
type Copy struct {
	// Number is as in its letters. Zero stands for a folder that has not spoken since it was known to be one of several.
	Number  uint32       `cbor:"1,keyasint,omitempty"`
	Counter uint64       `cbor:"2,keyasint,omitempty"`
	Holds   []format.Ref `cbor:"3,keyasint,omitempty"`
}

// Acknowledged returns the frontier for which a peer's word counts towards synced. Any one copy
// of a folder may be thrown away, so that is only what all of them have.
func (pl *List) Acknowledged(p *Peer) []format.Ref {
	if !pl.isSound(p) {
		return nil
	}
	frontier := p.Frontier
	for _, c := range p.Copies {
		frontier = pl.Common(frontier, c.Holds)
	}
	return frontier
}

// Common returns the tips of what two frontiers are both proved to contain.
func (pl *List) Common(a, b []format.Ref) (tips []format.Ref) {
	for _, author := range pl.local.Graph.Authors() {
		tips = append(tips, pl.local.Graph.Meet(author, a, b)...)
	}
	return tips
}

// HasAllItNames reports whether its statement is sound, and has neither gaps nor holes.
func (p *Peer) HasAllItNames() bool {
	return !p.Stated.Restored && len(p.Stated.Holes) == 0 && !p.HasGap()
}

// ConfirmedByEveryCopy is Confirmed for all the folders that are known to run under a peer's keys.
func (pl *List) ConfirmedByEveryCopy(p *Peer, a *format.Revision) bool {
	lacks := func(c Copy) bool { return pl.local.Graph.Holds(a.Ref()) && !pl.local.Graph.Under(c.Holds).Has(a.Ref()) }
	return pl.Confirmed(p, a) && !slices.ContainsFunc(p.Copies, lacks)
}
