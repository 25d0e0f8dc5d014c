// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/copying"
)

// A device that is locked, or that crosses a gap, never reads the purges under a checkpoint. So the checkpoint tells
// whose they were. If it is invalidated, those that apply are repeated on its word, as its values are copied.

// repeatToldPurges writes again those purges of the invalidated checkpoints that apply, and that the records lack.
func (r *Replica) repeatToldPurges() {
	if r.checkpoints.UnusableBases() == nil || !r.canCopy() || len(r.checkpoints.Provisional()) > 0 {
		return
	}
	for _, k := range r.checkpoints.Latest(r.checkpoints.InvalidatedBases()) {
		state, err := r.Records()
		if err != nil {
			return
		}
		h := rejoining{Replica: r, brought: map[format.DeviceID]*format.Brought{}}
		var copies []copied
		for _, f := range r.toldPurgesLacked(k, state) {
			if draft, held := copying.Copy(state, f.Body, copying.How{Links: true}); len(draft.Bodies) > 0 {
				h.count(&carriedEdit{Ref: records.RefOf(f.Origin)}, held)
				copies = append(copies, copied{draft, &format.Op{Original: new(records.RefOf(f.Origin)), Follows: f.Follows}})
			}
		}
		h.saveAndAnnounce(copies)
	}
}

// toldPurgesLacked returns them, each with all the checkpoints whose word it may rest on.
func (r *Replica) toldPurgesLacked(k *checkpoint.Checkpoint, state *records.State) (all []checkpoint.Find) {
	applies := r.checkpoints.Applier()
	for _, p := range r.checkpoints.UnmergedPurges(k) {
		if state.DoesWithout(p.Ref) && r.local.Graph.Get(p.Ref.Hash) == nil && r.checkpoints.AppliedBy(k).Has(p.Ref) && applies(p.Ref) {
			all = append(all, p.Again(state)...)
		}
	}
	if all == nil {
		return nil
	}
	theirs, _, err := r.replay([]*checkpoint.Checkpoint{k}, nil, applies)
	vouchers := r.checkpoints.VouchersOf(&checkpoint.Checkpoint{Act: k.Act})
	if err != nil || !history.AllApply(vouchers, applies) {
		return nil
	}
	// No device checks what a header tells, so it may only explain what the snapshot lacks.
	all = slices.DeleteFunc(all, func(f checkpoint.Find) bool { return !copying.ShowsPurge(theirs, f.Body) })
	for i := range all {
		all[i].Follows = append(all[i].Follows, vouchers...)
	}
	return all
}
