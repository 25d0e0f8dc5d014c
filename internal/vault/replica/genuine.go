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
)

// One late edit makes a whole checkpoint unusable, and the owner's edits under it may be erased everywhere. A value
// in its snapshot is genuine if no device that was already removed can have forged it. Such values are copied.

func (r *Replica) hasStrayValues(k *checkpoint.Checkpoint, snapshot *records.State) bool {
	set, old := r.checkpoints.SetOf(k), r.checkpoints.SummaryOf(k)
	return !snapshot.AllFrom(func(o records.Origin) bool { return set.Has(records.RefOf(o)) || old.Names(o) })
}

// copyGenuine writes copies of the genuine values that the records lack.
func (r *Replica) copyGenuine() {
	r.copyLostSeals()
	if r.checkpoints.StillWithout() == nil && r.checkpoints.Holes().Digest == nil || !r.canCopy() || len(r.checkpoints.Provisional()) > 0 {
		return
	}
	if state, err := r.Records(); err == nil {
		r.copyFinds(state, r.genuineValues(state, r.checkpoints.Latest(r.checkpoints.InvalidatedBases()), r.readInvalidated))
	}
}

func (r *Replica) readInvalidated(k *checkpoint.Checkpoint) (*records.State, error) {
	theirs, _, err := r.replay([]*checkpoint.Checkpoint{k}, nil, r.checkpoints.Applier())
	return theirs, err
}

// copyFinds writes copies of what some records lack of some edits, and counts them.
func (r *Replica) copyFinds(state *records.State, batches []checkpoint.Find) int {
	purged := map[uint64]bool{}
	for _, b := range batches {
		copying.NotePurged(state, b.Body, purged)
	}
	h := rejoining{Replica: r, brought: map[format.DeviceID]*format.Brought{}}
	// All are drafted before any is saved, since saving one may call for merging the records anew.
	var copies []copied
	for _, b := range batches {
		o := carriedEdit{Ref: records.RefOf(b.Origin)}
		if b.Original.Seq != 0 {
			o.Original = &b.Original
		}
		how := copying.How{Links: true, Purged: purged, Snapshot: b.Snapshot}
		if o.Original == nil { // Who signs a copy has not chosen what it replaces.
			how.AuthorSaw = func(earlier records.Origin) bool { return r.hadSeen(o.Ref, records.RefOf(earlier)) }
		}
		if draft, held := copying.Copy(state, b.Body, how); len(draft.Bodies) > 0 {
			h.count(&o, held)
			copies = append(copies, copied{draft, &format.Op{Original: new(o.original()), Follows: b.Follows}})
		}
	}
	h.saveAndAnnounce(copies)
	return len(copies)
}

// hadSeen reports whether the author of an erased revision is proved to have had another by then. An erased
// revision links only to its author's own, so another's shows only in the parents of those that are still whole.
func (r *Replica) hadSeen(erased, earlier format.Ref) bool {
	tips := []format.Ref{erased}
	own := r.local.Graph.Under(tips)
	for _, n := range r.local.Graph.Chain(erased.Author) {
		if own.Has(n.Ref) {
			tips = append(tips, n.Parents...)
		}
	}
	for _, a := range r.trust.Roster().Acts {
		if own.Has(a.Ref()) {
			tips = append(tips, a.Parents...)
		}
	}
	return r.local.Graph.Under(tips).Has(earlier)
}

func (h *rejoining) saveAndAnnounce(copies []copied) {
	for _, c := range copies {
		if _, err := h.save(c.draft, c.op); err != nil {
			h.tx.Fail(err)
			return
		}
	}
	if copies != nil {
		h.tx.Fail(h.announce())
	}
}

// genuineValues returns what some snapshots have of the edits that apply, and that some records lack. The device
// that erased them does not wait for peers to give them up: one that is away would leave its whole vault held.
func (r *Replica) genuineValues(state *records.State, invalidated []*checkpoint.Checkpoint, read func(*checkpoint.Checkpoint) (*records.State, error)) (all []checkpoint.Find) {
	applies, lacked := r.checkpoints.Applier(), map[format.Ref]bool{}
	for _, ref := range state.Lacks() {
		lacked[ref] = r.local.Graph.Get(ref.Hash) == nil && applies(ref)
	}
	for _, k := range invalidated {
		applied := r.checkpoints.AppliedBy(k)
		unfit := func(b records.Batch) bool {
			_, open := r.checkpoints.Holes().Edits[b.Rev]
			return b.Held || !lacked[records.RefOf(b.Origin)] || !applied.Has(records.RefOf(b.Origin)) || open && !k.Judged
		}
		if theirs, err := read(k); err == nil {
			if !k.Provenance.OtherHistory {
				// An edit of version 1 is not in the graph, so nothing here says that it does not apply.
				theirs.Reinstate(func(o records.Origin) bool {
					return !r.local.Graph.Holds(records.RefOf(o)) || applies(records.RefOf(o))
				})
			}
			theirs.Recall(k.Provenance.Lines)
			all = append(all, r.foundIn(k, theirs, slices.DeleteFunc(theirs.Bare(), unfit))...)
		}
		for _, purge := range k.Provenance.Purges {
			if lacked[purge.Ref] {
				all = append(all, purge.Again(state)...)
			}
		}
	}
	return slices.DeleteFunc(all, func(f checkpoint.Find) bool {
		return !history.AllApply(f.Follows, applies) || r.local.Graph.Holds(f.Original) && !applies(f.Original)
	})
}

func (r *Replica) found(b records.Batch, applies func(format.Ref) bool, restsOn ...format.Ref) checkpoint.Find {
	f := checkpoint.Find{Batch: b, Follows: append([]format.Ref{records.RefOf(b.Origin)}, restsOn...)}
	if r.local.Graph.Holds(b.Original) && applies(b.Original) {
		f.Follows = append(f.Follows, b.Original)
	}
	return f
}

// foundIn is found for the values of a snapshot.
func (r *Replica) foundIn(k *checkpoint.Checkpoint, snapshot *records.State, batches []records.Batch) (all []checkpoint.Find) {
	applies, trusted, vouchers := r.checkpoints.Applier(), r.local.Graph.Under(k.Trusted()), r.checkpoints.VouchersOf(k)
	for _, b := range batches {
		if ref := records.RefOf(b.Origin); r.local.Graph.Holds(ref) && !trusted.Has(ref) {
			all = append(all, r.found(b, applies))
		} else {
			all = append(all, r.found(b, applies, vouchers...))
		}
		all[len(all)-1].Snapshot = snapshot
	}
	return all
}
