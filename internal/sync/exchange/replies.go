package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica"
)

// A deposit is for peers. A device answers any other writer with a reply: one envelope, kept as a part of its own
// slot under an ID that follows from the reader's link key. So the two need not be online together. Word of a
// removal waits under the same ID.

const (
	// maxReplies bounds the replies in one slot, since a past member can make up any number of keys.
	maxReplies = 8
	// replyRoom bounds their bytes in one check-in, beside all else that it carries.
	replyRoom = wire.MaxData * 3 / 4
)

type reply struct {
	to       format.PublicKey
	envelope []byte
}

func (b *Mailbox) replyID(to format.PublicKey) wire.PartID {
	id := b.x.replica.Places.HomeSecret().Derive("reply", b.path.Channel[:], to[:])
	return wire.PartID(id[:8])
}

// Reply has the next check-in leave an envelope for the holder of a link key, in place of any earlier one.
func (b *Mailbox) Reply(to format.PublicKey, envelope []byte) {
	b.replies = slices.DeleteFunc(b.replies, func(r reply) bool { return r.to == to })
	if len(b.replies) < maxReplies {
		b.replies = append(b.replies, reply{to, envelope})
	}
}

// TurnAway replies to a head whose writer is not paired, if there is something to tell it that it has not been told.
func (b *Mailbox) TurnAway(head Head) {
	if b.turnedAwayBy != b.x.replica.Roster() {
		b.turnedAway, b.turnedAwayBy = nil, b.x.replica.Roster()
	}
	if slices.Contains(b.turnedAway, head.Key) || len(b.turnedAway) >= wire.MaxSlots {
		return
	}
	if envelope := b.x.replica.Meeting.DismissalOfDepositor(head.Mail); envelope != nil {
		b.turnedAway = append(b.turnedAway, head.Key)
		b.Reply(head.Key, envelope)
	}
}

// HasReplies reports whether a reply waits for a check-in.
func (b *Mailbox) HasReplies() bool { return len(b.replies) > 0 }

// addReplies puts the waiting replies in a check-in, and keeps those that are still of use until they expire.
// They get only what the quota has left beside the plan and word of removals, which would be sent again and again.
func (b *Mailbox) addReplies(request *wire.CheckIn, plan *Plan) {
	var readers []format.PublicKey
	room, spare := replyRoom, b.Quota
	for _, id := range request.Keep {
		spare -= b.held[id]
	}
	for _, part := range request.Upload {
		room, spare = room-len(part.Data), spare+b.held[part.ID]-len(part.Data)
	}
	for _, p := range plan.Parts {
		spare -= sealedSize(int(p.Size))
	}
	for _, r := range b.replies {
		if id := b.replyID(r.to); len(r.envelope) <= min(room, spare) && !slices.Contains(request.Keep, id) {
			room, spare = room-len(r.envelope), spare-len(r.envelope)
			readers, request.Upload = append(readers, r.to), append(request.Upload, wire.Part{ID: id, Data: r.envelope})
		}
	}
	memory := b.memory()
	for _, key := range memory.RepliedTo {
		id := b.replyID(key)
		listed := slices.Contains(readers, key) || slices.Contains(request.Keep, id)
		if b.held[id] > 0 && b.held[id] <= spare && !b.knowsUs(key) && !listed && len(readers) < maxReplies {
			readers, spare = append(readers, key), spare-b.held[id]
		}
	}
	for _, key := range readers {
		request.Keep = append(request.Keep, b.replyID(key))
	}
	b.replies, memory.RepliedTo = nil, readers
}

// knowsUs reports whether a link key is that of a peer which has heard of this device.
func (b *Mailbox) knowsUs(key format.PublicKey) bool {
	return slices.ContainsFunc(b.x.replica.Peers.All(), func(p *replica.Peer) bool { return p.LinkDH == key && p.Stated.Row(b.x.replica.ID()) != nil })
}

// replyBytes returns how much of the quota replies take.
func (b *Mailbox) replyBytes() (size int) {
	for _, r := range b.replies {
		size += len(r.envelope)
	}
	for _, key := range b.memory().RepliedTo {
		size += b.held[b.replyID(key)]
	}
	return size
}

// FetchReply asks for what the writer of one of an answer's slots may have left for this device.
func (b *Mailbox) FetchReply(a Answer, from wire.SlotID) *wire.FetchRange {
	old := func(s *wire.Slot) bool { return s.ID() == from && len(s.Head) > 0 && s.Head[0] < format.Version }
	if slices.ContainsFunc(a.Slots, old) {
		return b.FetchDismissal(from) // Version 1 left only that, and under another ID.
	}
	b.awaitedReplies = append(b.awaitedReplies, from)
	return &wire.FetchRange{Slot: from, Part: b.replyID(b.x.replica.Self().LinkDH), Length: format.MaxItem}
}

// AwaitsReply reports whether FetchReply or AskAfterForebears has yet to be answered.
func (b *Mailbox) AwaitsReply() bool { return len(b.awaitedReplies)+len(b.askedAfter) > 0 }

// IsReply reports whether a part is one that FetchReply asks for.
func (b *Mailbox) IsReply(part wire.PartID) bool { return part == b.replyID(b.x.replica.Self().LinkDH) }

// TakeReply reports whether a range answers FetchReply. Its data is then an envelope, if any.
func (b *Mailbox) TakeReply(r *wire.Range) bool {
	i := slices.Index(b.awaitedReplies, r.Slot)
	if i < 0 || !b.IsReply(r.Part) {
		return false
	}
	b.awaitedReplies = slices.Delete(b.awaitedReplies, i, i+1)
	return true
}

// OwnSlot returns this device's slot, and whether an answer shows it unasked, which means that a copy may have written it.
func (b *Mailbox) OwnSlot(a Answer) (slot wire.SlotID, shown bool) {
	return b.own, slices.ContainsFunc(a.Slots, func(s *wire.Slot) bool { return b.isOwn(s) && s != b.askedFor })
}
