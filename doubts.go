package keystead

import (
	"fmt"
	"slices"
	"strings"

	"keystead.example/keystead/internal/device/wording"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/status"
)

// Doubt is something that this device knows that it lacks, so that what it shows may be out of date.
// Being offline is no doubt, nor is a peer's silence, a conflict, or an edit that is being fetched. A Doubt holds no secret.
type Doubt struct {
	Reason DoubtReason `json:"reason"`
	Scope  DoubtScope  `json:"scope"`
	// Device has what is lacking, or caused the lack, if one device is known to.
	Device   string `json:"device,omitempty"`
	DeviceID string `json:"device_id,omitempty"`
	// Count is of the edits or held values, if they can be counted.
	Count int `json:"count,omitempty"`
	// Fields names, in a record's DoubtHeld, those that have a held value. Any other doubt is about every field.
	Fields []string `json:"fields,omitempty"`
	// What says it in a clause. Next is how a person ends it, with a command that needs no network, and Remedy how a program does.
	What   string `json:"what"`
	Next   string `json:"next"`
	Remedy Remedy `json:"remedy"`
}

// DoubtScope says how far a Doubt goes.
type DoubtScope string

// The scopes.
const (
	// ScopeValue: there is reason to think that the value shown is not the present one. Do not use it unasked.
	ScopeValue = DoubtScope(status.OfValue)
	// ScopeVault: an edit has been announced and has not come, or cannot be read. It may be to any record. Warn, and go on.
	ScopeVault = DoubtScope(status.OfVault)
	// ScopeFiles: every field is as shown. Only a backup has such a doubt.
	ScopeFiles = DoubtScope(status.OfFiles)
)

// DoubtReason says what is lacking. A later release may add others.
type DoubtReason string

// The reasons of ScopeValue.
const (
	DoubtMoved           = DoubtReason(status.Moved)           // the owner has moved to a new vault, with a new paper key
	DoubtUnpaired        = DoubtReason(status.Unpaired)        // this device is removed or suspended
	DoubtJoining         = DoubtReason(status.Joining)         // it has yet to receive the whole vault
	DoubtRestored        = DoubtReason(status.Restored)        // it is an older copy, and has not caught up
	DoubtRestoredSponsor = DoubtReason(status.RestoredSponsor) // all that it has came from such a copy
	DoubtOwnSlots        = DoubtReason(status.OwnSlots)        // it was such a copy, and has yet to read what it had left in mailboxes; Acknowledge with the reason gives that up
	DoubtHeld            = DoubtReason(status.Held)            // a held value may be newer
	DoubtPastCut         = DoubtReason(status.PastCut)         // edits apply that Device may have made after its removal
	DoubtRotted          = DoubtReason(status.Rotted)          // the records need data that has rotted on the disk
	DoubtRival           = DoubtReason(status.Rival)           // another record was given this one's path
)

// The reasons of ScopeVault, and the one of ScopeFiles.
const (
	DoubtBehind      = DoubtReason(status.Behind)      // Device has said that it has changes which have not come
	DoubtCopyAhead   = DoubtReason(status.CopyAhead)   // so has another copy of Device's folder
	DoubtTwinAhead   = DoubtReason(status.TwinAhead)   // so has another copy of this folder
	DoubtUnopened    = DoubtReason(status.Unopened)    // Device left changes before it had heard of this one's keys
	DoubtUnapproved  = DoubtReason(status.Unapproved)  // Device waits for approval, and its changes with it
	DoubtUnvouched   = DoubtReason(status.Unvouched)   // Device was paired through one that was removed here, and may be a thief's
	DoubtLost        = DoubtReason(status.Lost)        // its store was damaged or put back, and no other device has made that good
	DoubtUnswept     = DoubtReason(status.Unswept)     // too few mailboxes have been read since a device was removed; Acknowledge with the reason gives that up
	DoubtSealed      = DoubtReason(status.Sealed)      // what such a device left cannot be opened here, or is too much; likewise
	DoubtNoHistory   = DoubtReason(status.NoHistory)   // stored edits wait for more history
	DoubtNoKey       = DoubtReason(status.NoKey)       // or for their key
	DoubtNewerFormat = DoubtReason(status.NewerFormat) // or for a later release
	DoubtAttachments = DoubtReason(status.Attachments) // parts of attachments have not come
)

// Doubts lists doubts, the gravest first.
type Doubts []Doubt

// About returns the doubts of ScopeValue that bear on any of some fields, or with no fields, on any at all.
func (all Doubts) About(fields ...string) Doubts {
	bears := func(held string) bool {
		return held == FieldState || held == FieldPurge || held == FieldPath || slices.ContainsFunc(fields, func(f string) bool { return names.Same(f, held) })
	}
	return slices.DeleteFunc(slices.Clone(all), func(d Doubt) bool {
		return d.Scope != ScopeValue || len(fields) > 0 && len(d.Fields) > 0 && !slices.ContainsFunc(d.Fields, bears)
	})
}

// String says them all on one line.
func (all Doubts) String() string {
	return strings.Join(lists.Map(all, func(d Doubt) string { return d.What }), "; ")
}

// warnings says them of a copy of the whole vault.
func (all Doubts) warnings() []string {
	return lists.OrEmpty(lists.Map(all, func(d Doubt) string {
		if d.Scope == ScopeFiles || status.Reason(d.Reason).IsOfSomeRecords() {
			return d.What
		}
		return d.What + ", so records may be missing or out of date"
	}))
}

// DoubtError is the ErrNotFound of a device that may only lack the record, or the ErrPartial of a backup.
// If a doubt is of ScopeValue, it is an ErrDoubt too.
type DoubtError struct {
	Err    error
	Doubts Doubts
}

func (e *DoubtError) Error() string { return fmt.Sprintf("%v, but %v", e.Err, e.Doubts) }

func (e *DoubtError) Unwrap() []error {
	if len(e.Doubts.About()) > 0 {
		return []error{e.Err, ErrDoubt}
	}
	return []error{e.Err}
}

// qualify adds the doubts, if there are any, to the error for something that is not there.
func (all Doubts) qualify(err error) error {
	if len(all) == 0 {
		return err
	}
	return &DoubtError{err, all}
}

// Doubts is Status.Doubts, and much quicker, unless edits have come that nothing has read yet. While locked it goes by
// the records as they were last read.
func (v *Vault) Doubts() (all Doubts, err error) {
	v.driver.CountRecords()
	err = v.driver.View(func(c *core.Core) error {
		all = doubtsOf(c, status.OfReads(c.Lacks()))
		return nil
	})
	return all, err
}

var doubtRemedies = map[status.Reason]Remedy{
	status.Moved: RemedyJoin, status.Unpaired: RemedyJoin, status.Held: RemedyReviewHeld, status.NewerFormat: RemedyUpgrade,
	status.Unapproved: RemedyApproveOrRemove, status.Unvouched: RemedyApproveOrRemove,
	status.Lost: RemedyAcknowledge, status.PastCut: RemedyAcknowledge, status.Rival: RemedyResolve,
}

// doubtsOf puts lacks into words. It needs the lock.
func doubtsOf(c *core.Core, lacks []status.Lack) Doubts {
	return lists.OrEmpty(lists.Map(lacks, func(l status.Lack) Doubt {
		w := wording.Lack(c, l)
		d := Doubt{Reason: DoubtReason(l.Reason), Scope: DoubtScope(l.Reason.Scope()), Count: l.Count, What: w.What, Next: w.Next, Remedy: RemedySync}
		if remedy, ok := doubtRemedies[l.Reason]; ok {
			d.Remedy = remedy
		}
		if w.Device != "" {
			d.Device, d.DeviceID = w.Device, l.Device.String()
		}
		return d
	}))
}

// ofEveryRecord returns the lacks that each record is told of. One has its own word of what is held, and of its rivals. It needs the lock.
func ofEveryRecord(c *core.Core) []status.Lack {
	return slices.DeleteFunc(status.OfReads(c.Lacks()), func(l status.Lack) bool { return l.Reason.IsOfSomeRecords() })
}

// leftBehind says what a device that leaves its vault knows of there, and cannot take along. It needs the lock.
func leftBehind(c *core.Core) []string {
	return doubtsOf(c, slices.DeleteFunc(status.OfBackup(c.Lacks()), func(l status.Lack) bool {
		return l.Reason == status.Moved || l.Reason == status.Unpaired // Leaving is what ends those.
	})).warnings()
}

// doubtsChanged reports whether every record's doubts are other than when it was last called. It needs the lock.
func (v *Vault) doubtsChanged() bool {
	c := v.driver.Core()
	if c.Replica.Author() == nil {
		return false // No record can be read.
	}
	now := ofEveryRecord(c)
	changed := !slices.EqualFunc(now, v.doubted, func(a, b status.Lack) bool { return a.Reason == b.Reason && a.Device == b.Device })
	v.doubted = now
	return changed
}

// ownDoubts returns those that no other record shares.
func (r Record) ownDoubts() (all Doubts) {
	if len(r.Held) > 0 {
		all = append(all, heldDoubt("an edit to its "+strings.Join(r.Held, ", ")+" is held", r.Held))
	}
	for _, rival := range r.Rivals {
		all = append(all, Doubt{
			Reason: DoubtRival, Scope: ScopeValue, What: fmt.Sprintf("another record was given its path, and is shown as %q", rival),
			Next: wording.NextIfRival, Remedy: RemedyResolve,
		})
	}
	return all
}

func heldDoubt(what string, fields []string) Doubt {
	return Doubt{Reason: DoubtHeld, Scope: ScopeValue, Count: len(fields), Fields: fields, What: what, Next: wording.NextIfHeld, Remedy: RemedyReviewHeld}
}
