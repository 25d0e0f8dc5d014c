// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package checkpoint

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

func RunOf(ref format.Ref) format.Run {
	return format.Run{Author: ref.Author, First: ref.Seq, Last: ref.Seq}
}

// Numbers reports whether one of some runs includes another.
func Numbers(runs []format.Run, part format.Run) bool {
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
func (k *Checkpoint) mayHaveLacksOf(other *Checkpoint) bool {
	return slices.ContainsFunc(other.Op.Lacks, func(run format.Run) bool {
		run.Last = min(run.Last, history.TopOf(k.Parents, run.Author))
		return run.First <= run.Last && !Numbers(k.Op.Lacks, run)
	})
}

// MayHaveGivenUpEdits reports whether erasing to a checkpoint may take an edit that it lacks, whole or in an older snapshot.
func (cs *Set) MayHaveGivenUpEdits(k *Checkpoint) bool {
	lacksAsMuch := func(other *Checkpoint) bool {
		return history.ContainsAll(other.Op.Without, k.Op.Without) && (other.Op.Lacks == nil || !other.mayHaveLacksOf(k))
	}
	if k.Op.Without == nil || slices.ContainsFunc(cs.all, func(other *Checkpoint) bool { return other.Erased && lacksAsMuch(other) }) {
		return false
	}
	set, runs := cs.SetOf(k), k.Op.Lacks
	isLacked := func(n *history.Node) bool {
		return n.Kind == format.Edit && set.Has(n.Ref) && (runs == nil || Numbers(runs, RunOf(n.Ref)))
	}
	hasLacked := func(earlier *Checkpoint) bool {
		return !lacksAsMuch(earlier) && cs.Supersedes(k, earlier) && (runs == nil || earlier.mayHaveLacksOf(k))
	}
	return slices.ContainsFunc(cs.local.Graph.Log(), isLacked) || slices.ContainsFunc(append(cs.InvalidatedBases(), cs.usable...), hasLacked)
}

func (cs *Set) AwaitsSearch(k *Checkpoint) bool { return !k.Searched && cs.MayHaveGivenUpEdits(k) }

// GivenUpOn reports whether a peer may hold a stored edit only as a link: a checkpoint has given up its number, and this
// device has yet to merge it, or the peer to use the result.
func (cs *Set) GivenUpOn(p *peers.Peer, edit format.Ref) bool {
	return slices.ContainsFunc(cs.usable, func(k *Checkpoint) bool {
		if !Numbers(k.Op.Lacks, RunOf(edit)) || !cs.SetOf(k).Has(edit) || !cs.mayBeUnder(k.Op.Without, edit) {
			return false
		}
		unused := func(later *Checkpoint) bool {
			return later.MadeUp && cs.Supersedes(later, k) && !cs.StartsFrom(p, later)
		}
		return slices.Contains(cs.active, k) && cs.AwaitsSearch(k) || slices.ContainsFunc(cs.usable, unused)
	})
}

// mayBeUnder reports whether an edit may be in the set of a checkpoint that was done without. Only such edits are given up,
// which tells apart two that a forked author has given one number.
func (cs *Set) mayBeUnder(without []format.Ref, edit format.Ref) bool {
	var tips []format.Ref
	for _, ref := range without {
		k := cs.Get(ref.Hash)
		if k == nil || k.Spine == nil {
			return true
		}
		tips = append(tips, k.Parents...)
	}
	hasNamesake := history.TopOf(tips, edit.Author) >= edit.Seq
	return len(without) == format.MaxBases || !hasNamesake || cs.local.Graph.Under(tips).Has(edit)
}

func (cs *Set) MarkSearched() {
	for _, k := range cs.usable {
		if cs.AwaitsSearch(k) {
			k.Searched = true
			cs.local.Tx.Mark(txn.Status)
			cs.Save(k)
		}
	}
}

// ForgetSearches keeps a device that has found a given-up edit from erasing it, should it be locked before it has merged it.
func (cs *Set) ForgetSearches() {
	for _, k := range cs.usable {
		if k.Op.Without != nil && (k.Searched || k.Erased) {
			k.Searched, k.Erased = false, false
			cs.local.Tx.Mark(txn.Status)
			cs.Save(k)
		}
	}
}
