package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// A sweep lasts a week, and any removal begins another. What sweeps have found and failed to find outlasts them.
// It is an entry of its own in Meta, so a backup has it too.

type found struct {
	Copies []*Sealed `cbor:"1,keyasint,omitempty"`
	// Grants names the Keys revisions from swept slots that the history lacks. Each is an entry of its own.
	Grants []format.Digest `cbor:"2,keyasint,omitempty"`
	// Opened are the deposits that were read to the end, until all that was in them is in the history.
	Opened []format.SweptWriter `cbor:"3,keyasint,omitempty"`
	// Word is what this device tells its peers. WordAt is when its Removals were set, and WordFrom is the counter of
	// the first statement that goes with the latest news in it.
	Word     format.Swept `cbor:"4,keyasint,omitzero"`
	WordAt   int64        `cbor:"5,keyasint,omitempty"`
	WordFrom uint64       `cbor:"6,keyasint,omitempty"`
	// Loss is the latest act by which a device went out without a successor. Unswept says that too few mailboxes have been read since.
	Loss    format.Hash `cbor:"7,keyasint,omitzero"`
	Unswept bool        `cbor:"8,keyasint,omitempty"`
	// Missed names the lost writers whose slots have expired unread.
	Missed []format.Digest `cbor:"20,keyasint,omitempty"`
	// Bound says that something was left out, since a bound was reached or a copy was cut.
	Bound bool `cbor:"10,keyasint,omitempty"`

	grants []*format.Revision
}

var foundKey = []byte("swept slots")

func grantKey(name format.Digest) []byte { return append([]byte("swept grant"), name[:]...) }

func (pl *Places) found() *found {
	if pl.finds == nil {
		pl.finds = decodeFound(pl.local.Tx.Optional(foundKey))
		for _, name := range pl.finds.Grants {
			var raw format.Signed
			if format.DecodeStored(pl.local.Tx.Optional(grantKey(name)), &raw) != nil {
				continue
			}
			if rev, err := format.ParseRevision(pl.local.Vault, raw); err == nil && rev.Kind == format.Keys {
				pl.finds.grants = append(pl.finds.grants, rev)
			}
		}
	}
	return pl.finds
}

// decodeFound takes nothing on trust, since any past member can have written a backup. What it leaves out is a doubt.
func decodeFound(data []byte) *found {
	f := new(found)
	if data != nil && format.DecodeStored(data, f) != nil {
		return &found{Bound: true}
	}
	count := len(f.Copies)
	f.Copies = slices.DeleteFunc(f.Copies[:min(count, maxSealedSlots)], func(s *Sealed) bool { return !s.isWithinBounds() })
	f.Bound = f.Bound || len(f.Copies) < count
	f.Grants = f.Grants[:min(len(f.Grants), maxShares*maxLostRevisions)]
	f.Opened, f.Word.Writers = f.Opened[:min(len(f.Opened), maxSealedSlots)], f.Word.Writers[:min(len(f.Word.Writers), format.MaxSwept)]
	return f
}

func (pl *Places) saveFound() {
	pl.local.Tx.Put(kv.Meta, foundKey, format.Encode(pl.finds))
	pl.local.Tx.Mark(txn.Status)
}

// inheritFound takes over what a folder's earlier store had found. Its word goes with its history, and so stays behind.
func (pl *Places) inheritFound(old *Places) {
	from, to := old.found(), pl.found()
	for _, s := range from.Copies {
		for _, key := range s.keys() {
			pl.local.Tx.Put(kv.Meta, key, slices.Clone(old.local.Tx.Optional(key)))
		}
		to.Copies = append(to.Copies, s)
	}
	for _, rev := range from.grants {
		pl.KeepGrant(rev)
	}
	to.Bound = to.Bound || from.Bound
	if pl.noteMissed(from.Missed...); old.isOverdue() {
		pl.noteMissed(old.lostWriters()...)
	}
	pl.saveFound()
}

// Grants returns the Keys revisions from swept slots.
func (pl *Places) Grants() []*format.Revision { return pl.found().grants }

// HasGrant reports whether a revision is among those.
func (pl *Places) HasGrant(rev *format.Revision) bool {
	return slices.Contains(pl.found().Grants, rev.Hash.Short())
}

// KeepGrant stores one. An edit that needs it may lie in another slot, which a later run of the program reads.
func (pl *Places) KeepGrant(rev *format.Revision) {
	if f := pl.found(); !pl.HasGrant(rev) {
		f.Grants, f.grants = append(f.Grants, rev.Hash.Short()), append(f.grants, rev)
		pl.local.Tx.Put(kv.Meta, grantKey(rev.Hash.Short()), format.Encode(&rev.Raw))
		pl.saveFound()
	}
}

// dropGrants follows the end of a sweep. An edit that still waits for its key has copies of them beside it.
func (pl *Places) dropGrants() {
	if f := pl.found(); f.Grants != nil {
		for _, name := range f.Grants {
			pl.local.Tx.Put(kv.Meta, grantKey(name), nil)
		}
		f.Grants, f.grants = nil, nil
		pl.saveFound()
	}
}

// NoteBound says that something was left out.
func (pl *Places) NoteBound() {
	if a := pl.sweep(); !pl.found().Bound && (a == nil || !a.NoCopies) {
		pl.found().Bound = true
		pl.saveFound()
	}
}

// IsUnswept reports whether too few mailboxes have been read since a device was lost, or too late.
func (pl *Places) IsUnswept() bool { return pl.found().Unswept || pl.found().Missed != nil }

// HasMissedSweep reports whether its slots have expired meanwhile.
func (pl *Places) HasMissedSweep() bool { return pl.found().Missed != nil || pl.isOverdue() }

// isOverdue goes by the time of day alone, since a device that is switched off hardly ages.
func (pl *Places) isOverdue() bool {
	loss := pl.trust.Get(pl.found().Loss)
	return pl.found().Unswept && (loss == nil || pl.isOld(loss.Revision))
}

// lostWriters names the devices that the latest loss has removed.
func (pl *Places) lostWriters() (names []format.Digest) {
	if loss := pl.trust.Get(pl.found().Loss); loss != nil {
		for _, c := range loss.Op.Cuts {
			if m := pl.trust.Roster().Get(c.Device); m != nil {
				names = append(names, format.NameOfWriter(m.LinkDH))
			}
		}
	}
	return names
}

func (pl *Places) noteMissed(names ...format.Digest) {
	f := pl.found()
	for _, name := range names {
		if !slices.Contains(f.Missed, name) && len(f.Missed) < format.MaxMembers {
			f.Missed = append(f.Missed, name)
			pl.saveFound()
		}
	}
}

// NoteExpired follows a slot of no peer's that a sweep finds expired. counterOf returns the counter of its statement, if a device wrote it.
// Offsets are far apart, so the slot is a lost device's if that counter is a little past the last of which this device has all.
func (pl *Places) NoteExpired(counterOf func(format.DeviceID) uint64) {
	const near = 1 << 20
	loss := pl.trust.Get(pl.found().Loss)
	if loss == nil || !pl.found().Unswept {
		return
	}
	for _, c := range loss.Op.Cuts {
		m := pl.trust.Roster().Get(c.Device)
		if m == nil {
			continue
		}
		name, counter := format.NameOfWriter(m.LinkDH), counterOf(m.ID)
		follows := func(w format.SweptWriter) bool {
			return w.Key == name && w.Counter < counter && counter-w.Counter < near
		}
		if slices.ContainsFunc(pl.found().Word.Writers, follows) {
			pl.noteMissed(name)
		}
	}
}

// endMissed ends the doubt about each such writer whose slots some device has read after all.
func (pl *Places) endMissed() {
	f := pl.found()
	read := func(name format.Digest) bool { return anyCovers(f.Word.Writers, name, format.AllCounters) }
	if slices.ContainsFunc(f.Missed, read) {
		if f.Missed = slices.DeleteFunc(f.Missed, read); len(f.Missed) == 0 {
			f.Missed = nil
		}
		pl.saveFound()
	}
	if lost := pl.lostWriters(); pl.isOverdue() && lost != nil && len(slices.DeleteFunc(lost, read)) == 0 {
		pl.endUnswept()
	}
}

func (pl *Places) endUnswept() {
	if f := pl.found(); f.Unswept {
		f.Unswept = false
		pl.saveFound()
	}
}

// GiveUpSweep is the owner's word that he does without what has not been read. It holds until the next removal.
func (pl *Places) GiveUpSweep() {
	pl.found().Unswept, pl.found().Missed = false, nil
	pl.saveFound()
	for _, a := range pl.unexpired() {
		if a.IsOwed() {
			a.GivenUp, a.Read = true, true
		}
	}
	if a := pl.sweep(); a != nil {
		pl.noteOwnSweep(a)
	}
	pl.local.Tx.Mark(txn.State)
}

// GiveUpSealed is his word that he does without the copies, and without what a bound has left out.
func (pl *Places) GiveUpSealed() {
	for _, s := range pl.Sealed() {
		pl.NoteHeard(s.Writer, format.AllCounters)
	}
	if a := pl.sweep(); a != nil { // Or the mailboxes that it has yet to read would raise the doubt again.
		a.NoCopies = true
		pl.local.Tx.Mark(txn.State)
	}
	pl.found().Bound = false
	pl.saveFound()
}
