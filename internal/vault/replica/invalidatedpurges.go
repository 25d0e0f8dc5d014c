// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package replica

import (
	"cmp"
	"math"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/copying"
)

// A purge may be among the edits that are given up with an unusable checkpoint. Its record then comes back from a device
// that had not heard of it, and the purge shows only in that the snapshot has seen the record and lacks it. A late edit or
// a false snapshot would look the same. So it is held, and as a delete, which destroys nothing if the owner accepts it.

// holdInvalidatedPurges writes such deletes, once no peer can be expected to send the edits themselves.
func (r *Replica) holdInvalidatedPurges() {
	bases := r.checkpoints.Latest(slices.DeleteFunc(r.checkpoints.UnusableBases(), func(k *checkpoint.Checkpoint) bool {
		return k.Verdict == checkpoint.Refuted || !r.chunks.CanRead(k.SnapshotChunks()) || !r.hasKeys(k.ContentKeys())
	}))
	if len(bases) == 0 || !r.canCopy() || len(r.checkpoints.Provisional()) > 0 || r.checkpoints.Holes().Digest != nil && !r.holesAreForGood() {
		return
	}
	for _, k := range bases {
		state, err := r.Records()
		if err != nil {
			return
		}
		if !r.mayHideAPurge(k, state) {
			continue
		}
		theirs, _, err := r.replay([]*checkpoint.Checkpoint{k}, nil, r.checkpoints.Applier())
		if err != nil {
			continue
		}
		h := rejoining{Replica: r, brought: map[format.DeviceID]*format.Brought{}}
		set, summary := r.checkpoints.SetOf(k), r.checkpoints.SummaryOf(k)
		h.saveAndAnnounce(h.deletesFor(state, k, theirs, func(o records.Origin) bool {
			return r.local.IsOld(o) && summary.MayCover(o) || set.Has(records.RefOf(o)) && !theirs.DoesWithout(records.RefOf(o))
		}))
	}
}

// mayHideAPurge reports whether some records lack an edit that applies, and whose purges this device cannot repeat.
func (r *Replica) mayHideAPurge(k *checkpoint.Checkpoint, state *records.State) bool {
	applies, unmerged := r.checkpoints.Applier(), r.local.Graph.Under(k.Trusted())
	if k.Provenance.IsFull() {
		unmerged = r.checkpoints.SetOf(k)
	}
	return slices.ContainsFunc(state.Lacks(), func(ref format.Ref) bool {
		return r.local.Graph.Get(ref.Hash) == nil && applies(ref) && unmerged.Has(ref)
	})
}

// deletesFor drafts a held delete of each record that an unusable snapshot has seen, by its own account, and lacks.
// It is listed under the snapshot's author, or the device whose late purge that tells of, since it may be a thief's.
func (h *rejoining) deletesFor(state *records.State, k *checkpoint.Checkpoint, theirs *records.State, seen func(records.Origin) bool) []copied {
	folder := &copying.Folder{State: theirs, Saw: func(records.Origin) bool { return false }, Doubts: seen}
	copies, err := h.repeatPurges(state, folder, k.Author)
	h.tx.Fail(err)
	applies, suspects := h.checkpoints.Applier(), map[uint64]format.DeviceID{}
	for _, p := range k.ToldPurges() {
		// Only a device whose edit is late can be blamed, or a thief could put his purge down to the owner.
		if h.local.Graph.Holds(p.Ref) && !applies(p.Ref) {
			suspects[records.RecordOf(copying.PurgeAgain(state, p.Change))] = p.Ref.Author
		}
	}
	for i, c := range copies {
		whose := k.Author
		for _, body := range c.draft.Bodies {
			whose = cmp.Or(suspects[records.RecordOf(body.Data)], whose)
		}
		copies[i].op = &format.Op{Original: new(unknownEditOf(whose))}
	}
	return copies
}

// unknownEditOf is the original of a held edit that is listed under a device, but copies none of its revisions. No chain
// reaches that number. A real one will not do, since a copy is left out once a checkpoint has seen its original.
func unknownEditOf(author format.DeviceID) format.Ref {
	return format.Ref{Author: author, Seq: math.MaxInt64}
}
