// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package content

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/records"
)

// DoWithoutHoles notes any holes in some records, and salvages them.
func (rd *Replayer) DoWithoutHoles(state *records.State) {
	if rd.checkpoints.Holes().Digest != nil {
		state.DoWithout(slices.Collect(maps.Values(rd.checkpoints.Holes().Edits)))
		rd.Salvage(state)
	}
}

// Salvage lists as held what the unusable bases say of the holes. Nothing else may be left of those edits.
func (rd *Replayer) Salvage(state *records.State) {
	inHole := func(o records.Origin) bool {
		return rd.checkpoints.Holes().Edits[o.Rev] == records.RefOf(o) || rd.current.mayBeInSealHole(records.RefOf(o))
	}
	covered := rd.checkpoints.SetOf(rd.checkpoints.Active()...)
	for _, k := range rd.checkpoints.UnusableBases() {
		if theirs, _, err := rd.Replay([]*checkpoint.Checkpoint{k}, nil, rd.checkpoints.Applier()); err == nil {
			set, old := rd.checkpoints.SetOf(k), rd.checkpoints.SummaryOf(k)
			// What a checkpoint in use has merged and does not keep was replaced or purged, and a copy must not bring it back.
			merged := theirs.CopiesOf(func(original format.Ref) bool { return covered.Has(original) && !state.DoesWithout(original) })
			lacked := func(o records.Origin) bool { return inHole(o) && !merged[o] }
			state.Salvage(theirs, func(o records.Origin) bool { return set.Has(records.RefOf(o)) || old.Names(o) }, lacked)
		}
	}
}

// RegainOldValues adds those values to some records that start from the active checkpoints, and reports whether there were any.
func (rd *Replayer) RegainOldValues(state *records.State) (found bool) {
	applies, set := rd.checkpoints.Applier(), rd.checkpoints.SetOf(rd.checkpoints.Active()...)
	saw := func(o records.Origin) bool {
		return set.Has(records.RefOf(o)) || slices.ContainsFunc(rd.checkpoints.Active(), func(k *checkpoint.Checkpoint) bool { return rd.checkpoints.SummaryOf(k).Names(o) })
	}
	// An edit of version 1 is not in the graph, so nothing here says that it does not apply.
	stillApplies := func(o records.Origin) bool {
		return !rd.local.Graph.Holds(records.RefOf(o)) || applies(records.RefOf(o))
	}
	starts := [][]*checkpoint.Checkpoint{nil}
	for _, base := range rd.checkpoints.BasesWithHistory() {
		starts = append(starts, []*checkpoint.Checkpoint{base})
	}
	for _, start := range starts {
		if rd.lineage.StartsFromRot(start) {
			continue
		}
		if earlier, _, err := rd.Replay(start, rd.lineage.Outside(start), applies); err == nil {
			found = state.Regain(earlier, saw, stillApplies) || found
		}
	}
	return found
}
