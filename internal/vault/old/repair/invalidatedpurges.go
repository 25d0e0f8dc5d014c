// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package repair

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/recovery"
)

// A purge may be among the edits that are given up with an unusable checkpoint. Its record then comes back from a device
// that had not heard of it, and the purge shows only in that the snapshot has seen the record and lacks it. A late edit or
// a false snapshot would look the same. So it is held, and as a delete, which destroys nothing if the owner accepts it.

// HoldInvalidatedPurges writes such deletes, once no peer can be expected to send the edits themselves.
func (rp *Repairer) HoldInvalidatedPurges() {
	bases := rp.checkpoints.Latest(slices.DeleteFunc(rp.checkpoints.UnusableBases(), func(k *checkpoint.Checkpoint) bool {
		return k.Verdict == checkpoint.Refuted || !rp.chunks.CanRead(k.SnapshotChunks()) || !rp.access.HasKeys(k.ContentKeys())
	}))
	if len(bases) == 0 || !rp.canCopy() || len(rp.checkpoints.Provisional()) > 0 || rp.checkpoints.Holes().Digest != nil && !rp.HolesAreForGood() {
		return
	}
	for _, k := range bases {
		state, err := rp.replica.Records()
		if err != nil {
			return
		}
		if !rp.mayHideAPurge(k, state) {
			continue
		}
		theirs, _, err := rp.reader.Replay([]*checkpoint.Checkpoint{k}, nil, rp.checkpoints.Applier())
		if err != nil {
			continue
		}
		h := rp.rejoiner.BeginCopies()
		set, summary := rp.checkpoints.SetOf(k), rp.checkpoints.SummaryOf(k)
		h.SaveAndAnnounce(rp.deletesFor(h, state, k, theirs, func(o records.Origin) bool {
			return rp.local.IsOld(o) && summary.MayCover(o) || set.Has(records.RefOf(o)) && !theirs.DoesWithout(records.RefOf(o))
		}))
	}
}

// mayHideAPurge reports whether some records lack an edit that applies, and whose purges this device cannot repeat.
func (rp *Repairer) mayHideAPurge(k *checkpoint.Checkpoint, state *records.State) bool {
	applies, unmerged := rp.checkpoints.Applier(), rp.local.Graph.Under(k.Trusted())
	if k.Provenance.IsFull() {
		unmerged = rp.checkpoints.SetOf(k)
	}
	return slices.ContainsFunc(state.Lacks(), func(ref format.Ref) bool {
		return rp.local.Graph.Get(ref.Hash) == nil && applies(ref) && unmerged.Has(ref)
	})
}

// deletesFor drafts a held delete of each record that an unusable snapshot has seen, by its own account, and lacks.
// It is listed under the device whose late purge that tells of, or else as of an unknown one, with the snapshot's author.
func (rp *Repairer) deletesFor(h *recovery.HandOver, state *records.State, k *checkpoint.Checkpoint, theirs *records.State, seen func(records.Origin) bool) []recovery.Copied {
	folder := &edit.EarlierFolder{State: theirs, Saw: func(records.Origin) bool { return false }, Doubts: seen}
	copies, err := h.RepeatPurges(state, folder, k.Author)
	rp.tx.Fail(err)
	applies, suspects := rp.checkpoints.Applier(), map[uint64]format.DeviceID{}
	for _, p := range k.ToldPurges() {
		// Only a device whose edit is late can be blamed, or a thief could put his purge down to the owner.
		if rp.local.Graph.Holds(p.Ref) && !applies(p.Ref) {
			suspects[records.RecordOf(edit.PurgeAgain(state, p.Change))] = p.Ref.Author
		}
	}
	for i, c := range copies {
		original := records.UntoldBy(k.Author)
		for _, body := range c.Draft.Bodies {
			if whose, told := suspects[records.RecordOf(body.Data)]; told {
				original = records.SomeEditOf(whose)
			}
		}
		copies[i].Op = &format.Op{Original: &original}
	}
	return copies
}
