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
	"keystead.example/keystead/internal/vault/txn"
)

// A seal can be erased in favour of a checkpoint that then stops being usable, while the other devices have only its
// header, or a checkpoint that missed it. It is then no hole, and yet that snapshot has all that is left of its edits.
// Such values are copied. They are held, since the edits that would prove them are gone.

// mayHaveLostSeal reports whether an unusable base has read more of version 1 than any active checkpoint, and has yet to be searched.
func (r *Replica) mayHaveLostSeal(base *checkpoint.Checkpoint) bool {
	if base.Op.Summary == 0 || base.SealsCopied || base.Verdict == checkpoint.Refuted || !r.chunks.HasAll(base.SnapshotChunks()) || !r.hasKeys(base.Op.Keys) {
		return false
	}
	summary := r.checkpoints.SummaryOf(base)
	return !slices.ContainsFunc(r.checkpoints.Active(), func(k *checkpoint.Checkpoint) bool { return !summary.KnowsMoreThan(r.checkpoints.SummaryOf(k)) })
}

// wouldEraseLostSeal reports whether erasing to a checkpoint must wait for that search. A locked device waits
// only if it has erased the seal itself: otherwise the one that gave it the snapshot has that too.
func (r *Replica) wouldEraseLostSeal(k *checkpoint.Checkpoint) bool {
	return slices.ContainsFunc(r.checkpoints.UnusableBases(), func(base *checkpoint.Checkpoint) bool {
		return (base.Judged || r.author != nil) && r.checkpoints.Supersedes(k, base) && r.mayHaveLostSeal(base)
	})
}

// copyLostSeals searches such bases, once the seals under them are no longer expected.
func (r *Replica) copyLostSeals() {
	bases := slices.DeleteFunc(r.checkpoints.UnusableBases(), func(base *checkpoint.Checkpoint) bool { return !r.mayHaveLostSeal(base) })
	if len(bases) == 0 || !r.canCopy() || r.checkpoints.Holes().Digest != nil || len(r.checkpoints.Provisional()) > 0 {
		return
	}
	for _, base := range bases {
		awaited := func(n *history.Node) bool { return r.checkpoints.SetOf(base).Has(n.Ref) }
		if slices.ContainsFunc(r.checkpoints.SealsToCome(), awaited) {
			continue
		}
		state, err := r.Records()
		if err != nil {
			return
		}
		h := rejoining{Replica: r, brought: map[format.DeviceID]*format.Brought{}}
		theirs, _, err := r.replay([]*checkpoint.Checkpoint{base}, nil, r.checkpoints.Applier())
		if err != nil {
			theirs = nil
		}
		copies := h.lostPurges(state, base, theirs)
		for _, b := range r.unmergedOld(theirs) {
			o := carriedEdit{Ref: records.RefOf(b.Origin)}
			if b.Original.Seq != 0 {
				o.Original = &b.Original
			}
			if draft, _ := copying.Copy(state, b.Body, copying.How{Hold: true}); len(draft.Bodies) > 0 {
				h.count(&o, true)
				copies = append(copies, copied{draft, &format.Op{Original: new(o.original())}})
			}
		}
		h.saveAndAnnounce(copies)
		base.SealsCopied = true
		r.tx.Mark(txn.Status)
		r.checkpoints.Save(base)
	}
}

// unmergedOld returns what a snapshot has of the edits of version 1 that the records know nothing of.
func (r *Replica) unmergedOld(theirs *records.State) []records.Batch {
	if theirs == nil {
		return nil
	}
	return slices.DeleteFunc(theirs.Bare(), func(b records.Batch) bool {
		return !r.local.IsOld(b.Origin) || r.hasOld(records.RefOf(b.Origin)) || r.doubtsOld(records.RefOf(b.Origin))
	})
}

// lostPurges drafts a held delete of each record of version 1 that a snapshot has seen and lacks. It is no purge, since
// the snapshot may be a thief's, who can leave out what he likes.
func (h *rejoining) lostPurges(state *records.State, k *checkpoint.Checkpoint, theirs *records.State) []copied {
	if theirs == nil {
		return nil
	}
	summary := h.checkpoints.SummaryOf(k)
	return h.deletesFor(state, k, theirs, func(o records.Origin) bool { return h.local.IsOld(o) && summary.MayCover(o) })
}
