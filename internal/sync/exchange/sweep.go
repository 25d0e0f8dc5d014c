package exchange

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/servers"
)

// A sweep reads the slots that a box first shows it of keys that are out. A slot that is written again before it has been read is
// followed, since the new deposit has the same edits. Once it has been read, whatever comes later is a thief's.

func inSlot(slot wire.SlotID) func(wire.Mark) bool {
	return func(m wire.Mark) bool { return m.Slot == slot }
}

func (b *Mailbox) isReading(a *servers.Abandoned, slot wire.SlotID) bool {
	return slices.ContainsFunc(b.abandoned, func(in *inheritance) bool { return in.of == a && in.mark.Slot == slot })
}

// untold returns the devices that a peer has removed without reaching this mailbox, besides some. They would go on calling edits
// left there, so whoever sweeps it leaves word too. That is decided once, at its first write since.
func (b *Mailbox) untold(besides []*membership.Member) (members []*membership.Member) {
	r := b.x.replica
	for _, a := range r.Places.Abandoned() {
		if !a.Lost {
			continue
		}
		for _, m := range r.Roster().Members {
			unreached := func(removal *format.Revision) bool {
				p := b.x.Peer(removal.Author)
				return p != nil && b.LacksNewsOf(p) && r.Roster().Predecessor(p.Admission) != m
			}
			if m.Standing() != membership.Removed || !r.Places.IsSwept(a, m) || slices.Contains(besides, m) {
				continue
			}
			left := b.held[b.replyID(m.LinkDH)] > 0 && !slices.Contains(b.memory().RepliedTo, m.LinkDH)
			if left || b.memory().WrotePos < a.Pos && slices.ContainsFunc(m.Removals, unreached) {
				members = append(members, m)
			}
		}
	}
	return members
}

// precedesWord reports whether an answer is from before this device's word of a removal lay in the box.
// A removed device may have called an edit left until then, in a slot that has been read already.
func (b *Mailbox) precedesWord(a *servers.Abandoned, answer Answer) bool {
	return a.Lost && answer.wrotePos < a.Pos && answer.owedWord
}

// noteSwept takes such slots from an answer. One that has expired or vanished unread leaves its box unread.
func (b *Mailbox) noteSwept(a *servers.Abandoned, answer Answer) {
	r, box, slots := b.x.replica, b.path.Channel, answer.Slots
	left, shown := a.Unread[box]
	if in := b.inherited; in != nil && !slices.ContainsFunc(slots, b.isOwn) {
		slots = append(slices.Clip(slots), in.slot) // A slot that is being fetched is not shown again.
	}
	for _, s := range slots {
		if !shown && len(s.Head) == 0 && !b.isOwn(s) && b.x.Peer(b.memory().Owners[s.ID()]) == nil {
			r.Places.NoteExpired(func(id format.DeviceID) uint64 { return s.Counter - b.offset(id) })
		}
	}
	slots = slices.DeleteFunc(slices.Clone(slots), func(s *wire.Slot) bool {
		return len(s.Head) == 0 || shown && !b.precedesWord(a, answer) && !slices.ContainsFunc(left, inSlot(s.ID())) || b.isReading(a, s.ID())
	})
	for _, s := range slots { // One head may have the admission with which another's chain begins.
		r.IsHeirsHead(a, s.Head)
	}
	for _, s := range slots {
		left = slices.DeleteFunc(left, inSlot(s.ID()))
		if in := b.sweepOf(a, s); in != nil {
			left, b.abandoned = append(left, s.Mark()), append(b.abandoned, in)
		}
	}
	r.Places.SetUnread(a, box, left)
}

// sweepOf returns the reading or the copying of a slot, or nil if it needs neither.
func (b *Mailbox) sweepOf(a *servers.Abandoned, s *wire.Slot) *inheritance {
	r, in := b.x.replica, &inheritance{head: s.Head, mark: s.Mark(), length: firstRange, of: a}
	if b.isOwn(s) { // That is read first, by another way. The box is unread until then.
		if b.inherited == nil {
			return nil
		}
		return in
	}
	if r.IsHeirsHead(a, s.Head) {
		return in
	}
	if writer, counter, must := r.SealedWriter(a, s.Head, func(id format.DeviceID) uint64 { return s.Counter - b.offset(id) }); must {
		in.sealed = r.Places.CopyOf(b.place, b.path.Channel, s, writer, counter)
	}
	if in.sealed == nil {
		return nil
	}
	return in
}

// sweptItems returns the pages and chunks that a sweep has yet to fetch of a deposit.
func (b *Mailbox) sweptItems(in *inheritance) []format.Item {
	x, o := b.x, in.offer
	for _, item := range o.items {
		o.done[item.ID] = o.done[item.ID] || !item.HoldsChunks() && in.of.HasPage(item.ID)
	}
	needed := slices.Concat(x.neededGrants(o), x.NeededPages(o), x.NeededChunks(o, false))
	if len(needed) > 0 && !x.replica.Places.MayTake(in.of, o.Stated.Device) {
		return nil
	}
	return needed
}

// endSwept follows the last item of such a slot. If the slot stays unread, the next answer shows it again.
func (b *Mailbox) endSwept(in *inheritance) {
	r, a, box := b.x.replica, in.of, b.path.Channel
	if o := in.offer; o != nil {
		missing := slices.DeleteFunc(slices.Clone(o.Stated.Frontier()), func(tip format.Ref) bool { return r.HasSwept(a, tip) })
		if replaced := b.memory().Receipt.Find(in.mark.Slot) != in.mark; in.lacksPage && len(missing) > 0 && (o.Complete || replaced) {
			return
		}
		// An upload that was cut short was promised to nobody, but another mailbox may have the rest.
		if !o.Complete && len(missing) > 0 {
			r.Places.NotePartial(a)
		}
		for _, tip := range history.Of(missing, o.Stated.Device) {
			if o.Complete {
				r.Places.NoteReached(a, tip)
			} else {
				r.Places.NoteAnnounced(a, box, tip)
				r.Places.NoteAnnouncersEdition(a, o.Stated.Edition)
			}
		}
		r.Places.NoteOpened(r.WriterOf(a, o.Stated.Device).LinkDH, o.Stated.Counter)
	} else if in.sealed != nil && in.sealed.Listed && in.sealed.Parts == nil {
		r.Places.NoteAnnounced(a, box, format.Ref{})
	}
	r.Places.SetUnread(a, box, slices.DeleteFunc(a.Unread[box], inSlot(in.mark.Slot)))
}

// lacksRoomFor reports whether an offer may have a chunk that is awaited, and does not fit the disk.
func (x *Exchange) lacksRoomFor(o *Offer) bool {
	return o != nil && x.replica.Wanted.WaitsForRoom() && slices.ContainsFunc(o.items, func(item format.Item) bool {
		named := func(h format.Hash) bool { return slices.Contains(item.Last, briefName(h)) }
		return item.Kind == format.ChunkItem && x.replica.Chunks.Misses(item.ID) || item.Kind == format.PackItem && slices.ContainsFunc(x.replica.Chunks.Missing(), named)
	})
}

// peersFirst is how long a sweep waits at most for a peer's deposit to bring a removed device's revisions.
const peersFirst = time.Hour

// DeferSweep says whether a peer's revisions are arriving. Among them may be those that a sweep would find, or word that the owner has spurned their author.
func (x *Exchange) DeferSweep(arriving bool) { x.arriving = arriving }

// sweepWaits reports whether it is too soon to open a slot. A removed device's revisions may apply if a peer's deposit leads to them,
// and a sweep only holds copies. Once this box has been searched for those, nothing more will come of that peer until it wakes.
func (b *Mailbox) sweepWaits(a *servers.Abandoned) bool {
	r := b.x.replica
	searching := b.stranded != nil || slices.ContainsFunc(b.abandoned, func(in *inheritance) bool { return in.gathers })
	mayBring := func(p *replica.Peer) bool {
		return b.offers[p.ID] != nil && (searching || b.searched[p.ID] != r.Roster()) && slices.ContainsFunc(p.Frontier, func(t format.Ref) bool {
			return !r.Graph().Holds(t) && !r.Roster().Get(t.Author).Paired()
		})
	}
	return b.x.arriving || b.x.timeTo(a.At).Abs() < peersFirst && slices.ContainsFunc(r.Peers.All(), mayBring)
}

// OwesReading reports whether the box must be read again: once for each new sweep, and for the parts of each slot that is copied.
func (b *Mailbox) OwesReading() bool {
	if b.unlisted() != nil && !b.Outstanding() || b.relist {
		b.relist = false
		return true
	}
	sweeps := b.x.replica.Places.Sweeps()
	if b.sweeps == sweeps {
		return false
	}
	b.sweeps = sweeps
	return slices.ContainsFunc(b.x.replica.Places.Abandoned(), func(a *servers.Abandoned) bool { return a.Unread[b.path.Channel] == nil })
}

// OwesWord reports whether this device's head lacks word of what it has swept since.
func (b *Mailbox) OwesWord() bool {
	from := b.x.replica.Places.WordFrom()
	return b.Written() < from && from <= b.x.replica.Rollback.Counter()+1 && b.x.replica.Places.Word() != nil
}
