package transfer

import (
	"bytes"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A record is found again from its own changes, and never from a merge of the whole past: that would mix it with
// records that had its path, its family or its ID at another time. A purge names the changes that its author had,
// so those are the record as it stood. Where no purge is known, as after a gap or a false checkpoint, the
// record is what an earlier snapshot had and a later one lacks.

// Vanished gathers every change that a device still has, to find the records of which the present has no trace.
type Vanished struct {
	// Unseen returns the edits that are known to exist and have not been added.
	Unseen func() []records.Origin
	// Partial says that a change which a purge names may be missing although no snapshot has let go of it.
	Partial bool

	present *records.State
	relics  map[codec.ChangeID]*relic // also under their second IDs
	all     []*relic
	// saw has, for each snapshot in turn, the test of whether it was made with knowledge of a revision.
	saw     []func(records.Origin) bool
	authors []format.DeviceID // of those snapshots
	scratch []byte
	// imported lists the present records by their fingerprints; nil until needed.
	imported map[string][]*records.Merged
}

// relic is the best copy of a change. Its dead writes are those of that copy.
type relic struct {
	records.Change
	written bool   // it has come in an edit
	retired uint64 // the writes that are dead in any snapshot
	until   int    // the number of snapshots up to the last that has it
}

// SearchPurged starts a search for what s has lost. Add all edits first, and then the snapshots, oldest first.
func SearchPurged(s *records.State) *Vanished {
	return &Vanished{Unseen: func() []records.Origin { return nil }, present: s, relics: map[codec.ChangeID]*relic{}}
}

// AddEdit adds the changes of an edit.
func (v *Vanished) AddEdit(b records.Batch) {
	changes := b.Decode(&v.scratch)
	for i := range changes {
		v.add(&changes[i], true)
	}
}

// AddSnapshot adds the changes of a snapshot, but for those of the revisions that skip reports. The base gives
// only its author and its tests. A malformed piece is left out, and spoils no other.
func (v *Vanished) AddSnapshot(base records.Base, pieces [][]byte, skip func(records.Origin) bool) {
	v.saw, v.authors = append(v.saw, base.Saw), append(v.authors, base.Author)
	for _, base.Snapshot = range pieces {
		changes, _ := base.Changes()
		for _, c := range changes {
			if !skip(c.Source().Origin) {
				r := v.add(c, false)
				r.retired, r.until = r.retired|c.DeadWrites(), len(v.saw)
			}
		}
	}
}

// add keeps the first copy of a change, since a later snapshot may be a thief's, unless another has more of it.
func (v *Vanished) add(c *records.Change, written bool) *relic {
	r := v.relics[c.ID()]
	if r == nil {
		r = &relic{Change: c.Detached(), written: written}
		if v.relics[c.ID()], v.all = r, append(v.all, r); c.Alias() != nil && v.relics[*c.Alias()] == nil {
			v.relics[*c.Alias()] = r
		}
		return r
	}
	if r.DeadWrites() != 0 && !bytes.Equal(r.Raw(), c.Raw()) {
		if ours, theirs := r.Blanks(), c.Blanks(); ours != theirs && theirs&^ours == 0 {
			r.Change = r.With(bytes.Clone(c.Raw()), c.DeadWrites())
		}
	}
	// Whether a stored edit applies is known here, whatever a snapshot says of it.
	if c.Source().Compare(r.Source()) < 0 && (!r.written || c.Source().Origin != r.Source().Origin) {
		r.Change = r.CarriedBy(*c.Source())
	}
	return r
}

// Changes yields all that have been added, each in its best copy. It takes no purge on the word of a snapshot, which may be a thief's.
func (v *Vanished) Changes(yield func(*records.Change) bool) {
	for _, r := range v.all {
		_, lists := r.Find(codec.KeyErased)
		if (r.written || !lists && !r.IsPurge()) && !yield(&r.Change) {
			return
		}
	}
}
