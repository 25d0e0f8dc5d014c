// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
)

// A device that is locked, or that crosses a gap, never reads the purges under a checkpoint. So the checkpoint tells
// whose they were. If it is invalidated, those that apply are repeated on its word, as its values are copied.

// toldPurgeBytes bounds what a header tells, at about 30 records. It is sent whole with each purge.
const toldPurgeBytes = 4 << 10

// toldPurges is empty if the checkpoint tells nothing that can be read.
func (k *checkpoint) toldPurges() (told []pastPurge) {
	if len(k.Op.Purges) > 2*toldPurgeBytes || format.Decode(k.Op.Purges, &told) != nil {
		return nil
	}
	return told
}

// unmergedPurges returns the told purges of the edits that this device has not merged itself.
func (r *Replica) unmergedPurges(k *checkpoint) []pastPurge {
	unmerged := r.local.Graph.Under(k.trusted())
	return slices.DeleteFunc(k.toldPurges(), func(p pastPurge) bool { return !unmerged.Has(p.Ref) })
}

// purgesToTell encodes the latest purges of some records that start from the active checkpoints.
func (r *Replica) purgesToTell(state records.Forgotten) []byte {
	var all []pastPurge
	for _, k := range r.active {
		if !k.exempt() {
			all = append(all, r.unmergedPurges(k)...)
		}
	}
	var told []pastPurge
	room, seen := toldPurgeBytes, map[string]bool{}
	for _, p := range slices.Backward(append(all, r.madeFrom(r.active, state).Purges...)) {
		if size := len(format.Encode(&p)); size <= room && !seen[string(p.Change)] {
			told, room, seen[string(p.Change)] = append(told, p), room-size, true
		}
	}
	if slices.Reverse(told); told == nil {
		return nil
	}
	return format.Encode(told)
}

// repeatToldPurges writes again those purges of the invalidated checkpoints that apply, and that the records lack.
func (r *Replica) repeatToldPurges() {
	if r.unusableBases() == nil || !r.canCopy() || len(r.provisional) > 0 {
		return
	}
	for _, k := range r.latest(r.invalidatedBases()) {
		state, err := r.Records()
		if err != nil {
			return
		}
		h := rejoining{Replica: r, brought: map[format.DeviceID]*format.Brought{}}
		var copies []copied
		for _, f := range r.toldPurgesLacked(k, state) {
			if draft, held := state.Copy(f.Body, records.Copying{Links: true}); len(draft.Bodies) > 0 {
				h.count(&carriedEdit{Ref: records.RefOf(f.Origin)}, held)
				copies = append(copies, copied{draft, &format.Op{Original: new(records.RefOf(f.Origin)), Follows: f.follows}})
			}
		}
		h.saveAndAnnounce(copies)
	}
}

// toldPurgesLacked returns them, each with all the checkpoints whose word it may rest on.
func (r *Replica) toldPurgesLacked(k *checkpoint, state *records.State) (all []find) {
	applies := r.applier()
	for _, p := range r.unmergedPurges(k) {
		if state.DoesWithout(p.Ref) && r.local.Graph.Get(p.Ref.Hash) == nil && r.appliedBy(k).Has(p.Ref) && applies(p.Ref) {
			all = append(all, p.again(state)...)
		}
	}
	if all == nil {
		return nil
	}
	theirs, _, err := r.replay([]*checkpoint{k}, nil, applies)
	vouchers := r.vouchersOf(&checkpoint{Act: k.Act})
	if err != nil || !history.AllApply(vouchers, applies) {
		return nil
	}
	// No device checks what a header tells, so it may only explain what the snapshot lacks.
	all = slices.DeleteFunc(all, func(f find) bool { return !theirs.ShowsPurge(f.Body) })
	for i := range all {
		all[i].follows = append(all[i].follows, vouchers...)
	}
	return all
}
