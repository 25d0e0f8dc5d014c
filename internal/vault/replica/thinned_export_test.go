package replica

import (
	"keystead.example/keystead/internal/vault/compaction"
	"keystead.example/keystead/internal/vault/content"
)

// HideOldValues signs a checkpoint that has only the latest old values, and says that it has all.
func (r *Replica) HideOldValues() {
	state, err := r.Records()
	r.tx.Fail(err)
	state.KeepFormerDepth()
	h, chunks := r.summaries.DraftCheckpoint(&compaction.Scope{Frontier: r.local.Graph.Frontier(), Replayed: content.Replayed{State: state}})
	for id, data := range chunks {
		r.checkpoints.StoreChunk(id, data)
	}
	h.Op.KeepsAll, r.state.Purge = true, 0
	_, err = r.sign(h)
	r.tx.Fail(err)
}
