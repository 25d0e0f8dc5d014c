package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// An edit that has been called left must outlast the restore or loss of every device that has confirmed it. So a page stays in
// the slot until it expires, although no reader lacks it. See journal/a-confirmed-page-stays.md.

// keepConfirmed adds such pages to a check-in and its letter, the latest first, in whatever room nothing else may need.
func (b *Mailbox) keepConfirmed(w Write, request *wire.CheckIn, letter *format.Letter, s *format.SignedStatement) {
	if b.refused {
		return
	}
	left := b.spaceBeside(w.Plan, func(*Part) bool { return true })
	left.bytes -= sizeOfUploads(request) // Replies and word of removals are among those.
	for _, id := range request.Keep {
		if !b.listed[id] {
			left.bytes, left.parts = left.bytes-b.held[id], left.parts-1
		}
	}
	for i := range slices.Backward(b.offered) {
		o := &b.offered[i]
		id := partID(o.key, o.ID)
		if slices.Contains(request.Keep, id) || !b.stillHolds(o) || !b.isWorthKeeping(o) || w.Plan.hasAllOf(o) {
			continue
		}
		if !left.take(o.Size) {
			return
		}
		request.Keep = append(request.Keep, id)
		b.offerUnder(o.key, b.itemOf(o, s), letter)
	}
}

func sizeOfUploads(request *wire.CheckIn) (size int) {
	for _, p := range request.Upload {
		size += len(p.Data)
	}
	return size
}

// willNeedHead reports whether a connection's first read should bring this device's own head, to save a round trip before its next edit is left.
func (b *Mailbox) willNeedHead() bool {
	memory, own := b.memory(), b.x.replica.Graph().Chain(b.x.replica.ID())
	return !b.Answered() && len(memory.Dates) > len(b.dismissed()) && len(own) > 0 && own[len(own)-1].Pos > memory.WrotePos
}

// isWorthKeeping reports whether a page may have an edit that this device has called left, and has not erased.
// Attachments are too large to keep so, unless a restore has left this device without them.
func (b *Mailbox) isWorthKeeping(o *leftPart) bool {
	r := b.x.replica
	if o.HoldsChunks() {
		return b.x.lacksRoomFor(&Offer{items: []format.Item{o.Item}})
	}
	// With no peer left, the head is for the paper key alone. Any part would give a device that removes this one a doubt that only that key ends.
	if len(r.Peers.All()) == 0 && !r.Rollback.MetCopy() && o.tops != nil && r.Acks.WasEverConfirmed(o.tops[r.ID()]) {
		return false
	}
	return o.Kind == format.RevisionsItem && (o.tops == nil || o.tops[r.ID()] > r.Graph().Floor(r.ID()))
}

// hasAllOf reports whether a plan has the revisions of an earlier page. A reader lacks the later ones of a chain, so if the plan's
// pages that begin no later than that page's end are smaller than it, the readers have confirmed its start.
func (p *Plan) hasAllOf(o *leftPart) bool {
	size := 0
	for _, part := range slices.Concat(p.Parts, p.kept) {
		if part.ID == o.ID {
			return true
		} else if o.tops != nil && part.supersedes(o) {
			size += int(part.Size)
		}
	}
	return size >= int(o.Size)
}
