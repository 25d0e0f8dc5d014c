package records

import (
	"bytes"

	"keystead.example/keystead/internal/proto/format"
)

// A record is found again from its own changes, and never from a merge of the whole past: that would mix it with
// records that had its path, its family or its ID at another time. A purge names the changes that its author had,
// so those are the record as it stood. Where no purge is known, as after a gap or a false checkpoint, the
// record is what an earlier snapshot had and a later one lacks.

// Vanished gathers every change that a device still has, to find the records of which the present has no trace.
type Vanished struct {
	// Unseen returns the edits that are known to exist and have not been added.
	Unseen func() []Origin
	// Partial says that a change which a purge names may be missing although no snapshot has let go of it.
	Partial bool

	present *State
	relics  map[changeID]*relic // also under their second IDs
	all     []*relic
	// saw has, for each snapshot in turn, the test of whether it was made with knowledge of a revision.
	saw     []func(Origin) bool
	authors []format.DeviceID // of those snapshots
	scratch []byte
	// imported lists the present records by their fingerprints; nil until needed.
	imported map[string][]*record
}

// relic is the best copy of a change. Its dead writes are those of that copy.
type relic struct {
	change
	written bool   // it has come in an edit
	retired uint64 // the writes that are dead in any snapshot
	until   int    // the number of snapshots up to the last that has it
}

// Vanished starts a search for what s has lost. Add all edits first, and then the snapshots, oldest first.
func (s *State) Vanished() *Vanished {
	return &Vanished{Unseen: func() []Origin { return nil }, present: s, relics: map[changeID]*relic{}}
}

// AddEdit adds the changes of an edit.
func (v *Vanished) AddEdit(b Batch) {
	changes := b.decode(&v.scratch)
	for i := range changes {
		v.add(&changes[i], true)
	}
}

// AddSnapshot adds the changes of a snapshot, but for those of the revisions that skip reports. The base gives
// only its author and its tests. A malformed piece is left out, and spoils no other.
func (v *Vanished) AddSnapshot(base Base, pieces [][]byte, skip func(Origin) bool) {
	v.saw, v.authors = append(v.saw, base.Saw), append(v.authors, base.Author)
	for _, base.Snapshot = range pieces {
		changes, _ := base.changes()
		for _, c := range changes {
			if !skip(c.src.Origin) {
				r := v.add(c, false)
				r.retired, r.until = r.retired|c.dead, len(v.saw)
			}
		}
	}
}

// add keeps the first copy of a change, since a later snapshot may be a thief's, unless another has more of it.
func (v *Vanished) add(c *change, written bool) *relic {
	r := v.relics[c.id]
	if r == nil {
		src := *c.src // Neither it nor raw may keep a whole snapshot in memory.
		r = &relic{change: change{id: c.id, alias: c.alias, dead: c.dead, raw: bytes.Clone(c.raw), src: &src}, written: written}
		if v.relics[c.id], v.all = r, append(v.all, r); c.alias != nil && v.relics[*c.alias] == nil {
			v.relics[*c.alias] = r
		}
		return r
	}
	if r.dead != 0 && !bytes.Equal(r.raw, c.raw) {
		if ours, theirs := r.blanks(), c.blanks(); ours != theirs && theirs&^ours == 0 {
			r.raw, r.dead = bytes.Clone(c.raw), c.dead
		}
	}
	// Whether a stored edit applies is known here, whatever a snapshot says of it.
	if c.src.compare(r.src) < 0 && (!r.written || c.src.Origin != r.src.Origin) {
		r.src = new(*c.src)
	}
	return r
}
