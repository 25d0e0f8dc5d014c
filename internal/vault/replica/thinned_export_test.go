package replica

import (
	"keystead.example/keystead/internal/vault/compaction/summary"
	"keystead.example/keystead/internal/vault/content/replay"
)

// HideOldValues signs a checkpoint that has only the latest old values, and says that it has all.
func (r *Replica) HideOldValues() {
	state, err := r.Records()
	r.tx.Fail(err)
	state.KeepFormerDepth()
	h, chunks := r.summaries.DraftCheckpoint(&summary.Scope{Frontier: r.local.Graph.Frontier(), Result: replay.Result{State: state}})
	for id, data := range chunks {
		r.checkpoints.StoreChunk(id, data)
	}
	h.Op.KeepsAll, r.state.Purge = true, 0
	_, err = r.sign(h)
	r.tx.Fail(err)
}
