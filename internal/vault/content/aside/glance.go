package aside

import (
	"slices"

	"keystead.example/keystead/internal/vault/compaction/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/reports/status"
	"keystead.example/keystead/internal/vault/txn"
)

// glance is the one that has followed the unlock, if any has.
type glance struct {
	tried      bool
	state      *records.State
	pos, epoch uint64
}

// Glanced returns the records of the last Glance, or nil if anything has changed since.
func (aw *Work) Glanced() *records.State {
	if aw.glance.pos != aw.local.Pos || aw.glance.epoch != aw.work.epoch {
		return nil
	}
	return aw.glance.state
}

// Glance serves the first read after an unlock without merging the vault, since that read is often the only one. It
// calls read, in a turn, with records that are right for one path. It reports false if the caller must use Shown.
func (aw *Work) Glance(turn txn.Turn, path string, read func(*records.State)) (done bool) {
	var active []*checkpoint.Checkpoint
	var nodes []*history.Node
	var pos uint64
	var guarded txn.Turn
	turn(func() {
		if aw.replica.Review(); aw.mergesAside() && !aw.glance.tried && !aw.usesUnchecked() && aw.status.Unread() == (status.Unread{}) {
			aw.glance.tried, active, nodes, pos, guarded = true, aw.checkpoints.Active(), aw.lineage.Outside(aw.checkpoints.Active()), aw.local.Pos, aw.untilOvertaken(turn)
		}
	})
	if guarded == nil {
		return false
	}
	from, err := aw.reader.ReadAside(guarded, aw.checkpoints.Applier).Inputs(active, nodes)
	if err != nil || from.Unreadable > 0 {
		return false
	}
	state := records.LoadPath(from.Bases, from.Batches, path)
	if state == nil || state.Newer() {
		return false
	}
	guarded(func() {
		// Only the merged records lead to a checkpoint for a purge whose author has written none.
		if done = aw.local.Pos == pos && aw.current.State() == nil && !aw.usesUnchecked() && !slices.ContainsFunc(state.Purges(), aw.summaries.IsOrphan); done {
			aw.current.ShowOnce(state, read)
			aw.glance = glance{true, state, pos, aw.work.epoch}
		}
	})
	return done
}

// ForgetGlance drops the records of the last Glance.
func (aw *Work) ForgetGlance() { aw.glance.state = nil }
