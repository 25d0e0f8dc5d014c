// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/txn"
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

func runOf(ref format.Ref) format.Run {
	return format.Run{Author: ref.Author, First: ref.Seq, Last: ref.Seq}
}

// numbers reports whether one of some runs includes another.
func numbers(runs []format.Run, part format.Run) bool {
	return slices.ContainsFunc(runs, func(run format.Run) bool {
		return run.Author == part.Author && run.First <= part.First && part.Last <= run.Last
	})
}

// overlap reports whether two lists of runs have a number in common.
func overlap(some, others []format.Run) bool {
	return slices.ContainsFunc(some, func(a format.Run) bool {
		return slices.ContainsFunc(others, func(b format.Run) bool { return a.Author == b.Author && a.First <= b.Last && b.First <= a.Last })
	})
}

// mayHaveLacksOf reports whether a checkpoint stands for an edit that another numbers as lacked, and does not number it itself.
func (k *checkpoint) mayHaveLacksOf(other *checkpoint) bool {
	return slices.ContainsFunc(other.Op.Lacks, func(run format.Run) bool {
		run.Last = min(run.Last, history.TopOf(k.Parents, run.Author))
		return run.First <= run.Last && !numbers(k.Op.Lacks, run)
	})
}

// mayHaveGivenUpEdits reports whether erasing to a checkpoint may take an edit that it lacks, whole or in an older snapshot.
func (r *Replica) mayHaveGivenUpEdits(k *checkpoint) bool {
	lacksAsMuch := func(other *checkpoint) bool {
		return history.ContainsAll(other.Op.Without, k.Op.Without) && (other.Op.Lacks == nil || !other.mayHaveLacksOf(k))
	}
	if k.Op.Without == nil || slices.ContainsFunc(r.checkpoints, func(other *checkpoint) bool { return other.Erased && lacksAsMuch(other) }) {
		return false
	}
	set, runs := r.setOf(k), k.Op.Lacks
	isLacked := func(n *history.Node) bool {
		return n.Kind == format.Edit && set.Has(n.Ref) && (runs == nil || numbers(runs, runOf(n.Ref)))
	}
	hasLacked := func(earlier *checkpoint) bool {
		return !lacksAsMuch(earlier) && r.supersedes(k, earlier) && (runs == nil || earlier.mayHaveLacksOf(k))
	}
	return slices.ContainsFunc(r.local.Graph.Log(), isLacked) || slices.ContainsFunc(append(r.invalidatedBases(), r.usable...), hasLacked)
}

// mayBeLastToHave reports whether this device may have edits that a checkpoint lacks, and has yet to merge them.
func (r *Replica) mayBeLastToHave(k *checkpoint) bool {
	return r.awaitsSearch(k) || r.wouldEraseLostSeal(k)
}

func (r *Replica) awaitsSearch(k *checkpoint) bool { return !k.Searched && r.mayHaveGivenUpEdits(k) }

// HoldsLastCopies reports whether this device may have edits that all others lack, which it can pass on only while unlocked.
func (r *Replica) HoldsLastCopies() bool {
	return r.stillWithout() != nil && slices.ContainsFunc(r.active, r.awaitsSearch) || slices.ContainsFunc(r.active, r.wouldEraseLostSeal)
}

// givenUpOn reports whether a peer may hold a stored edit only as a link: a checkpoint has given up its number, and this
// device has yet to merge it, or the peer to use the result.
func (r *Replica) givenUpOn(p *Peer, edit format.Ref) bool {
	return slices.ContainsFunc(r.usable, func(k *checkpoint) bool {
		if !numbers(k.Op.Lacks, runOf(edit)) || !r.setOf(k).Has(edit) || !r.mayBeUnder(k.Op.Without, edit) {
			return false
		}
		unused := func(later *checkpoint) bool { return later.MadeUp && r.supersedes(later, k) && !r.startsFrom(p, later) }
		return slices.Contains(r.active, k) && r.awaitsSearch(k) || slices.ContainsFunc(r.usable, unused)
	})
}

// mayBeUnder reports whether an edit may be in the set of a checkpoint that was done without. Only such edits are given up,
// which tells apart two that a forked author has given one number.
func (r *Replica) mayBeUnder(without []format.Ref, edit format.Ref) bool {
	var tips []format.Ref
	for _, ref := range without {
		k := r.checkpoint(ref.Hash)
		if k == nil || k.Spine == nil {
			return true
		}
		tips = append(tips, k.Parents...)
	}
	hasNamesake := history.TopOf(tips, edit.Author) >= edit.Seq
	return len(without) == format.MaxBases || !hasNamesake || r.local.Graph.Under(tips).Has(edit)
}

func (r *Replica) markSearched() {
	for _, k := range r.usable {
		if r.awaitsSearch(k) {
			k.Searched = true
			r.tx.Mark(txn.Status)
			r.saveCheckpoint(k)
		}
	}
}

// forgetSearches keeps a device that has found a given-up edit from erasing it, should it be locked before it has merged it.
func (r *Replica) forgetSearches() {
	for _, k := range r.usable {
		if k.Op.Without != nil && (k.Searched || k.Erased) {
			k.Searched, k.Erased = false, false
			r.tx.Mark(txn.Status)
			r.saveCheckpoint(k)
		}
	}
}

// showsGivenUpEdits reports whether the records may still have edits that a checkpoint lacks, since its snapshot has yet to come.
func (r *Replica) showsGivenUpEdits() bool {
	return slices.ContainsFunc(r.checkpoints, func(k *checkpoint) bool {
		awaited := k.Op.Without != nil && k.Spine != nil && k.Verdict != refuted && !slices.Contains(r.usable, k)
		return awaited && !r.supersededBy(r.active, k) && r.checkpointApplies(k, r.applier()) && r.mayHaveGivenUpEdits(k)
	})
}
