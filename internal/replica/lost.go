package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/records"
)

// An attachment is lost if its edit left a device and its chunks did not, before that device was restored or
// removed. The owner can only remove it. A checkpoint then leaves it out, so that no device goes on waiting.

// missingAreLost reports whether chunks are missing that neither their author nor any peer has, as far as is known.
func (r *Replica) missingAreLost() bool {
	if len(r.missing) == 0 || r.IsRestored() || !r.informed() || slices.ContainsFunc(r.incomplete, r.awaited) {
		return false
	}
	return !slices.ContainsFunc(r.peers, r.HasChunksFor)
}

// keepsLostAttachment reports whether a checkpoint would end the wait for a lost attachment.
func (r *Replica) keepsLostAttachment() bool {
	return r.missingAreLost() && r.merged() && r.records.RemembersLost(r.missesChunk)
}

// piecesOf returns the snapshot for a new checkpoint, and its attachments.
func (r *Replica) piecesOf(state *records.State) ([][]byte, []format.Hash) {
	if r.missingAreLost() {
		return state.PiecesWithout(r.missesChunk)
	}
	return state.Pieces()
}

// forgottenChunks returns the missing chunks that only history under the active checkpoints names.
// They are still asked for until that is erased, but no record needs them.
func (r *Replica) forgottenChunks() map[format.Hash]bool {
	forgotten := map[format.Hash]bool{}
	if len(r.missing) == 0 || len(r.active) == 0 {
		return forgotten
	}
	var needed []format.Hash
	sort := func(chunks []format.Hash, summarized bool) {
		for _, h := range chunks {
			if !summarized {
				needed = append(needed, h)
			} else if r.missesChunk(h) {
				forgotten[h] = true
			}
		}
	}
	set := r.setOf(r.active...)
	for _, n := range r.incomplete {
		sort(n.Chunks, n.Kind == format.Edit && set.Has(n.Ref))
	}
	for _, k := range r.checkpoints {
		sort(k.attachments(), r.supersededBy(r.active, k))
	}
	for _, h := range needed {
		delete(forgotten, h)
	}
	return forgotten
}
