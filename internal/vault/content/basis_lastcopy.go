// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package content

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
)

// Only an unlocked device can merge an edit that a checkpoint has given up (package repair). Until it has, it may hold the last
// copy, and no timer lets it erase. It tells by headers alone, so that a locked device which has none erases as usual.

// maxRuns keeps the list of given-up edits to a small part of a checkpoint's header.
const maxRuns = 1024

// RunsOf numbers some sorted revisions. It returns nil, which stands for any, if they are too scattered.
func RunsOf(refs []format.Ref) (runs []format.Run) {
	for _, ref := range refs {
		if last := len(runs) - 1; last >= 0 && runs[last].Author == ref.Author && ref.Seq-runs[last].Last <= 1 {
			runs[last].Last = ref.Seq
		} else if runs = append(runs, format.Run{Author: ref.Author, First: ref.Seq, Last: ref.Seq}); len(runs) > maxRuns {
			return nil
		}
	}
	return runs
}

// MayBeLastToHave reports whether this device may have edits that a checkpoint lacks, and has yet to merge them.
func (bs *Basis) MayBeLastToHave(k *checkpoint.Checkpoint) bool {
	return bs.checkpoints.AwaitsSearch(k) || bs.wouldEraseLostSeal(k)
}

// HoldsLastCopies reports whether this device may have edits that all others lack, which it can pass on only while unlocked.
func (bs *Basis) HoldsLastCopies() bool {
	return bs.checkpoints.StillWithout() != nil && slices.ContainsFunc(bs.checkpoints.Active(), bs.checkpoints.AwaitsSearch) || slices.ContainsFunc(bs.checkpoints.Active(), bs.wouldEraseLostSeal)
}

// ShowsGivenUpEdits reports whether the records may still have edits that a checkpoint lacks, since its snapshot has yet to come.
func (bs *Basis) ShowsGivenUpEdits() bool {
	return slices.ContainsFunc(bs.checkpoints.All(), func(k *checkpoint.Checkpoint) bool {
		awaited := k.Op.Without != nil && k.Spine != nil && k.Verdict != checkpoint.Refuted && !slices.Contains(bs.checkpoints.Usable(), k)
		return awaited && !bs.checkpoints.SupersededBy(bs.checkpoints.Active(), k) && bs.Applies(k, bs.checkpoints.Applier()) && bs.checkpoints.MayHaveGivenUpEdits(k)
	})
}

// MayHaveLostSeal reports whether an unusable base has read more of version 1 than any active checkpoint, and has yet to be searched.
func (bs *Basis) MayHaveLostSeal(base *checkpoint.Checkpoint) bool {
	if base.Op.Summary == 0 || base.SealsCopied || base.Verdict == checkpoint.Refuted || !bs.chunks.HasAll(base.SnapshotChunks()) || !bs.access.HasKeys(base.Op.Keys) {
		return false
	}
	summary := bs.checkpoints.SummaryOf(base)
	return !slices.ContainsFunc(bs.checkpoints.Active(), func(k *checkpoint.Checkpoint) bool { return !summary.KnowsMoreThan(bs.checkpoints.SummaryOf(k)) })
}

// wouldEraseLostSeal reports whether erasing to a checkpoint must wait for that search. A locked device waits
// only if it has erased the seal itself: otherwise the one that gave it the snapshot has that too.
func (bs *Basis) wouldEraseLostSeal(k *checkpoint.Checkpoint) bool {
	return slices.ContainsFunc(bs.checkpoints.UnusableBases(), func(base *checkpoint.Checkpoint) bool {
		return (base.Judged || !bs.local.Locked) && bs.checkpoints.Supersedes(k, base) && bs.MayHaveLostSeal(base)
	})
}

// ShowsAhead reports whether the records have the given-up edits that are stored, ahead of any checkpoint. A restored
// device signs none until a peer has refilled it, and that peer may never come.
func (bs *Basis) ShowsAhead() bool {
	return bs.local.IsRestored() && bs.checkpoints.StillWithout() != nil
}
