package exchange

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica"
)

// A part expires a week after its upload, however often a head lists it, and an edit is of no use without those before it.
// So a device that adds to an old deposit sends the older pages again. Each takes its own place, so none is ever missing.

// renewAfter is how old pages get before they are sent again.
const renewAfter = 12 * time.Hour

// Renews reports whether old pages wait for a check-in.
func (b *Mailbox) Renews() bool { return len(b.aged) > 0 }

// olderThan takes a date in the future for one of any age.
func (b *Mailbox) olderThan(age time.Duration, wall int64) bool {
	return wall == 0 || wall > b.x.replica.Now() || b.x.replica.Since(wall) > age
}

// wordIsOld reports whether word of removals is to be sent again. It is small, and must last whether or not there are edits.
func (b *Mailbox) wordIsOld() bool { return b.olderThan(renewAfter, b.memory().WordAt) }

// expiry returns when a part that was uploaded at some time is gone. The mailbox stamped it a little before its answer came.
func expiry(uploaded int64) int64 { return uploaded + (wire.Retention - time.Minute).Milliseconds() }

// timeTo is negative for a time of day that has passed.
func (x *Exchange) timeTo(wall int64) time.Duration {
	return time.UnixMilli(wall).Sub(time.UnixMilli(x.replica.Now()))
}

// dateOf returns a time no later than the upload of a part that the mailbox has. One in the future says nothing.
func (b *Mailbox) dateOf(p *Part) int64 {
	if at := b.memory().Dates[b.partID(p)]; at <= b.x.replica.Now() {
		return at
	}
	return 0
}

// dateBrought follows the answer to a check-in.
func (b *Mailbox) dateBrought(sentAt int64) {
	for _, part := range b.brought {
		b.memory().DatePart(part.ID, sentAt)
	}
}

// dueAgain returns the pages that would expire long before those which a write adds. A backlog that this device keeps goes
// again as a whole before its first page expires, or halfway if that can be done unasked and its reader may soon be back.
func (b *Mailbox) dueAgain(w Write) []*Part {
	r, memory := b.x.replica, b.memory()
	held := slices.DeleteFunc(pagesOf(w.Plan.Parts), func(p *Part) bool { return !b.Holds(p) })
	old := slices.DeleteFunc(slices.Clone(held), func(p *Part) bool { return !b.olderThan(renewAfter, b.dateOf(p)) })
	adds := slices.ContainsFunc(pagesOf(w.Due), func(p *Part) bool { return !b.Lists(p) })
	within := func(left time.Duration) bool {
		return memory.KeptUntil != 0 && len(w.Due) > 0 && b.x.timeTo(memory.KeptUntil) < left
	}
	switch {
	case len(old) == 0 || b.exceedsQuota(): // Such a mailbox would drop a page, and not take it again.
	case adds && sizeOfParts(held) <= InlineLimit:
		return held
	case !b.olderThan(renewAfter, memory.GaveUpAt):
	case within(renewAfter):
		return old
	case adds || r.Statements.AlwaysOn() && within(wire.Retention/2+renewAfter):
		return slices.DeleteFunc(old, b.isForDrawer)
	}
	return nil
}

// undated returns the attachments that a mailbox has had since nobody knows when, as after an upgrade or a step of the clock.
// No date can be given for them until they have been sent again.
func (b *Mailbox) undated(parts []*Part) []*Part {
	return slices.DeleteFunc(slices.Clone(parts), func(p *Part) bool { return !p.Attachment || !b.Holds(p) || b.dateOf(p) != 0 })
}

// noteUndated has those sent again, after any old pages.
func (b *Mailbox) noteUndated(w Write) {
	if len(w.Due) == 0 || !b.olderThan(renewAfter, b.memory().GaveUpAt) {
		return
	}
	for _, p := range b.undated(w.Plan.needed()) {
		listed := slices.ContainsFunc(b.agedBulk, func(o *Part) bool { return o.ID == p.ID })
		if !listed && (b.resent == nil || *b.resent != b.partID(p)) {
			b.agedBulk = append(b.agedBulk, p)
		}
	}
}

// noteAged lists the pages that are due again. Nothing can pass a check-in, so it takes them only if they are few. Others go by NextAged.
func (b *Mailbox) noteAged(w Write) {
	switch again := b.dueAgain(w); {
	case len(again) == 0:
	case sizeOfParts(again) <= InlineLimit:
		b.aged = lists.Map(again, b.partID)
	default:
		b.agedBulk = slices.DeleteFunc(again, func(p *Part) bool { return b.resent != nil && *b.resent == b.partID(p) })
		slices.SortStableFunc(b.agedBulk, func(p, o *Part) int { return cmp.Compare(p.Size, o.Size) })
	}
}

// takeAged returns those, unless something new would wait behind them.
func (b *Mailbox) takeAged(w Write) (again []*Part) {
	if len(b.aged) == 0 || len(w.Inline) > 0 {
		return nil
	}
	for _, p := range w.Plan.Parts {
		if slices.Contains(b.aged, b.partID(p)) && b.Holds(p) {
			again = append(again, p)
		}
	}
	b.aged = nil
	return again
}

// bulkRenewal is the old pages that are too many for a check-in.
type bulkRenewal struct {
	agedBulk []*Part      // the smallest first, which show what the link can carry
	resent   *wire.PartID // the one that has yet to be answered
}

// isForDrawer reports whether all who lack a part have been silent for so long that it is not worth megabytes a day.
func (b *Mailbox) isForDrawer(p *Part) bool {
	return !slices.ContainsFunc(p.For, func(peer *replica.Peer) bool { return !b.x.isInDrawer(peer) })
}

func (x *Exchange) isInDrawer(p *replica.Peer) bool {
	return x.replica.Contact.Silence(p) >= 2*wire.Retention
}

// NextAged returns the page of a large backlog that is to be sent again next, or nil.
func (b *Mailbox) NextAged() *Part {
	for ; len(b.agedBulk) > 0; b.agedBulk = b.agedBulk[1:] {
		if p := b.agedBulk[0]; b.Lists(p) && b.Holds(p) {
			return p
		}
	}
	return nil
}

// Resend returns the request for that page, or nil if what it held has been erased.
// It goes whole: a first range would replace the page, and a visit that was then cut short would leave less than it found.
func (b *Mailbox) Resend() *wire.Upload {
	p := b.NextAged()
	request := b.Upload(p, 0, int(p.Size))
	if b.agedBulk = b.agedBulk[1:]; request != nil {
		b.resent = &request.Part
	}
	return request
}

// TakeResent reports whether an answer is the one to that request.
func (b *Mailbox) TakeResent(u *wire.Uploaded) bool {
	if b.resent == nil || *b.resent != u.Part {
		return false
	}
	b.resent = nil
	return true
}

// ForgetAged gives up the rest for now.
func (b *Mailbox) ForgetAged() { b.agedBulk, b.memory().GaveUpAt = nil, b.x.replica.Now() }
