// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
)

// One late edit makes a whole checkpoint unusable, and the owner's edits under it may be erased everywhere. A value
// in its snapshot is genuine if no device that was already removed can have forged it. Such values are copied.

// provenance is what a device has found out about the values in a snapshot.
type provenance struct {
	// Merged says that it has itself merged them from edits, except those under Trusted.
	Merged bool `cbor:"1,keyasint,omitempty"`
	// Trusted has the tips of what it has only on the word of earlier checkpoints, with those checkpoints.
	Trusted []format.Ref `cbor:"2,keyasint,omitempty"`
	// Stray says that some checkpoint has given values from outside its set, so that Trusted means nothing.
	Stray bool `cbor:"3,keyasint,omitempty"`
	// Purges are the latest that it has merged. The snapshot has no trace of them.
	Purges []pastPurge `cbor:"5,keyasint,omitempty"`
	// OtherHistory says that the old values in the snapshot, or in one that it was made from, are not those that it has merged.
	OtherHistory bool `cbor:"6,keyasint,omitempty"`
	// Lines say what the latest changes that the snapshot leaves out had replaced.
	Lines [][]byte `cbor:"7,keyasint,omitempty"`
}

type pastPurge struct {
	_      struct{} `cbor:",toarray"`
	Ref    format.Ref
	Change []byte
}

// pastPurgeBytes bounds what a checkpoint remembers of them, at about 500 records, and of lines, at about 1,500 changes.
const pastPurgeBytes = 64 << 10

// trusted returns the tips of the revisions whose values a snapshot has on some checkpoint's word.
func (k *checkpoint) trusted() []format.Ref {
	if k.Provenance.Merged && !k.Provenance.Stray {
		return k.Provenance.Trusted
	}
	return append(slices.Clip(k.Parents), k.Ref())
}

// madeFrom returns the provenance of some records that were merged from some checkpoints and from whole edits.
func (r *Replica) madeFrom(inputs []*checkpoint, merged records.Forgotten) provenance {
	p := provenance{Merged: true}
	var purges []pastPurge
	var lines [][]byte
	for _, k := range inputs {
		p.Trusted, p.Stray = append(p.Trusted, k.trusted()...), p.Stray || k.Provenance.Stray
		purges, p.OtherHistory = append(purges, k.Provenance.Purges...), p.OtherHistory || k.Provenance.OtherHistory
		lines = append(lines, k.Provenance.Lines...)
	}
	inSnapshot := r.setOf(inputs...)
	for _, made := range merged.Purges {
		if !p.Stray && !inSnapshot.Has(records.RefOf(made.Origin)) { // A snapshot's may be forged.
			purges = append(purges, pastPurge{Ref: records.RefOf(made.Origin), Change: made.Change})
		}
	}
	p.Purges, p.Lines = latestThatFit(purges), latestThatFit(append(lines, merged.Lines...))
	slices.SortFunc(p.Trusted, format.Ref.Compare)
	p.Trusted = r.local.Graph.Ends(slices.Compact(p.Trusted))
	return p
}

// latestThatFit returns the last of some items, once each, up to pastPurgeBytes.
func latestThatFit[T any](items []T) (kept []T) {
	room, seen := pastPurgeBytes, map[string]bool{}
	for _, item := range slices.Backward(items) {
		if key := string(format.Encode(&item)); !seen[key] && len(key) <= room {
			kept, room, seen[key] = append(kept, item), room-len(key), true
		}
	}
	slices.Reverse(kept)
	return kept
}

// confirmation is what this device's own merge says of a snapshot.
type confirmation struct {
	values, history bool // it has the same
	records.Forgotten
}

func confirm(snapshot, merged *records.State) confirmation {
	if !merged.Confirms(snapshot) {
		return confirmation{}
	}
	return confirmation{true, merged.ConfirmsHistory(snapshot), merged.Forgotten()}
}

// noteProvenance takes what a merge from some inputs says of a checkpoint's snapshot.
func (r *Replica) noteProvenance(k *checkpoint, inputs []*checkpoint, merged confirmation) {
	if merged.values {
		k.Provenance = r.madeFrom(inputs, merged.Forgotten)
		k.Provenance.OtherHistory = k.Provenance.OtherHistory || !merged.history
	}
}

func (r *Replica) hasStrayValues(k *checkpoint, snapshot *records.State) bool {
	set, old := r.setOf(k), r.summaryOf(k)
	return !snapshot.AllFrom(func(o records.Origin) bool { return set.Has(records.RefOf(o)) || old.Names(o) })
}

// vouchersOf returns the last of the checkpoints on whose word a snapshot has some of its values.
func (r *Replica) vouchersOf(k *checkpoint) (vouchers []format.Ref) {
	applied := r.appliedBy(k)
	for _, author := range r.local.Graph.Authors() {
		for l := range r.local.Graph.Between(author, nil, k.trusted()) {
			if l.Imprint.Kind() == format.Checkpoint && (applied.Has(l.Ref) || l.Ref == k.Ref()) {
				vouchers = append(vouchers, l.Ref)
			}
		}
	}
	slices.SortFunc(vouchers, format.Ref.Compare)
	return r.local.Graph.Ends(vouchers)
}

// invalidatedBases returns the unusable checkpoints that may have genuine values.
func (r *Replica) invalidatedBases() []*checkpoint {
	return slices.DeleteFunc(r.unusableBases(), func(k *checkpoint) bool {
		return k.Verdict == refuted || !r.chunks.HasAll(k.snapshotChunks()) || !k.Provenance.Merged && !history.AllApply(r.vouchersOf(k), r.applier())
	})
}

// copyGenuine writes copies of the genuine values that the records lack.
func (r *Replica) copyGenuine() {
	r.copyLostSeals()
	if r.stillWithout() == nil && r.holes.digest == nil || !r.canCopy() || len(r.provisional) > 0 {
		return
	}
	if state, err := r.Records(); err == nil {
		r.copyFinds(state, r.genuineValues(state, r.latest(r.invalidatedBases()), r.readInvalidated))
	}
}

func (r *Replica) readInvalidated(k *checkpoint) (*records.State, error) {
	theirs, _, err := r.replay([]*checkpoint{k}, nil, r.applier())
	return theirs, err
}

// copyFinds writes copies of what some records lack of some edits, and counts them.
func (r *Replica) copyFinds(state *records.State, batches []find) int {
	purged := map[uint64]bool{}
	for _, b := range batches {
		state.NotePurged(b.Body, purged)
	}
	h := rejoining{Replica: r, brought: map[format.DeviceID]*format.Brought{}}
	// All are drafted before any is saved, since saving one may call for merging the records anew.
	var copies []copied
	for _, b := range batches {
		o := carriedEdit{Ref: records.RefOf(b.Origin)}
		if b.Original.Seq != 0 {
			o.Original = &b.Original
		}
		how := records.Copying{Links: true, Purged: purged, Snapshot: b.snapshot}
		if o.Original == nil { // Who signs a copy has not chosen what it replaces.
			how.AuthorSaw = func(earlier records.Origin) bool { return r.hadSeen(o.Ref, records.RefOf(earlier)) }
		}
		if draft, held := state.Copy(b.Body, how); len(draft.Bodies) > 0 {
			h.count(&o, held)
			copies = append(copies, copied{draft, &format.Op{Original: new(o.original()), Follows: b.follows}})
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
func (r *Replica) genuineValues(state *records.State, invalidated []*checkpoint, read func(*checkpoint) (*records.State, error)) (all []find) {
	applies, lacked := r.applier(), map[format.Ref]bool{}
	for _, ref := range state.Lacks() {
		lacked[ref] = r.local.Graph.Get(ref.Hash) == nil && applies(ref)
	}
	for _, k := range invalidated {
		applied := r.appliedBy(k)
		unfit := func(b records.Batch) bool {
			_, open := r.holes.edits[b.Rev]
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
				all = append(all, purge.again(state)...)
			}
		}
	}
	return slices.DeleteFunc(all, func(f find) bool {
		return !history.AllApply(f.follows, applies) || r.local.Graph.Holds(f.Original) && !applies(f.Original)
	})
}

// again returns the purge, unless some records have nothing left that it named.
func (p pastPurge) again(state *records.State) []find {
	body := state.PurgeAgain(p.Change)
	if body == nil {
		return nil
	}
	from := records.Origin{Author: p.Ref.Author, Seq: p.Ref.Seq, Rev: p.Ref.Hash}
	return []find{{Batch: records.Batch{Origin: from, Body: body}, follows: []format.Ref{p.Ref}}}
}

// find is an edit that is to be copied.
type find struct {
	records.Batch
	// follows lists what must apply for the copy to. A device may have been removed unknown to this one,
	// and must not get a late edit or a false snapshot applied by having it signed anew.
	follows []format.Ref
	// snapshot is where its values were found, or nil.
	snapshot *records.State
}

func (r *Replica) found(b records.Batch, applies func(format.Ref) bool, restsOn ...format.Ref) find {
	f := find{Batch: b, follows: append([]format.Ref{records.RefOf(b.Origin)}, restsOn...)}
	if r.local.Graph.Holds(b.Original) && applies(b.Original) {
		f.follows = append(f.follows, b.Original)
	}
	return f
}

// foundIn is found for the values of a snapshot.
func (r *Replica) foundIn(k *checkpoint, snapshot *records.State, batches []records.Batch) (all []find) {
	applies, trusted, vouchers := r.applier(), r.local.Graph.Under(k.trusted()), r.vouchersOf(k)
	for _, b := range batches {
		if ref := records.RefOf(b.Origin); r.local.Graph.Holds(ref) && !trusted.Has(ref) {
			all = append(all, r.found(b, applies))
		} else {
			all = append(all, r.found(b, applies, vouchers...))
		}
		all[len(all)-1].snapshot = snapshot
	}
	return all
}
