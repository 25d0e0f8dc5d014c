package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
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
	return r.graph.Ends(slices.DeleteFunc(slices.Compact(tips), func(t format.Ref) bool { return !r.graph.Holds(t) }))
}

// cappedNow is capped for a checkpoint that this device writes now. It has whole all that its bases do not stand for.
func (r *Replica) cappedNow() []format.Ref {
	active, bases := r.cappedIn(r.active), r.cappedIn(r.bases())
	if holdsAll(r.graph.Under(bases), active) {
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
		return base != k && (!slices.Contains(r.usable, base) || !holdsAll(r.graph.Under(r.cappedIn([]*checkpoint{base})), capped))
	}
	return slices.ContainsFunc(r.basesWithHistory(), mayHaveMore) || r.storesEditUnder(capped)
}

func (r *Replica) storesEditUnder(tips []format.Ref) bool {
	set := r.graph.Under(tips)
	return slices.ContainsFunc(tips, func(t format.Ref) bool {
		for _, n := range r.graph.Chain(t.Author) {
			if n.Seq > t.Seq {
				break
			}
			if n.Kind.HasValues() && set.Has(n.Ref) {
				return true
			}
		}
		return false
	})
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
		return set.Has(refOf(o)) || slices.ContainsFunc(r.active, func(k *checkpoint) bool { return r.summaryOf(k).Names(o) })
	}
	// An edit of version 1 is not in the graph, so nothing here says that it does not apply.
	stillApplies := func(o records.Origin) bool { return !r.graph.Holds(refOf(o)) || applies(refOf(o)) }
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
