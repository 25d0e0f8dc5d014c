package replica

import (
	"slices"

	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// glance is the one that has followed the unlock, if any has.
type glance struct {
	tried      bool
	state      *records.State
	pos, epoch uint64
}

// Glanced returns the records of the last Glance, or nil if anything has changed since.
func (r *Replica) Glanced() *records.State {
	if r.glance.pos != r.state.Pos || r.glance.epoch != r.aside.epoch {
		return nil
	}
	return r.glance.state
}

// Glance serves the first read after an unlock without merging the vault, since that read is often the only one. It
// calls read, in a turn, with records that are right for one path. It reports false if the caller must use Shown.
func (r *Replica) Glance(turn txn.Turn, path string, read func(*records.State)) (done bool) {
	var active []*checkpoint.Checkpoint
	var nodes []*history.Node
	var pos uint64
	var guarded txn.Turn
	turn(func() {
		if r.review(); r.mergesAside() && !r.glance.tried && !r.usesUnchecked() && r.Unread() == (Unread{}) {
			r.glance.tried, active, nodes, pos, guarded = true, r.checkpoints.Active(), r.lineage.Outside(r.checkpoints.Active()), r.state.Pos, r.untilOvertaken(turn)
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
			r.glance = glance{true, state, pos, r.aside.epoch}
		}
	})
	return done
}
