package compaction

import (
	"slices"

	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/status"
	"keystead.example/keystead/internal/vault/txn"
)

// glance is the one that has followed the unlock, if any has.
type glance struct {
	tried      bool
	state      *records.State
	pos, epoch uint64
}

// Glanced returns the records of the last Glance, or nil if anything has changed since.
func (aw *Background) Glanced() *records.State {
	if aw.glance.pos != aw.local.Pos || aw.glance.epoch != aw.work.epoch {
		return nil
	}
	return aw.glance.state
}

// Glance serves the first read after an unlock without merging the vault, since that read is often the only one. It
// calls read, in a turn, with the records that narrow gives. It reports false if the caller must use Shown.
func (aw *Background) Glance(turn txn.Turn, narrow records.Narrow, read func(*records.State)) (done bool) {
	var state *records.State
	pos, guarded := aw.readForGlance(turn, true, func(bases []records.Base, batches []records.Batch) { state = narrow(bases, batches) })
	if state == nil || state.Newer() {
		return false
	}
	guarded(func() {
		// Only the merged records lead to a checkpoint for a purge whose author has written none.
		if done = aw.local.Pos == pos && aw.current.State() == nil && !aw.usesUnchecked() && !slices.ContainsFunc(state.Purges(), aw.summaries.isOrphan); done {
			aw.current.ShowOnce(state, read)
			aw.glance = glance{true, state, pos, aw.work.epoch}
		}
	})
	return done
}

// ReadAhead reads and checks all that a Glance or a merge would, and merges nothing. It reports false if only Shown can do that.
// It is for a device that only reads, which has nobody to leave work to, and may glance all the same.
func (aw *Background) ReadAhead(turn txn.Turn) (done bool) {
	turn(func() { aw.onlyReads = true })
	aw.readForGlance(turn, false, func([]records.Base, []records.Batch) { done = true })
	return done
}

// readForGlance calls use with the vault's contents, unless they need more than reading. It returns the log's position then, and turns that run only while nothing has overtaken it.
func (aw *Background) readForGlance(turn txn.Turn, usesUpTheTry bool, use func([]records.Base, []records.Batch)) (pos uint64, guarded txn.Turn) {
	var active []*checkpoint.Checkpoint
	var nodes []*history.Node
	turn(func() {
		if aw.replica.Review(); aw.mergeIsPlain() && (aw.worksAside() || aw.onlyReads && aw.needsNoRepair()) && !aw.glance.tried && !aw.usesUnchecked() && aw.status.Unread() == (status.Unread{}) {
			aw.glance.tried, active, nodes, pos, guarded = usesUpTheTry, aw.checkpoints.Active(), aw.lineage.Outside(aw.checkpoints.Active()), aw.local.Pos, aw.untilOvertaken(turn)
		}
	})
	if guarded != nil {
		if from, err := aw.reader.ReadAside(guarded, aw.checkpoints.Applier).Inputs(active, nodes); err == nil && from.Unreadable == 0 {
			use(from.Bases, from.Batches)
		}
	}
	return pos, guarded
}

// ForgetGlance drops the records of the last Glance.
func (aw *Background) ForgetGlance() { aw.glance.state = nil }
