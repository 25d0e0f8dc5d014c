// Frozen: this file repairs what an earlier release erased on a timeout, or what a newcomer or a restored disk took
// from a checkpoint that was later invalidated. Build nothing on it. See journal/erasing-by-agreement.md.

package checkpoint

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

// Provenance is what a device has found out about the values in a snapshot.
type Provenance struct {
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

// Trusted returns the tips of the revisions whose values a snapshot has on some checkpoint's word.
func (k *Checkpoint) Trusted() []format.Ref {
	if k.Provenance.Merged && !k.Provenance.Stray {
		return k.Provenance.Trusted
	}
	return append(slices.Clip(k.Parents), k.Ref())
}

// MadeFrom returns the provenance of some records that were merged from some checkpoints and from whole edits.
func (cs *Set) MadeFrom(inputs []*Checkpoint, merged records.Forgotten) Provenance {
	p := Provenance{Merged: true}
	var purges []pastPurge
	var lines [][]byte
	for _, k := range inputs {
		p.Trusted, p.Stray = append(p.Trusted, k.Trusted()...), p.Stray || k.Provenance.Stray
		purges, p.OtherHistory = append(purges, k.Provenance.Purges...), p.OtherHistory || k.Provenance.OtherHistory
		lines = append(lines, k.Provenance.Lines...)
	}
	inSnapshot := cs.SetOf(inputs...)
	for _, made := range merged.Purges {
		if !p.Stray && !inSnapshot.Has(records.RefOf(made.Origin)) { // A snapshot's may be forged.
			purges = append(purges, pastPurge{Ref: records.RefOf(made.Origin), Change: made.Change})
		}
	}
	p.Purges, p.Lines = latestThatFit(purges), latestThatFit(append(lines, merged.Lines...))
	slices.SortFunc(p.Trusted, format.Ref.Compare)
	p.Trusted = cs.local.Graph.Ends(slices.Compact(p.Trusted))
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

// Confirmation is what this device's own merge says of a snapshot.
type Confirmation struct {
	values, history bool // it has the same
	records.Forgotten
}

// NoteProvenance takes what a merge from some inputs says of a checkpoint's snapshot.
func (cs *Set) NoteProvenance(k *Checkpoint, inputs []*Checkpoint, merged Confirmation) {
	if merged.values {
		k.Provenance = cs.MadeFrom(inputs, merged.Forgotten)
		k.Provenance.OtherHistory = k.Provenance.OtherHistory || !merged.history
	}
}

// VouchersOf returns the last of the checkpoints on whose word a snapshot has some of its values.
func (cs *Set) VouchersOf(k *Checkpoint) (vouchers []format.Ref) {
	applied := cs.AppliedBy(k)
	for _, author := range cs.local.Graph.Authors() {
		for l := range cs.local.Graph.Between(author, nil, k.Trusted()) {
			if l.Imprint.Kind() == format.Checkpoint && (applied.Has(l.Ref) || l.Ref == k.Ref()) {
				vouchers = append(vouchers, l.Ref)
			}
		}
	}
	slices.SortFunc(vouchers, format.Ref.Compare)
	return cs.local.Graph.Ends(vouchers)
}

// InvalidatedBases returns the unusable checkpoints that may have genuine values.
func (cs *Set) InvalidatedBases() []*Checkpoint {
	return slices.DeleteFunc(cs.UnusableBases(), func(k *Checkpoint) bool {
		return k.Verdict == Refuted || !cs.local.Chunks.HasAll(k.SnapshotChunks()) || !k.Provenance.Merged && !history.AllApply(cs.VouchersOf(k), cs.Applier())
	})
}

// Again returns the purge, unless some records have nothing left that it named.
func (p pastPurge) Again(state *records.State) []Find {
	body := edit.PurgeAgain(state, p.Change)
	if body == nil {
		return nil
	}
	from := records.Origin{Author: p.Ref.Author, Seq: p.Ref.Seq, Rev: p.Ref.Hash}
	return []Find{{Batch: records.Batch{Origin: from, Body: body}, Follows: []format.Ref{p.Ref}}}
}

// Find is an edit that is to be copied.
type Find struct {
	records.Batch
	// Follows lists what must apply for the copy to. A device may have been removed unknown to this one,
	// and must not get a late edit or a false snapshot applied by having it signed anew.
	Follows []format.Ref
	// Snapshot is where its values were found, or nil.
	Snapshot *records.State
}

// Confirm compares a snapshot with the records that this device has merged for it.
func Confirm(snapshot, merged *records.State) Confirmation {
	if !merged.Confirms(snapshot) {
		return Confirmation{}
	}
	return Confirmation{true, merged.ConfirmsHistory(snapshot), merged.Forgotten()}
}
