package exchange

import (
	"cmp"
	"slices"
	"time"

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

// noteAged lists the pages that would expire long before those which a write adds.
// Nothing can pass a check-in, so it takes them only if they are few. Others go by NextAged.
func (b *Mailbox) noteAged(w Write) {
	var held []wire.PartID
	var pages []*Part
	size := 0
	for _, p := range w.Plan.Parts {
		if !p.Attachment && b.Holds(p) {
			held, pages, size = append(held, b.partID(p)), append(pages, p), size+int(p.Size)
		}
	}
	switch {
	case !slices.ContainsFunc(w.Due, func(p *Part) bool { return !p.Attachment && !b.Lists(p) }):
	case held == nil:
		b.memory().PagesAt = b.x.replica.Now()
	case !b.olderThan(renewAfter, b.memory().PagesAt):
	case size <= InlineLimit:
		b.aged = held
	default:
		b.agedBulk, b.memory().PagesAt = slices.DeleteFunc(pages, b.isForDrawer), b.x.replica.Now()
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
	b.aged, b.memory().PagesAt = nil, b.x.replica.Now()
	return again
}

// bulkRenewal is the old pages that are too many for a check-in.
type bulkRenewal struct {
	agedBulk []*Part      // the smallest first, which show what the link can carry
	resent   *wire.PartID // the one that has yet to be answered
}

// isForDrawer reports whether all who lack a part have been silent for so long that it is not worth megabytes a day.
func (b *Mailbox) isForDrawer(p *Part) bool {
	return !slices.ContainsFunc(p.For, func(peer *replica.Peer) bool { return b.x.replica.Contact.Silence(peer) < 2*wire.Retention })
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

// ForgetAged gives up the rest.
func (b *Mailbox) ForgetAged() { b.agedBulk = nil }
