package compaction

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// BeginCheckpoint is WriteCheckpoint, but may set the work aside.
func (aw *Background) BeginCheckpoint() {
	if !aw.local.Locked && aw.worksAside() {
		aw.work.checkpoint = true
	} else {
		aw.WriteCheckpoint()
	}
}

// writeCheckpointAside seals and stores a snapshot ahead. Only the pieces that change meanwhile are left for the last turn.
func (aw *Background) writeCheckpointAside(turn txn.Turn) {
	var state *records.State
	turn(func() {
		if _, may := aw.summaries.mayWriteCheckpoint(); may && aw.current.Merged() && aw.current.Unreadable() == 0 && !aw.current.State().Newer() {
			state = aw.current.State()
		}
	})
	var d *Draft
	if state != nil {
		aw.horizon.FindPurgesAside(turn)
		d = aw.summaries.beginDraft(turn, state)
	}
	const rounds = 3 // Each has less to do, unless edits come faster than they are sealed.
	for range rounds {
		if d == nil || !aw.stageDraft(turn, d) {
			break
		}
	}
	turn(func() {
		if aw.work.checkpoints == nil { // Otherwise that comes first, and may make this one needless.
			aw.work.checkpoint = false
			aw.summaries.WriteCheckpoint(d)
		}
	})
}

// stageDraft brings a draft up to date, and stores its new chunks unless the last turn can. It reports whether it did.
func (aw *Background) stageDraft(turn txn.Turn, d *Draft) bool {
	for done := false; !done; {
		if !turn(func() { done = d.Packing.Step() }) {
			return false
		}
	}
	made := d.Sealer.Seal(d.Packing.Encode().Pieces).Made
	ids := slices.SortedFunc(maps.Keys(made), format.Hash.Compare)
	turn(func() { ids = slices.DeleteFunc(ids, aw.chunks.Has) })
	portions := txn.Portions(ids, func(id format.Hash) int { return len(made[id]) })
	if len(portions) < 2 {
		return false
	}
	for _, some := range portions {
		turn(func() {
			for _, id := range some {
				aw.chunks.Stage(id)
				aw.checkpoints.StoreChunk(id, made[id])
			}
			aw.work.staged = append(aw.work.staged, some...)
		})
	}
	return true
}

// WriteCheckpoint signs a snapshot of the records at the present frontier, if one is due and can be made.
func (aw *Background) WriteCheckpoint() {
	aw.Hurry()
	aw.summaries.WriteCheckpoint(nil)
}
