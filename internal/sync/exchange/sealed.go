package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/servers"
)

// A mailbox lists the parts of whichever slot a read names, and gives them to whoever knows the box. So a slot can be copied unopened.

// unlisted returns a copy for which the mailbox has yet to list the parts, or nil.
func (b *Mailbox) unlisted() *servers.Sealed {
	for _, in := range b.abandoned {
		if in.sealed != nil && !in.sealed.Listed && b.x.replica.Places.HasCopy(in.sealed) && b.mayRead(in) {
			return in.sealed
		}
	}
	return nil
}

// forwardsToPaper reports whether a head with some later lists of servers must be for the paper key too.
// The backup of a device that has since been removed opens no other, and knows only the earlier servers.
func (x *Exchange) forwardsToPaper(forwarded []*format.Revision) bool {
	return len(forwarded) > 0 && len(x.replica.Roster().Of(format.Remove)) > 0
}

// markForwarding gives the slot of such a head a part of one byte, since a sweep copies no slot without parts.
func (b *Mailbox) markForwarding(forwarded []*format.Revision) {
	if b.x.forwardsToPaper(forwarded) {
		b.Reply(b.x.replica.Roster().Paper.LinkDH, []byte{0})
	}
}

// withoutReplies leaves out the parts that are word to one device, as of its removal. They have no edits.
func (b *Mailbox) withoutReplies(parts []wire.Extent) []wire.Extent {
	replies := map[wire.PartID]bool{}
	for _, m := range b.x.replica.Roster().Members {
		replies[b.replyID(m.LinkDH)], replies[b.dismissalID(m.ID)] = !m.Paper, true
	}
	return slices.DeleteFunc(slices.Clone(parts), func(p wire.Extent) bool { return replies[p.Part] })
}

// copyFrom is fetchFrom for such a slot.
func (b *Mailbox) copyFrom(in *inheritance, wait bool) *wire.FetchRange {
	places, s := b.x.replica.Places, in.sealed
	switch {
	case !places.HasCopy(s) || s.IsWhole():
		b.endAbandoned(in)
	case !s.Listed || wait:
	case !places.HasRoomToCopy():
		in.noRoom = true
		b.endAbandoned(in)
	default:
		p := s.Next()
		in.asked = &wire.FetchRange{Slot: s.Mark.Slot, Part: p.ID, Offset: uint32(p.Have), Length: uint32(min(p.Size-p.Have, servers.SealedRange))}
	}
	return in.asked
}

// readSealed is a replica.PartReader. The pages come first, since they say which chunks are wanted.
func (x *Exchange) readSealed(a *servers.Abandoned, s *servers.Sealed, head *replica.Mail) (whole bool) {
	o, writer := offerIn(head.Letter, head.Stated), peers.Asker(head.Stated, nil)
	writer.SetMember(head.Sender)
	open := func(item format.Item) []byte {
		key := o.keyOf(item.ID)
		data, _ := openSegments(key, item.ID, 0, x.replica.Places.SealedPart(s, partID(key, item.ID)))
		return data
	}
	whole = true
	for _, item := range o.items {
		if item.HoldsChunks() {
			continue
		}
		if page, err := x.ReadPage(writer, item.ID, open(item)); err == nil {
			x.replica.TakeAbandoned(a, page)
		} else if o.Complete {
			whole = false
		}
	}
	for _, item := range o.items {
		if !item.HoldsChunks() {
			continue
		}
		if data := open(item); len(data) == int(item.Size) {
			x.TakeItem(item, data)
		}
	}
	return whole
}
