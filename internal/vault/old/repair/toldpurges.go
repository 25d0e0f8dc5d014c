// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package repair

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/recovery"
)

// A device that is locked, or that crosses a gap, never reads the purges under a checkpoint. So the checkpoint tells
// whose they were. If it is invalidated, those that apply are repeated on its word, as its values are copied.

// RepeatToldPurges writes again those purges of the invalidated checkpoints that apply, and that the records lack.
func (rp *Repairer) RepeatToldPurges() {
	if rp.checkpoints.UnusableBases() == nil || !rp.canCopy() || len(rp.checkpoints.Provisional()) > 0 {
		return
	}
	for _, k := range rp.checkpoints.Latest(rp.checkpoints.InvalidatedBases()) {
		state, err := rp.replica.Records()
		if err != nil {
			return
		}
		h := rp.rejoiner.BeginCopies()
		var copies []recovery.Copied
		for _, f := range rp.toldPurgesLacked(k, state) {
			if draft, held := edit.Copy(state, f.Body, edit.HowToCopy{Links: true}); len(draft.Bodies) > 0 {
				h.Count(&carried.Entry{Ref: records.RefOf(f.Origin)}, held)
				copies = append(copies, recovery.Copied{Draft: draft, Op: &format.Op{Original: new(records.RefOf(f.Origin)), Follows: f.Follows}})
			}
		}
		h.SaveAndAnnounce(copies)
	}
}

// toldPurgesLacked returns them, each with all the checkpoints whose word it may rest on.
func (rp *Repairer) toldPurgesLacked(k *checkpoint.Checkpoint, state *records.State) (all []checkpoint.Find) {
	applies := rp.checkpoints.Applier()
	for _, p := range rp.checkpoints.UnmergedPurges(k) {
		if state.DoesWithout(p.Ref) && rp.local.Graph.Get(p.Ref.Hash) == nil && rp.checkpoints.AppliedBy(k).Has(p.Ref) && applies(p.Ref) {
			all = append(all, p.Again(state)...)
		}
	}
	if all == nil {
		return nil
	}
	theirs, _, err := rp.reader.Replay([]*checkpoint.Checkpoint{k}, nil, applies)
	vouchers := rp.checkpoints.VouchersOf(&checkpoint.Checkpoint{Act: k.Act})
	if err != nil || !history.AllApply(vouchers, applies) {
		return nil
	}
	// No device checks what a header tells, so it may only explain what the snapshot lacks.
	all = slices.DeleteFunc(all, func(f checkpoint.Find) bool { return !edit.ShowsPurge(theirs, f.Body) })
	for i := range all {
		all[i].Follows = append(all[i].Follows, vouchers...)
	}
	return all
}
