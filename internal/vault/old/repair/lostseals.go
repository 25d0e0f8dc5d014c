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
	"keystead.example/keystead/internal/vault/txn"
)

// A seal can be erased in favour of a checkpoint that then stops being usable, while the other devices have only its
// header, or a checkpoint that missed it. It is then no hole, and yet that snapshot has all that is left of its edits.
// Such values are copied. They are held, since the edits that would prove them are gone.

// copyLostSeals searches such bases, once the seals under them are no longer expected.
func (rp *Repairer) copyLostSeals() {
	bases := slices.DeleteFunc(rp.checkpoints.UnusableBases(), func(base *checkpoint.Checkpoint) bool { return !rp.basis.MayHaveLostSeal(base) })
	if len(bases) == 0 || !rp.canCopy() || rp.checkpoints.Holes().Digest != nil || len(rp.checkpoints.Provisional()) > 0 {
		return
	}
	for _, base := range bases {
		awaited := func(n *history.Node) bool { return rp.checkpoints.SetOf(base).Has(n.Ref) }
		if slices.ContainsFunc(rp.checkpoints.SealsToCome(), awaited) {
			continue
		}
		state, err := rp.replica.Records()
		if err != nil {
			return
		}
		h := rp.rejoiner.BeginCopies()
		theirs, _, err := rp.reader.Replay([]*checkpoint.Checkpoint{base}, nil, rp.checkpoints.Applier())
		if err != nil {
			theirs = nil
		}
		copies := rp.lostPurges(h, state, base, theirs)
		for _, b := range rp.unmergedOld(theirs) {
			o := carried.Entry{Ref: records.RefOf(b.Origin)}
			if b.Original.Seq != 0 {
				o.Original = &b.Original
			}
			if draft, _ := edit.Copy(state, b.Body, edit.HowToCopy{Hold: true}); len(draft.Bodies) > 0 {
				h.Count(&o, true)
				copies = append(copies, recovery.Copied{Draft: draft, Op: &format.Op{Original: new(o.First())}})
			}
		}
		h.SaveAndAnnounce(copies)
		base.SealsCopied = true
		rp.tx.Mark(txn.Status)
		rp.checkpoints.Save(base)
	}
}

// unmergedOld returns what a snapshot has of the edits of version 1 that the records know nothing of.
func (rp *Repairer) unmergedOld(theirs *records.State) []records.Batch {
	if theirs == nil {
		return nil
	}
	return slices.DeleteFunc(theirs.Bare(), func(b records.Batch) bool {
		return !rp.local.IsOld(b.Origin) || rp.current.HasOld(records.RefOf(b.Origin)) || rp.current.DoubtsOld(records.RefOf(b.Origin))
	})
}

// lostPurges drafts a held delete of each record of version 1 that a snapshot has seen and lacks. It is no purge, since
// the snapshot may be a thief's, who can leave out what he likes.
func (rp *Repairer) lostPurges(h *recovery.HandOver, state *records.State, k *checkpoint.Checkpoint, theirs *records.State) []recovery.Copied {
	if theirs == nil {
		return nil
	}
	summary := rp.checkpoints.SummaryOf(k)
	return rp.deletesFor(h, state, k, theirs, func(o records.Origin) bool { return rp.local.IsOld(o) && summary.MayCover(o) })
}
