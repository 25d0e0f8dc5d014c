package link

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// spareBacklog is the room for small parts in a second mailbox's first answer. It is enough for an edit or two.
const spareBacklog = 2 << 10

// Box is an open mailbox. It has one read or check-in outstanding at a time.
type Box struct {
	*exchange.Mailbox
	Stamp gauge.Stamp // of the latest request
	Arrival

	// When to read it, to consider writing it, and to hold peers' receipts against it.
	ReadAt, ReviewAt, RecheckAt time.Duration
	Noticed                     bool   // ReadAt is only for a notice, which other news may explain
	WantsDeposits               bool   // the next read asks for every head
	ReadChanges                 uint64 // what this device held at the last such read
	Share                       bool   // the next check-in passes on receipts
	Witness                     bool   // it does so on standby too, and has peers told
	Fruitless                   bool   // the last read for a notice showed nothing

	SentAt, LateAt, DeadAt time.Duration
	BacklogBy              time.Duration // until when others wait for the small parts that it was asked for
	hedged                 bool          // its first read asked for a few of them all the same
	Heavy                  bool          // the outstanding request carries parts

	RestUntil time.Duration // before which its notices give way to pages

	StrangersAfter time.Duration // when the heads that were put off are checked

	Pending     []*exchange.Part // listed, and yet to be uploaded
	Unannounced bool             // parts have been finished since the last check-in
	Reoffered   bool             // a deposit that did not serve its reader has been offered again
	ShowBy      time.Duration    // when the sizes of a supplier's parts are overdue
	InheritBy   time.Duration    // when a range of what another folder has left in its slot is overdue
	TwinVersion uint64           // of the letter left here for a twin
	Forwarded   format.Digest    // the acts that this device held when it last left the later lists here
	Full        bool             // it has refused a check-in or a part, and has not taken all since
	Pause       clock.Retry      // after it has refused or lost parts
}

// NoteLimit follows an answer. A quota is no sign of a full mailbox: every one has that, and plans keep to it.
func (b *Box) NoteLimit(limit wire.Limit) { b.Full = b.Full || limit != 0 && limit != wire.LimitQuota }

// OnlyAttachments reports whether no revisions wait to be uploaded.
func (b *Box) OnlyAttachments() bool {
	return !slices.ContainsFunc(b.Pending, func(p *exchange.Part) bool { return !p.Attachment && !b.Holds(p) })
}

// BoxWorking reports whether a mailbox has work under way that a round should wait for.
func (t *Table) BoxWorking(b *Box) bool {
	if b.AwaitsReply() && t.clock.Within(b.SentAt, tuning.LiveFor+2*t.Patience()) {
		return true // Its head will not be shown again.
	}
	if b.HasPutOff() || b.Inherits() || b.AwaitsShow() {
		return true
	}
	if b.Outstanding() {
		return b.Heavy
	}
	return b.ReadAt != 0 || b.RecheckAt != 0 || b.ReviewAt != 0 && b.ReviewAt <= t.clock.Now+tuning.HeadStart
}

// ReviewBoxes has every mailbox considered for a write within a while.
func (t *Table) ReviewBoxes(within time.Duration) {
	for _, l := range t.All {
		if l.Box != nil {
			t.clock.Sooner(&l.Box.ReviewAt, within)
		}
	}
}

// ReviewUploads follows a change that may make an upload needless.
func (t *Table) ReviewUploads() {
	if t.Any(func(l *Link) bool { return l.Box != nil && len(l.Box.Pending) > 0 }) {
		t.ReviewBoxes(0)
	}
}

// Writes reports whether a link is the one by which its box is written. Two server lists can give two
// ways to one mailbox, and each check-in would drop the parts that the other had brought.
func (t *Table) Writes(l *Link) bool {
	rival := func(o *Link) bool { return o.Channel == l.Channel && o.Box != nil && o.Works() }
	if l.Standby && t.Any(func(o *Link) bool { return rival(o) && !o.Standby }) {
		return false
	}
	return t.All[slices.IndexFunc(t.All, func(o *Link) bool { return o == l || rival(o) && o.Standby == l.Standby })] == l
}

// AwaitsBacklog reports whether a mailbox has just been asked for small parts, so that no other source need be.
func (t *Table) AwaitsBacklog() bool {
	return t.Any(func(l *Link) bool { return l.Box != nil && l.Box.BacklogBy > t.clock.Now })
}

// AllowForBacklog follows an answer. If that was late, another's small parts may be just behind it on a
// narrow link. They are worth a wait where fetching them from this mailbox would take a dial.
func (t *Table) AllowForBacklog(answered *Link) {
	took := t.clock.Now - answered.Box.SentAt
	for _, l := range t.All {
		if b := l.Box; answered.Leased && b != nil && b.BacklogBy != 0 {
			b.BacklogBy = max(b.BacklogBy, b.SentAt+min(3*took, tuning.LiveFor))
		}
	}
}

// IsAnswering reports whether part of a mailbox's first answer has come by datagram, or its handshake has just ended.
// Further mailboxes that were asked now would only send the same behind it.
func (t *Table) IsAnswering(l *Link) bool {
	switch {
	case l.Box == nil || l.Box.Answered():
		return false
	case l.Leased:
		return l.Welcomed && t.clock.Within(l.Box.SentAt, tuning.LiveFor)
	}
	return !l.Welcomed && t.clock.Within(l.Box.SentAt, min(t.Patience(), tuning.LiveFor))
}

// Hedge has a second mailbox send a short backlog too, so that one lost datagram does not cost a wake a round trip.
// One on standby is asked for no more than that, since it would only repeat what the usual ones have sent.
func (t *Table) Hedge(l *Link, read *wire.ReadBox) *wire.ReadBox {
	hedged := func(o *Link) bool { return o.Box != nil && o.Box.hedged && !o.Box.Answered() }
	if l.Leased && read.Backlog == 0 && !l.Box.Answered() && !t.Any(hedged) {
		read.Backlog, l.Box.hedged = spareBacklog, true
	}
	if l.Standby {
		read.Backlog = min(read.Backlog, spareBacklog)
	}
	return read
}
