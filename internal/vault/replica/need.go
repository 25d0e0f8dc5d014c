package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
)

// This file works out what this device lacks, and who may have it.

// MayHaveChunks reports whether some missing chunk is not one that the peer asks for itself.
func (r *Replica) MayHaveChunks(p *Peer) bool {
	return slices.ContainsFunc(r.MissingChunks(), func(h format.Hash) bool { return !p.Lacks.Has(h) })
}

// HasChunksFor reports whether a peer's statement shows that it holds a chunk missing here.
func (r *Replica) HasChunksFor(p *Peer) bool {
	offered := func(h format.Hash) bool { return r.chunks.Misses(h) && !p.Lacks.Has(h) }
	holds := func(n *history.Node) bool {
		row := p.Stated.Row(n.Author)
		if row == nil || history.TopOf(p.Frontier, n.Author) < n.Seq {
			return false
		}
		// Behind a gap, only a whole list of what it lacks shows what it has.
		return row.Gap == 0 || row.Gap > n.Seq || p.Lacks.Whole && p.AsOf == p.Stated.Counter && slices.ContainsFunc(n.Chunks, offered)
	}
	return slices.ContainsFunc(r.chunks.Incomplete(), holds) ||
		slices.ContainsFunc(r.checkpoints.Holes().Wanted, offered) || r.AwaitsEditionOf(p) ||
		slices.ContainsFunc(r.checkpoints.All(), func(k *checkpoint.Checkpoint) bool {
			listed := slices.Contains(p.Stated.Bases, k.Hash.Short()) || slices.Contains(p.Stated.Uses, k.Hash.Short())
			return (k.Author == p.ID || listed) && (slices.ContainsFunc(k.Chunks, offered) || slices.ContainsFunc(k.Indexed, offered))
		})
}

// NoteRepeats handles a page that held nothing new. That happens when a chain has
// branched, so that the sender cannot tell from our tips what we hold. It reports
// whether the next request will say more.
func (r *Replica) NoteRepeats(m *Mail) (marked bool) {
	if m.Progress {
		return false
	}
	marked = m.marked
	for _, ref := range m.repeats {
		i := slices.IndexFunc(r.hints, func(o format.Ref) bool { return o.Author == ref.Author })
		switch {
		case r.local.Graph.Get(ref.Hash) == nil || slices.Contains(r.local.Graph.Tips(ref.Author), ref):
		case i < 0:
			r.hints, marked = append(r.hints, ref), true
		case r.hints[i].Seq < ref.Seq:
			r.hints[i], marked = ref, true
		}
	}
	return marked
}

// markBranches marks the chains in which a missing parent lies below this device's tip. Its
// sender has taken that tip to lead to it, and two such devices would wait for each other.
func (r *Replica) markBranches(parents []format.Ref) (marked bool) {
	for _, p := range parents {
		known := func(m format.Ref) bool { return m.Author == p.Author }
		if !r.local.Graph.Holds(p) && p.Seq <= r.local.Graph.Top(p.Author) && !slices.ContainsFunc(r.hints, known) {
			r.hints, marked = append(r.hints, format.Ref{Author: p.Author}), true
		}
	}
	return marked
}

// MarkPeersBranches asks for each branch that a peer's tips show. Until it has come, this device can only offer that
// chain from its start, and may never get as far as what the peer lacks.
func (r *Replica) MarkPeersBranches() {
	for _, p := range r.peers.All() {
		r.markBranches(p.Frontier)
	}
}

// Hints names, for each chain whose tips mislead a sender, a revision that is held here or none.
func (r *Replica) Hints() []format.Ref { return r.hints }

// DropHints forgets the hints, once no peer has more revisions.
func (r *Replica) DropHints() { r.hints = nil }

// MissingChunks lists the chunks that this device lacks and has room for, in the order to ask for them.
func (r *Replica) MissingChunks() []format.Hash { return r.missingThatFit() }

// MayLackActsOf reports whether whoever made a statement may have acts or checkpoints that are not stored here.
func (r *Replica) MayLackActsOf(s *format.SignedStatement) bool {
	return s.Roster != r.trust.Roster().Digest || !r.local.Graph.HoldsAll(s.Frontier()) && slices.ContainsFunc(s.Bases, func(h format.Digest) bool {
		return !slices.ContainsFunc(r.checkpoints.All(), func(k *checkpoint.Checkpoint) bool { return k.Hash.Short() == h })
	})
}
