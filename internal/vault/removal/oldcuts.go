package removal

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/trust"
)

// Cuts and keeps name revisions of both versions among their tips. This file does for those of
// version 1 what the graph does for the rest.

// oldTips is tips for version 1.
func (v vouching) oldTips() (tips []format.Ref) {
	if !v.seals.AdmittedOld(v.target.ID) {
		return nil
	}
	if v.lineage.StartsFromRot(v.checkpoints.Active()) {
		v.tx.Fail(local.ErrRotted) // A cut is for good, so it must not be made from part of the lineage.
	}
	t, id := v.lineage.Trace(), v.target.ID
	take := func(refs []format.Ref, all bool) {
		for _, ref := range history.Of(refs, id) {
			if all || v.shown(ref) {
				tips = append(tips, ref)
			}
		}
	}
	for _, n := range trust.SealsAmong(v.local.Graph.Log()) {
		take(t.Brought[n.Hash], false)
	}
	for _, k := range v.checkpoints.Bases() {
		if s := t.Summaries[k.Hash]; s != nil {
			take(s.Applied(id), v.carriesOver(k) || k.IsAgreed())
		}
	}
	return t.WithinReach(v.lineage.OldEnds(slices.DeleteFunc(tips, t.Cover(v.bound.Tips).Has)))
}
