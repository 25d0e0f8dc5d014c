package wanted

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/servers"
)

// AwaitsEditionOf reports whether this device asks for the edition that a peer is on.
func (st *Chunks) AwaitsEditionOf(p *peers.Peer) bool {
	if len(st.awaitedEditions) == 0 { // Every step asks, and an ID costs a hash.
		return false
	}
	return slices.Contains(st.awaitedEditions, servers.EditionID(p.Stated.Edition, 0)) ||
		slices.Contains(st.awaitedEditions, servers.EditionID(p.Stated.Edition, p.Handovers))
}

// WantEditions follows a letter, whose statements may show other editions than before.
func (st *Chunks) WantEditions() {
	if !slices.Equal(st.editions.Wanted(), st.awaitedEditions) {
		st.TakeStock()
	}
}

// MayHaveChunks reports whether some missing chunk is not one that the peer asks for itself.
func (st *Chunks) MayHaveChunks(p *peers.Peer) bool {
	return slices.ContainsFunc(st.MissingChunks(), func(h format.Hash) bool { return !p.Lacks.Has(h) })
}

// HasChunksFor reports whether a peer's statement shows that it holds a chunk missing here.
func (st *Chunks) HasChunksFor(p *peers.Peer) bool {
	offered := func(h format.Hash) bool { return st.chunks.Misses(h) && !p.Lacks.Has(h) }
	holds := func(n *history.Node) bool {
		row := p.Stated.Row(n.Author)
		if row == nil || history.TopOf(p.Frontier, n.Author) < n.Seq {
			return false
		}
		// Behind a gap, only a whole list of what it lacks shows what it has.
		return row.Gap == 0 || row.Gap > n.Seq || p.Lacks.Whole && p.AsOf == p.Stated.Counter && slices.ContainsFunc(n.Chunks, offered)
	}
	return slices.ContainsFunc(st.chunks.Incomplete(), holds) ||
		slices.ContainsFunc(st.checkpoints.Holes().Wanted, offered) || st.AwaitsEditionOf(p) ||
		slices.ContainsFunc(st.checkpoints.All(), func(k *checkpoint.Checkpoint) bool {
			listed := slices.Contains(p.Stated.Bases, k.Hash.Short()) || slices.Contains(p.Stated.Uses, k.Hash.Short())
			return (k.Author == p.ID || listed) && (slices.ContainsFunc(k.Chunks, offered) || slices.ContainsFunc(k.Indexed, offered))
		})
}
