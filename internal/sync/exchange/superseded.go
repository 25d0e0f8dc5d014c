package exchange

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/letters"
)

// A growing log regroups a slot's pages, and more attachments its packs. A check-in drops every part that it does not name,
// and large parts follow only later, if the device stays. The slot may have the only copy of an edit that a restore would
// not erase. So a part is kept, and offered, until the mailbox has what supersedes it.

// leftPart is one that this device's slot has offered. A mailbox lists parts only by names that say nothing.
type leftPart struct {
	format.Item
	key  crypt.Secret
	tops map[format.DeviceID]uint64 // the highest number of each author in a page
}

// ownHead is what a connection knows of those. It is not stored, since the slot's head has it, whoever wrote that and when.
type ownHead struct {
	offered            []leftPart
	wantsHead, sawHead bool
	askedFor           *wire.Slot // the one that came for that reason alone
	// knownUpTo is ownPosition as of the last request. Its answer's receipt would make any slot look like this device's own work.
	knownUpTo uint64
}

// MustSeeHead reports whether a write would drop parts that this connection knows nothing of. The next read then asks for this device's own head.
func (b *Mailbox) MustSeeHead(w Write) bool {
	if b.sawHead {
		return false
	}
	unknown := maps.Clone(b.held)
	delete(unknown, b.replyID(b.x.replica.Roster().Paper.LinkDH)) // See markForwarding.
	for _, m := range b.dismissed() {
		delete(unknown, b.replyID(m.LinkDH))
	}
	for _, p := range w.Plan.Parts {
		delete(unknown, b.partID(p))
	}
	for _, o := range b.offered {
		delete(unknown, partID(o.key, o.ID))
	}
	b.wantsHead = len(unknown) > 0
	return b.wantsHead
}

// takeOwnHead follows that read.
func (b *Mailbox) takeOwnHead(s *wire.Slot) {
	if m := b.x.replica.Envelopes.OpenSent(s.Head); m != nil && m.Stated != nil {
		b.rememberOffer(offerIn(m.Letter, m.Stated))
	}
}

// absent returns the parts that the mailbox may still lack after a write's check-in. One that rides in the check-in is
// among them, since a mailbox drops the old parts first, and may then turn the new away.
func (b *Mailbox) absent(w Write) []*Part {
	absent := slices.DeleteFunc(slices.Concat(w.Plan.Parts, w.Plan.Own), func(p *Part) bool { return b.Holds(p) || slices.Contains(w.swapped, p) })
	if b.exceedsQuota() {
		absent = append(absent, slices.DeleteFunc(w.Plan.needed(), func(p *Part) bool { return slices.Contains(w.Plan.Parts, p) })...)
	}
	return absent
}

// exceedsQuota reports whether the quota has been lowered below what was called left here. The mailbox keeps what it has,
// but takes nothing in its place, so the slot stands still until its readers have come or the promise has ended.
func (b *Mailbox) exceedsQuota() bool {
	held := 0
	for _, size := range b.held {
		held += size
	}
	return held > b.Quota && b.promise().At != 0
}

// keyOf returns the key of a part. One that the mailbox has whole stays under its key after a removal, since the removed
// device could read it before.
func (b *Mailbox) keyOf(p *Part) crypt.Secret {
	key := b.sealingKey()
	for i := range b.offered {
		if o := &b.offered[i]; o.key != key && o.ID == p.ID && b.stillHolds(o) {
			return o.key
		}
	}
	return key
}

func (b *Mailbox) stillHolds(o *leftPart) bool {
	return b.held[partID(o.key, o.ID)] == sealedSize(int(o.Size))
}

// supersedes reports whether a part may have some of what an earlier one has.
func (p *Part) supersedes(o *leftPart) bool {
	switch {
	case o.Kind == format.ChunkItem:
		return slices.Contains(p.chunks, o.ID)
	case o.Kind == format.PackItem:
		named := func(h format.Hash) bool { return slices.Contains(o.Last, briefName(h)) }
		return p.Kind == format.ChunkItem && named(p.ID) || slices.ContainsFunc(p.chunks, named)
	case o.Kind != p.Kind:
		return false
	}
	return o.tops == nil || slices.ContainsFunc(p.nodes, func(n *history.Node) bool { return n.Seq <= o.tops[n.Author] })
}

// superseded returns the parts in the mailbox that a write's plan no longer has, and whose successors it leaves absent.
// A device that is not paired plans nothing, and keeps all for the day when its folder is paired again.
func (b *Mailbox) superseded(w Write) (kept []*leftPart) {
	absent := b.absent(w)
	for i := range b.offered {
		o := &b.offered[i]
		if slices.ContainsFunc(w.Plan.Parts, func(p *Part) bool { return p.ID == o.ID }) {
			continue
		}
		supersedes := func(p *Part) bool { return p.ID == o.ID || p.supersedes(o) }
		awaited := !b.x.replica.Self().Paired() || slices.ContainsFunc(absent, supersedes)
		if (awaited || b.outlastsSupplier(partID(o.key, o.ID), w.Plan) && slices.ContainsFunc(w.Plan.kept, supersedes)) && b.stillHolds(o) {
			kept = append(kept, o)
		}
	}
	return kept
}

// space is what is left of a slot.
type space struct{ bytes, parts int }

// take counts a part, and reports whether all fit so far.
func (s *space) take(size uint32) bool {
	s.bytes, s.parts = s.bytes-sealedSize(int(size)), s.parts-1
	return s.bytes >= 0 && s.parts >= 0
}

// spaceBeside returns what is left beside some parts of a plan.
func (b *Mailbox) spaceBeside(plan *Plan, counts func(*Part) bool) space {
	left := space{b.Room(), maxKept - len(b.dismissed()) - maxReplies}
	for _, p := range plan.Parts {
		if counts(p) {
			left.take(p.Size)
		}
	}
	return left
}

// Stage fits a write beside the superseded parts. What has no room yet is put off: each successor that arrives frees some.
// If none has room, the first go with the check-in, which a mailbox applies in one step.
func (b *Mailbox) Stage(w Write) Write {
	if b.exceedsQuota() {
		w.Due, w.Inline = slices.DeleteFunc(slices.Clone(w.Due), func(p *Part) bool { return !b.Holds(p) }), nil
		return w
	}
	most := wire.MaxData - len(b.dismissed())*letters.UrgentLimit - b.replyBytes()
	for swapped := w; ; {
		kept := b.superseded(swapped)
		if staged, fits := b.stageBeside(swapped, kept); fits {
			return staged
		}
		next := slices.IndexFunc(w.Due, func(p *Part) bool {
			return !b.Holds(p) && !slices.Contains(swapped.swapped, p) && slices.ContainsFunc(kept, p.supersedes)
		})
		if next < 0 {
			return w
		}
		if swapped.swapped = append(slices.Clip(swapped.swapped), w.Due[next]); !slices.Contains(swapped.Inline, w.Due[next]) {
			swapped.Inline = append(slices.Clip(swapped.Inline), w.Due[next])
		}
		if sizeOfParts(swapped.Inline) > most {
			return w
		}
	}
}

// stageBeside leaves due only what fits beside some kept parts. It fails if that would bring the mailbox no further.
func (b *Mailbox) stageBeside(w Write, kept []*leftPart) (staged Write, fits bool) {
	if kept == nil {
		return w, true
	}
	begun := func(p *Part) bool { return b.Held(p) > 0 || slices.Contains(w.Inline, p) }
	left := b.spaceBeside(w.Plan, begun)
	for _, o := range kept {
		fits = left.take(o.Size)
	}
	staged = w
	staged.Due = slices.DeleteFunc(slices.Clone(w.Due), func(p *Part) bool { return !begun(p) && !left.take(p.Size) })
	adds := slices.ContainsFunc(staged.Due, func(p *Part) bool { return !b.Holds(p) })
	return staged, fits && (adds || len(staged.Due) == len(w.Due))
}

func sizeOfParts(parts []*Part) (size int) {
	for _, p := range parts {
		size += sealedSize(int(p.Size))
	}
	return size
}

// keepSuperseded adds them to a check-in and its letter. After Stage all fit, unless the quota has no room for their successors either.
func (b *Mailbox) keepSuperseded(w Write, request *wire.CheckIn, letter *format.Letter, s *format.SignedStatement) {
	left := b.spaceBeside(w.Plan, func(p *Part) bool { return b.Held(p) > 0 || slices.Contains(w.Due, p) })
	for _, o := range b.superseded(w) {
		if !left.take(o.Size) && b.x.replica.Self().Paired() && !b.exceedsQuota() { // Otherwise nothing new needs the room.
			if !letter.Complete {
				letter.Until, b.memory().KeptUntil = 0, 0
			}
			return
		}
		request.Keep = append(request.Keep, partID(o.key, o.ID))
		b.offerUnder(o.key, b.itemOf(o, s), letter)
	}
}

func (b *Mailbox) offerUnder(key crypt.Secret, item format.Item, letter *format.Letter) {
	if letter.Offer = append(letter.Offer, item); key != b.sealingKey() {
		letter.EarlierParts = letter.EarlierParts.With(key, item.ID)
	}
}

// itemOf returns the line of a kept part in the offer that goes with a statement. That of a device which is not paired,
// or knows no peer, may not name the part's revisions, so its pages are marked like parked ones.
func (b *Mailbox) itemOf(o *leftPart, s *format.SignedStatement) format.Item {
	item := o.Item
	if o.Kind != format.RevisionsItem {
		return item
	}
	if item.Last = nil; o.tops == nil || !b.x.replica.Self().Paired() || len(b.x.replica.Peers.All()) == 0 {
		item.Last = parkedMark
		return item
	}
	for i, row := range s.Rows {
		if top := o.tops[row.Device]; top > 0 {
			item.Last = append(item.Last, uint64(i), top)
		}
	}
	if item.Last == nil { // Its authors have left the statement. With no number at all it would come to pass for a parked page.
		item.Last = []uint64{0, 0}
	}
	return item
}

// rememberOffer notes what a head of this device's offers. The earlier ones stay while the mailbox has them: that head may never arrive.
func (b *Mailbox) rememberOffer(o *Offer) {
	b.offered = slices.DeleteFunc(b.offered, func(p leftPart) bool { return !b.stillHolds(&p) })
	for _, item := range o.items {
		if slices.ContainsFunc(b.offered, func(p leftPart) bool { return p.ID == item.ID }) {
			continue
		}
		part := leftPart{Item: item, key: o.keyOf(item.ID), tops: topsOf(item, o.Stated)}
		b.offered = append(b.offered, part)
	}
}

// topsOf returns the highest number of each author in a deposited page, or nil if its line names none.
func topsOf(item format.Item, s *format.SignedStatement) (tops map[format.DeviceID]uint64) {
	for pair := range slices.Chunk(item.Last, 2) {
		if item.Kind == format.RevisionsItem && len(pair) == 2 && pair[0] < uint64(len(s.Rows)) {
			if tops == nil {
				tops = map[format.DeviceID]uint64{}
			}
			tops[s.Rows[pair[0]].Device] = pair[1]
		}
	}
	return tops
}
