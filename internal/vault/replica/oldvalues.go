package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
)

// Earlier releases kept ten old values of a field in a snapshot, and a snapshot that is written over holes has none of
// theirs. A device that still has such values, in edits or in an older snapshot, adds them to its records and writes a
// checkpoint with them. Only an unlocked device can tell whether it has any, so one that may erases nothing until then.

// capped returns the tips of the edits whose old values a checkpoint may have left out.
func (k *checkpoint) capped() []format.Ref {
	if k.Op.KeepsAll {
		return k.Op.Capped
	}
	return k.Parents
}

func (r *Replica) cappedIn(some []*checkpoint) (tips []format.Ref) {
	for _, k := range some {
		tips = append(tips, k.capped()...)
	}
	slices.SortFunc(tips, format.Ref.Compare)
	return r.local.Graph.Ends(slices.DeleteFunc(slices.Compact(tips), func(t format.Ref) bool { return !r.local.Graph.Holds(t) }))
}

// cappedNow is capped for a checkpoint that this device writes now. It has whole all that its bases do not stand for.
func (r *Replica) cappedNow() []format.Ref {
	active, bases := r.cappedIn(r.active), r.cappedIn(r.bases())
	if history.HasAll(r.local.Graph.Under(bases), active) {
		return active
	}
	return bases
}

// mayLackOldValues reports whether this device may store an old value that a checkpoint has left out.
func (r *Replica) mayLackOldValues(k *checkpoint) bool {
	if k.HasOldValues {
		return false
	}
	capped := r.cappedIn([]*checkpoint{k})
	mayHaveMore := func(base *checkpoint) bool {
		return base != k && (!slices.Contains(r.usable, base) || !history.HasAll(r.local.Graph.Under(r.cappedIn([]*checkpoint{base})), capped))
	}
	return slices.ContainsFunc(r.basesWithHistory(), mayHaveMore) || r.local.Graph.StoresEditUnder(capped)
}

// basesWithHistory returns the bases whose old values can be believed: those in use, and invalidated ones that matched this
// device's own merge.
func (r *Replica) basesWithHistory() []*checkpoint {
	return r.checkpointsThat(func(k *checkpoint) bool {
		matched := k.Verdict != refuted && k.Provenance.Merged && !k.Provenance.OtherHistory
		return k.Base && (slices.Contains(r.usable, k) || matched && r.chunks.HasAll(k.snapshotChunks()))
	})
}

// mayRegain reports whether the records may lack such a value. While there are holes, their edits may still come.
func (r *Replica) mayRegain() bool {
	return r.holes.digest == nil && slices.ContainsFunc(r.active, r.mayLackOldValues)
}

// regainOldValues adds those values to some records that start from the active checkpoints, and reports whether there were any.
func (r *Replica) regainOldValues(state *records.State) (found bool) {
	applies, set := r.applier(), r.setOf(r.active...)
	saw := func(o records.Origin) bool {
		return set.Has(records.RefOf(o)) || slices.ContainsFunc(r.active, func(k *checkpoint) bool { return r.summaryOf(k).Names(o) })
	}
	// An edit of version 1 is not in the graph, so nothing here says that it does not apply.
	stillApplies := func(o records.Origin) bool {
		return !r.local.Graph.Holds(records.RefOf(o)) || applies(records.RefOf(o))
	}
	starts := [][]*checkpoint{nil}
	for _, base := range r.basesWithHistory() {
		starts = append(starts, []*checkpoint{base})
	}
	for _, start := range starts {
		if r.startsFromRot(start) {
			continue
		}
		if earlier, _, err := r.replay(start, r.outside(start), applies); err == nil {
			found = state.Regain(earlier, saw, stillApplies) || found
		}
	}
	return found
}

// searchOldValues works out whether this device owes the vault a checkpoint with such values. If not, it may erase.
func (r *Replica) searchOldValues() {
	if r.owesOldValues = false; !r.mayRegain() || !r.canCopy() || len(r.provisional) > 0 || r.startsFromRot(r.active) {
		return
	}
	state, unreadable, err := r.replay(r.active, r.outside(r.active), r.applier())
	if err != nil {
		return
	}
	if r.owesOldValues = r.regainOldValues(state); r.owesOldValues || unreadable > 0 {
		return
	}
	for _, k := range r.active {
		k.HasOldValues = true
		r.saveCheckpoint(k)
	}
}
