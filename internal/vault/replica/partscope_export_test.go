package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/compaction"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/trust"
)

// WriteCheckpointOverParts signs a checkpoint of all that is held, hidden parts too, as release 0.4.0 does.
func (r *Replica) WriteCheckpointOverParts() error {
	return r.writeAltered(func(op *format.Op) { op.Unfinished, op.Purges, op.NamesAll = nil, nil, false })
}

// WriteCheckpointNamingParts is WriteCheckpointOverParts as a device signs it that cannot leave them out.
func (r *Replica) WriteCheckpointNamingParts() error { return r.writeAltered(func(*format.Op) {}) }

// WriteCheckpointBlaming signs a checkpoint that puts all its purges down to one edit.
func (r *Replica) WriteCheckpointBlaming(edit format.Ref) error {
	return r.writeAltered(func(op *format.Op) {
		told := (&checkpoint.Checkpoint{Act: &trust.Act{Revision: &format.Revision{Header: format.Header{Op: op}}}}).ToldPurges()
		for i := range told {
			told[i].Ref = edit
		}
		op.Purges = format.Encode(told)
	})
}

func (r *Replica) writeAltered(alter func(*format.Op)) error {
	state, err := r.Records()
	if err != nil {
		return err
	}
	h, chunks := r.summaries.DraftCheckpoint(&compaction.Scope{Frontier: r.local.Graph.Frontier(), Replayed: content.Replayed{State: state}})
	for id, data := range chunks {
		r.checkpoints.StoreChunk(id, data)
	}
	alter(h.Op)
	r.state.Purge = 0
	_, err = r.write(r.asSelf(), h, nil)
	return err
}
