// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
)

// Only an unlocked device can merge an edit that a checkpoint has given up (makeup.go). Until it has, it may hold the last
// copy, and no timer lets it erase. It tells by headers alone, so that a locked device which has none erases as usual.

// maxRuns keeps the list of given-up edits to a small part of a checkpoint's header.
const maxRuns = 1024

// runsOf numbers some sorted revisions. It returns nil, which stands for any, if they are too scattered.
func runsOf(refs []format.Ref) (runs []format.Run) {
	for _, ref := range refs {
		if last := len(runs) - 1; last >= 0 && runs[last].Author == ref.Author && ref.Seq-runs[last].Last <= 1 {
			runs[last].Last = ref.Seq
		} else if runs = append(runs, format.Run{Author: ref.Author, First: ref.Seq, Last: ref.Seq}); len(runs) > maxRuns {
			return nil
		}
	}
	return runs
}

// mayBeLastToHave reports whether this device may have edits that a checkpoint lacks, and has yet to merge them.
func (r *Replica) mayBeLastToHave(k *checkpoint.Checkpoint) bool {
	return r.checkpoints.AwaitsSearch(k) || r.wouldEraseLostSeal(k)
}

// HoldsLastCopies reports whether this device may have edits that all others lack, which it can pass on only while unlocked.
func (r *Replica) HoldsLastCopies() bool {
	return r.checkpoints.StillWithout() != nil && slices.ContainsFunc(r.checkpoints.Active(), r.checkpoints.AwaitsSearch) || slices.ContainsFunc(r.checkpoints.Active(), r.wouldEraseLostSeal)
}

// showsGivenUpEdits reports whether the records may still have edits that a checkpoint lacks, since its snapshot has yet to come.
func (r *Replica) showsGivenUpEdits() bool {
	return slices.ContainsFunc(r.checkpoints.All(), func(k *checkpoint.Checkpoint) bool {
		awaited := k.Op.Without != nil && k.Spine != nil && k.Verdict != checkpoint.Refuted && !slices.Contains(r.checkpoints.Usable(), k)
		return awaited && !r.checkpoints.SupersededBy(r.checkpoints.Active(), k) && r.checkpointApplies(k, r.checkpoints.Applier()) && r.checkpoints.MayHaveGivenUpEdits(k)
	})
}
