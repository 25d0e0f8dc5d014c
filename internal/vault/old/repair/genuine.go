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
)

// One late edit makes a whole checkpoint unusable, and the owner's edits under it may be erased everywhere. A value
// in its snapshot is genuine if no device that was already removed can have forged it. Such values are copied.

// CopyGenuine writes copies of the genuine values that the records lack.
func (rp *Repairer) CopyGenuine() {
	rp.copyLostSeals()
	if rp.checkpoints.StillWithout() == nil && rp.checkpoints.Holes().Digest == nil || !rp.canCopy() || len(rp.checkpoints.Provisional()) > 0 {
		return
	}
	if state, err := rp.replica.Records(); err == nil {
		rp.copyFinds(state, rp.genuineValues(state, rp.checkpoints.Latest(rp.checkpoints.InvalidatedBases()), rp.readInvalidated))
	}
}

func (rp *Repairer) readInvalidated(k *checkpoint.Checkpoint) (*records.State, error) {
	theirs, _, err := rp.reader.Replay([]*checkpoint.Checkpoint{k}, nil, rp.checkpoints.Applier())
	return theirs, err
}

// copyFinds writes copies of what some records lack of some edits, and counts them.
func (rp *Repairer) copyFinds(state *records.State, batches []checkpoint.Find) int {
	purged := map[uint64]bool{}
	for _, b := range batches {
		edit.NotePurged(state, b.Body, purged)
	}
	h := rp.rejoiner.BeginCopies()
	// All are drafted before any is saved, since saving one may call for merging the records anew.
	var copies []recovery.Copied
	for _, b := range batches {
		o := carried.Entry{Ref: records.RefOf(b.Origin)}
		if b.Original.Seq != 0 {
			o.Original = &b.Original
		}
		how := edit.HowToCopy{Links: true, Purged: purged, Snapshot: b.Snapshot}
		if o.Original == nil { // Who signs a copy has not chosen what it replaces.
			how.AuthorSaw = func(earlier records.Origin) bool { return rp.hadSeen(o.Ref, records.RefOf(earlier)) }
		}
		if draft, held := edit.Copy(state, b.Body, how); len(draft.Bodies) > 0 {
			h.Count(&o, held)
			copies = append(copies, recovery.Copied{Draft: draft, Op: &format.Op{Original: new(o.First()), Follows: b.Follows}})
		}
	}
	h.SaveAndAnnounce(copies)
	return len(copies)
}

// hadSeen reports whether the author of an erased revision is proved to have had another by then. An erased
// revision links only to its author's own, so another's shows only in the parents of those that are still whole.
func (rp *Repairer) hadSeen(erased, earlier format.Ref) bool {
	tips := []format.Ref{erased}
	own := rp.local.Graph.Under(tips)
	for _, n := range rp.local.Graph.Chain(erased.Author) {
		if own.Has(n.Ref) {
			tips = append(tips, n.Parents...)
		}
	}
	for _, a := range rp.trust.Roster().Acts {
		if own.Has(a.Ref()) {
			tips = append(tips, a.Parents...)
		}
	}
	return rp.local.Graph.Under(tips).Has(earlier)
}

// genuineValues returns what some snapshots have of the edits that apply, and that some records lack. The device
// that erased them does not wait for peers to give them up: one that is away would leave its whole vault held.
func (rp *Repairer) genuineValues(state *records.State, invalidated []*checkpoint.Checkpoint, read func(*checkpoint.Checkpoint) (*records.State, error)) (all []checkpoint.Find) {
	applies, lacked := rp.checkpoints.Applier(), map[format.Ref]bool{}
	for _, ref := range state.Lacks() {
		lacked[ref] = rp.local.Graph.Get(ref.Hash) == nil && applies(ref)
	}
	for _, k := range invalidated {
		applied := rp.checkpoints.AppliedBy(k)
		unfit := func(b records.Batch) bool {
			_, open := rp.checkpoints.Holes().Edits[b.Rev]
			return b.Held || !lacked[records.RefOf(b.Origin)] || !applied.Has(records.RefOf(b.Origin)) || open && !k.Judged
		}
		if theirs, err := read(k); err == nil {
			if !k.Provenance.OtherHistory {
				// An edit of version 1 is not in the graph, so nothing here says that it does not apply.
				theirs.Reinstate(func(o records.Origin) bool {
					return !rp.local.Graph.Holds(records.RefOf(o)) || applies(records.RefOf(o))
				})
			}
			theirs.Recall(k.Provenance.Lines)
			all = append(all, rp.foundIn(k, theirs, slices.DeleteFunc(theirs.Bare(), unfit))...)
		}
		for _, purge := range k.Provenance.Purges {
			if lacked[purge.Ref] {
				all = append(all, purge.Again(state)...)
			}
		}
	}
	return slices.DeleteFunc(all, func(f checkpoint.Find) bool {
		return !history.AllApply(f.Follows, applies) || rp.local.Graph.Holds(f.Original) && !applies(f.Original)
	})
}

func (rp *Repairer) found(b records.Batch, applies func(format.Ref) bool, restsOn ...format.Ref) checkpoint.Find {
	f := checkpoint.Find{Batch: b, Follows: append([]format.Ref{records.RefOf(b.Origin)}, restsOn...)}
	if rp.local.Graph.Holds(b.Original) && applies(b.Original) {
		f.Follows = append(f.Follows, b.Original)
	}
	return f
}

// foundIn is found for the values of a snapshot.
func (rp *Repairer) foundIn(k *checkpoint.Checkpoint, snapshot *records.State, batches []records.Batch) (all []checkpoint.Find) {
	applies, trusted, vouchers := rp.checkpoints.Applier(), rp.local.Graph.Under(k.Trusted()), rp.checkpoints.VouchersOf(k)
	for _, b := range batches {
		if ref := records.RefOf(b.Origin); rp.local.Graph.Holds(ref) && !trusted.Has(ref) {
			all = append(all, rp.found(b, applies))
		} else {
			all = append(all, rp.found(b, applies, vouchers...))
		}
		all[len(all)-1].Snapshot = snapshot
	}
	return all
}
