package exchange

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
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

// noteAged lists the pages that would expire long before those which a write adds, if they fit one check-in.
// Nothing can pass a check-in, so more would hold up the next edit on a slow link.
func (b *Mailbox) noteAged(w Write) {
	var held []wire.PartID
	size := 0
	for _, p := range w.Plan.Parts {
		if !p.Attachment && b.Holds(p) {
			held, size = append(held, b.partID(p)), size+int(p.Size)
		}
	}
	switch {
	case !slices.ContainsFunc(w.Due, func(p *Part) bool { return !p.Attachment && !b.Lists(p) }):
	case held == nil:
		b.memory().PagesAt = b.x.replica.Now()
	case size <= InlineLimit && b.olderThan(renewAfter, b.memory().PagesAt):
		b.aged = held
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
