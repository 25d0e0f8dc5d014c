package replica

import (
	"slices"

	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// Glance serves the first read after an unlock without merging the vault, since that read is often the only one. It
// calls read, in a turn, with records that are right for one path. It reports false if the caller must use Shown.
func (r *Replica) Glance(turn txn.Turn, path string, read func(*records.State)) (done bool) {
	var active []*checkpoint.Checkpoint
	var nodes []*history.Node
	var pos uint64
	var guarded txn.Turn
	turn(func() {
		if r.review(); r.mergesAside() && !r.glanced && !r.usesUnchecked() && r.Unread() == (Unread{}) {
			r.glanced, active, nodes, pos, guarded = true, r.checkpoints.Active(), r.outside(r.checkpoints.Active()), r.state.Pos, r.untilOvertaken(turn)
		}
	})
	if guarded == nil {
		return false
	}
	from, err := r.readAside(guarded, r.checkpoints.Applier).inputs(active, nodes)
	if err != nil || from.unreadable > 0 {
		return false
	}
	state := records.LoadPath(from.bases, from.batches, path)
	if state == nil || state.Newer() {
		return false
	}
	guarded(func() {
		// Only the merged records lead to a checkpoint for a purge whose author has written none.
		if done = r.state.Pos == pos && r.records == nil && !r.usesUnchecked() && !slices.ContainsFunc(state.Purges(), r.isOrphan); done {
			shown := r.shown
			r.shown.state = state
			read(state)
			r.shown = shown
		}
	})
	return done
}
