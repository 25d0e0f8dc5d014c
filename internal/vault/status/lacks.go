package status

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
)

// Lack is something that a device knows that it does not have, or does not show.
type Lack struct {
	Reason Reason
	// Device has what is lacking, or caused the lack. It is zero if no one device is known to.
	Device format.DeviceID
	// Count is of edits, records, held values or chunks. It is zero if they cannot be counted.
	Count int
	// Coming says that a running round is fetching it. Only package core can tell.
	Coming bool
	// Final says that no further reading of mailboxes will bring it.
	Final bool
}

// Reason says what is lacking. Backups and programs rely on the values.
type Reason string

// The library's constants explain these.
const (
	Moved           Reason = "moved"
	Unpaired        Reason = "unpaired"
	Joining         Reason = "joining"
	Restored        Reason = "restored"
	RestoredSponsor Reason = "restored-sponsor"
	OwnSlots        Reason = "own-slots"
	Held            Reason = "held"
	Rival           Reason = "rival"
	PastCut         Reason = "past-cut"
	Behind          Reason = "behind"
	CopyAhead       Reason = "copy-ahead"
	TwinAhead       Reason = "twin-ahead"
	Unopened        Reason = "unopened"
	Unapproved      Reason = "unapproved"
	Unvouched       Reason = "unvouched"
	Lost            Reason = "lost"
	Rotted          Reason = "rotted"
	NoHistory       Reason = "no-history"
	NoKey           Reason = "no-key"
	NewerFormat     Reason = "newer-format"
	Attachments     Reason = "attachments"
	Unmet           Reason = "unmet"
	Unswept         Reason = "unswept"
	Sealed          Reason = "sealed"
)

// Scope says what a lack casts doubt on.
type Scope string

const (
	// OfValue is reason to think that a value which is shown is not the present one.
	OfValue Scope = "value"
	// OfVault is an edit that has not come or cannot be read, and may be to any record.
	OfVault Scope = "vault"
	// OfFiles leaves every field as it is shown. Only a copy of the whole vault falls short.
	OfFiles Scope = "files"
	// OfRound is a sign that nobody has signed. It fails a round, and casts doubt on nothing.
	OfRound Scope = "round"
)

// Scope is OfVault for a reason that only a later release knows.
func (r Reason) Scope() Scope {
	switch r {
	case Moved, Unpaired, Joining, Restored, RestoredSponsor, OwnSlots, Held, Rival, PastCut, Rotted:
		return OfValue
	case Attachments:
		return OfFiles
	case Unmet:
		return OfRound
	}
	return OfVault
}

// IsOfSomeRecords reports whether what is not shown is stored all the same, and the records that it bears on say so themselves.
func (r Reason) IsOfSomeRecords() bool { return r == Held || r == Rival }

// shortensNoCopy reports whether a copy of the vault is whole in spite of it.
func (r Reason) shortensNoCopy() bool { return r == Unvouched || r.Scope() == OfRound }

// Lacks is the one account of what the device knows that it lacks, the gravest first. Being offline is not in it, nor a peer's silence.
// It merges no records, so while they are locked it goes by headers and by what they last showed.
func (rp *Reporter) Lacks() (all []Lack) {
	add := func(applies bool, l Lack) {
		if applies {
			all = append(all, l)
		}
	}
	count := func(r Reason, n int) { add(n > 0, Lack{Reason: r, Count: n}) }
	paired, joining, restored := rp.trust.Self().Paired(), rp.local.Joining != nil, rp.local.IsRestored()

	mover, moved := rp.current.Mover()
	add(moved, Lack{Reason: Moved, Device: mover})
	add(!paired, Lack{Reason: Unpaired})
	add(joining, Lack{Reason: Joining})
	add(restored, Lack{Reason: Restored})
	add(!restored && rp.rollback.KnowsOnlyRestoredSponsor(), Lack{Reason: RestoredSponsor})
	slotsUnread, slotsMissed := rp.unread.OwnSlots()
	add(paired && !restored && slotsUnread, Lack{Reason: OwnSlots, Final: slotsMissed})
	count(Held, rp.heldNow())
	for _, f := range rp.findings.That(findings.IsPastCut) {
		add(!f.Acknowledged, Lack{Reason: PastCut, Device: f.Devices[0]})
	}
	add(!restored && rp.rollback.MayHaveLostEdits(), Lack{Reason: Lost})

	for _, p := range rp.peers.All() {
		switch ahead := rp.local.Graph.Lag(p.Frontier); {
		case !paired: // No peer will send it anything.
		case ahead > 0:
			add(true, Lack{Reason: Behind, Device: p.ID, Count: ahead})
		case rp.unread.LeftUnopened(p):
			add(true, Lack{Reason: Unopened, Device: p.ID})
		case rp.contact.AwaitsOvertaken(p):
			add(true, Lack{Reason: CopyAhead, Device: p.ID})
		}
	}
	twin := rp.rollback.Twin()
	add(!restored && (rp.rollback.AwaitsAnnounced() || twin != nil && !rp.local.Graph.HoldsAll(twin.Frontier)), Lack{Reason: TwinAhead})
	for _, m := range rp.strangers.Unapproved() {
		add(paired && !rp.strangers.RenewedAlone(), Lack{Reason: Unapproved, Device: m.ID})
	}
	for _, m := range rp.strangers.Unvouched() {
		add(paired, Lack{Reason: Unvouched, Device: m.ID})
	}

	sweep := rp.unread.Sweep()
	add(paired && !joining && sweep.Unswept, Lack{Reason: Unswept, Final: sweep.Missed})
	add(paired && (sweep.Sealed > 0 || sweep.Bound), Lack{Reason: Sealed, Count: sweep.Sealed})

	unread, rotted := rp.Unread(), rp.basis.RestsOnRot()
	add(rotted, Lack{Reason: Rotted})
	all = append(all, unread.Lacks()...)
	if !rotted {
		count(Attachments, rp.wanted.ChunksLacked())
	}
	count(Rival, rp.current.Rivals())
	add(rp.unread.HasUnmet(), Lack{Reason: Unmet})
	return all
}

// Lacks sorts the edits that cannot be read by what they wait for.
func (u Unread) Lacks() []Lack {
	all := []Lack{{Reason: NoHistory, Count: u.Absent}, {Reason: NoKey, Count: u.Unreadable - u.Absent}, {Reason: NewerFormat, Count: u.Newer}}
	return slices.DeleteFunc(all, func(l Lack) bool { return l.Count <= 0 })
}

func (rp *Reporter) heldNow() int {
	if !rp.current.Merged() {
		return rp.HeldCount()
	}
	_, _, held := rp.current.State().Counts()
	return held
}

// OfReads leaves those of which whoever reads a record must hear.
func OfReads(all []Lack) []Lack {
	return slices.DeleteFunc(all, func(l Lack) bool { return l.Coming || l.Reason.Scope() == OfFiles || l.Reason.Scope() == OfRound })
}

// OfExport leaves those by which the records, as they are shown now, fall short. An export names its missing attachments itself.
func OfExport(all []Lack) []Lack {
	return slices.DeleteFunc(all, func(l Lack) bool { return l.Reason.Scope() == OfFiles || l.Reason.shortensNoCopy() })
}

// OfBackup leaves those by which a copy of all that is stored falls short. It has the held values, and rival records.
// It also has the duty of an unfinished sweep, so a recovery from it reads the same mailboxes, or says that it is too late.
func OfBackup(all []Lack) []Lack {
	return slices.DeleteFunc(all, func(l Lack) bool {
		return l.Reason.IsOfSomeRecords() || l.Reason.shortensNoCopy() || l.Reason == Unswept && !l.Final
	})
}
