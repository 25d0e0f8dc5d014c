package exchange

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// A part expires a week after its upload, however often a head lists it, and an edit is of no use without those before it.
// So a device that adds to an old deposit sends the older pages again. Each takes its own place, so none is ever missing.

const (
	// Pages are sent again once they are renewAfter old. More than fewPages bytes of them may get half as old as they can.
	renewAfter = 12 * time.Hour
	fewPages   = 256 << 10
)

// Renews reports whether old pages wait for a check-in.
func (b *Mailbox) Renews() bool { return len(b.aged) > 0 }

// olderThan takes a date in the future for one of any age.
func (b *Mailbox) olderThan(age time.Duration, wall int64) bool {
	return wall == 0 || wall > b.x.replica.Now() || b.x.replica.Since(wall) > age
}

// wordIsOld reports whether word of removals is to be sent again. It is small, and must last whether or not there are edits.
func (b *Mailbox) wordIsOld() bool { return b.olderThan(renewAfter, b.memory().WordAt) }

// noteAged lists the pages that would expire long before those which a write adds.
func (b *Mailbox) noteAged(w Write) {
	var held []wire.PartID
	size, after := 0, renewAfter
	for _, p := range w.Plan.Parts {
		if !p.Attachment && b.Holds(p) {
			held, size = append(held, b.partID(p)), size+int(p.Size)
		}
	}
	if size > fewPages {
		after = wire.Retention / 2
	}
	memory, now := b.memory(), b.x.replica.Now()
	adds := slices.ContainsFunc(w.Due, func(p *Part) bool { return !p.Attachment && !b.Lists(p) })
	if adds && (held == nil || b.olderThan(after, memory.PagesAt)) {
		b.aged, memory.PagesAt = held, now
	}
}

// takeAged returns those that go with this check-in: a few, or one large page if nothing new would wait behind it.
func (b *Mailbox) takeAged(w Write) (again []*Part) {
	var later []wire.PartID
	room := InlineLimit
	for _, p := range w.Plan.Parts {
		switch id := b.partID(p); {
		case !slices.Contains(b.aged, id) || !b.Holds(p):
		case int(p.Size) <= room || len(again)+len(w.Inline) == 0:
			again, room = append(again, p), room-int(p.Size)
		default:
			later = append(later, id)
		}
	}
	b.aged = later
	return again
}
