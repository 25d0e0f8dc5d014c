package replica

import (
	"slices"

	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/records"
)

// Earlier releases kept ten old values of a field in a snapshot, and a snapshot that is written over holes has none of
// theirs. A device that still has such values, in edits or in an older snapshot, adds them to its records and writes a
// checkpoint with them. Only an unlocked device can tell whether it has any, so one that may erases nothing until then.

// regainOldValues adds those values to some records that start from the active checkpoints, and reports whether there were any.
func (r *Replica) regainOldValues(state *records.State) (found bool) {
	applies, set := r.checkpoints.Applier(), r.checkpoints.SetOf(r.checkpoints.Active()...)
	saw := func(o records.Origin) bool {
		return set.Has(records.RefOf(o)) || slices.ContainsFunc(r.checkpoints.Active(), func(k *checkpoint.Checkpoint) bool { return r.checkpoints.SummaryOf(k).Names(o) })
	}
	// An edit of version 1 is not in the graph, so nothing here says that it does not apply.
	stillApplies := func(o records.Origin) bool {
		return !r.local.Graph.Holds(records.RefOf(o)) || applies(records.RefOf(o))
	}
	starts := [][]*checkpoint.Checkpoint{nil}
	for _, base := range r.checkpoints.BasesWithHistory() {
		starts = append(starts, []*checkpoint.Checkpoint{base})
	}
	for _, start := range starts {
		if r.lineage.StartsFromRot(start) {
			continue
		}
		if earlier, _, err := r.replay(start, r.lineage.Outside(start), applies); err == nil {
			found = state.Regain(earlier, saw, stillApplies) || found
		}
	}
	return found
}

// searchOldValues works out whether this device owes the vault a checkpoint with such values. If not, it may erase.
func (r *Replica) searchOldValues() {
	if r.owesOldValues = false; !r.checkpoints.MayRegain() || !r.canCopy() || len(r.checkpoints.Provisional()) > 0 || r.lineage.StartsFromRot(r.checkpoints.Active()) {
		return
	}
	state, unreadable, err := r.replay(r.checkpoints.Active(), r.lineage.Outside(r.checkpoints.Active()), r.checkpoints.Applier())
	if err != nil {
		return
	}
	if r.owesOldValues = r.regainOldValues(state); r.owesOldValues || unreadable > 0 {
		return
	}
	for _, k := range r.checkpoints.Active() {
		k.HasOldValues = true
		r.checkpoints.Save(k)
	}
}
