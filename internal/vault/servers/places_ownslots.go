package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/txn"
)

// The slots of a device's present keys may have edits that a restore has made it forget. A device that knows of the restore is in
// doubt until its sweep has read them. A disk that is put back whole does not know, so any device goes back to a site that it has
// left without having read it since it started. See journal/own-slots.md.

// ownSlotNotes is what is stored about those slots.
type ownSlotNotes struct {
	// Unread says that the sweep after a restore has read too few. Missed says that such a sweep's week has ended so.
	Unread bool `cbor:"1,keyasint,omitempty"`
	Missed bool `cbor:"2,keyasint,omitempty"`
	// Where names the mailboxes in which the slots counted when the device last went online.
	Where format.Digest `cbor:"3,keyasint,omitzero"`
}

// OwnSlotsUnread reports whether a restored device has read too few of its slots, and whether those have expired meanwhile.
func (pl *Places) OwnSlotsUnread() (unread, missed bool) {
	notes, a := pl.state.OwnSlots, pl.sweep()
	return notes.Unread || notes.Missed, notes.Missed || notes.Unread && (a == nil || !a.Own)
}

// noteOwnSweep follows a sweep's progress, and comes before a new one takes the place of the last.
func (pl *Places) noteOwnSweep(a *Abandoned) {
	notes := pl.state.OwnSlots
	_, notes.Missed = pl.OwnSlotsUnread()
	if notes.Unread = a.Own && a.IsOwed(); notes != pl.state.OwnSlots {
		pl.state.OwnSlots = notes
		pl.local.Tx.Mark(txn.State | txn.Status)
	}
}

// endOwnSweep follows a reading. Once the device has caught up it knows every site, so no later one can have such slots.
func (pl *Places) endOwnSweep(a *Abandoned, enough bool) {
	if a.Own && enough && !pl.local.IsRestored() {
		pl.noteOwnSweep(&Abandoned{})
		a.Own = false
		pl.local.Tx.Mark(txn.State)
	}
}

// OwesOwnSlots reports whether the device knows that its slots may have edits which it lacks, and can still read them.
func (pl *Places) OwesOwnSlots() bool {
	return pl.state.OwnSlots.Unread && pl.sweep() != nil
}

// GiveUpOwnSlots is the owner's word that he does without what they may have. The sweep goes on if a removed device's slots are owed too.
func (pl *Places) GiveUpOwnSlots() {
	if !pl.IsUnswept() {
		pl.GiveUpSweep()
	} else if a := pl.sweep(); a != nil {
		a.Own = false
	}
	pl.state.OwnSlots.Unread, pl.state.OwnSlots.Missed = false, false
	pl.local.Tx.Mark(txn.State)
}

// NoteWhereabouts takes a name for the mailboxes in which this device's slots count now, and reports whether those were others before.
// Unless it has read the earlier ones since it started, it goes back there for up to a week. No sync fails for that, since new
// servers are what one does about dead ones.
func (pl *Places) NoteWhereabouts(where format.Digest, readEarlier bool) (moved bool) {
	notes := &pl.state.OwnSlots
	if notes.Where == where {
		return false
	}
	if moved, notes.Where = notes.Where != (format.Digest{}), where; moved && !readEarlier && pl.trust.Self().Paired() {
		a := pl.ownSlots()
		a.Present = true
		pl.state.Abandoned = append(slices.DeleteFunc(pl.unexpired(), func(o *Abandoned) bool { return o.Present }), a)
		pl.sweeps++
		pl.local.Tx.Mark(txn.State)
	}
	pl.observer.Unsaved(false)
	return moved
}
