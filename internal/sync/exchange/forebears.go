package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/servers"
)

// A removal also puts out the keys that the removed device admits without knowing of it. The remover cannot address those, and
// sweeps only once. So keys that a slot's writer has not heard of look there for word to the keys that they descend from.
// They cannot open it. But while it lies there, nothing that they leave is promised.

// maxForebears bounds the requests that one head causes.
const maxForebears = 8

// forebears returns the nearest of the devices whose removal would put this one out, as far as the others may take them to be in.
func (x *Exchange) forebears() (nearest []*membership.Member) {
	roster, self := x.replica.Roster(), x.replica.Self()
	earlier := roster.Predecessor(self.Admission)
	others := slices.DeleteFunc(slices.Clone(x.replica.Peers.All()), func(p *replica.Peer) bool {
		return roster.Descends(self, func(m *membership.Member) bool { return m.ID == p.ID })
	})
	// Keys that have only been replaced are in, for whoever has not heard of that.
	ends := func(m *membership.Member, removal *format.Revision) bool {
		heard := func(p *replica.Peer) bool { return x.replica.Peers.Confirmed(p, removal) }
		return !roster.Replaces(removal, format.Cut{Device: m.ID}) || slices.ContainsFunc(others, heard)
	}
	roster.Descends(self, func(m *membership.Member) bool {
		if m != self && (m == earlier || !slices.ContainsFunc(m.Removals, func(removal *format.Revision) bool { return ends(m, removal) })) {
			nearest = append(nearest, m)
		}
		return len(nearest) == maxForebears
	})
	return nearest
}

// backupsWriter returns the device from whose backup this one was lately recovered, if that counts as paired.
// A stranger that has removed it is probably another recovery, whose roll leaves this device out.
func (x *Exchange) backupsWriter() []*membership.Member {
	roster := x.replica.Roster()
	for _, a := range x.replica.Places.Abandoned() {
		if m := roster.Get(a.Writer); m.Paired() && a.Link == m.LinkDH && x.replica.Self().Admission.Author == roster.Paper.ID {
			return []*membership.Member{m}
		}
	}
	return nil
}

// AskAfterForebears returns the requests for such word in the slot of a head that is for others. One byte shows that it is there.
func (b *Mailbox) AskAfterForebears(head Head) (requests []*wire.FetchRange) {
	r := b.x.replica
	unaware := func(p *replica.Peer) bool { return p.Stated.Row(r.ID()) == nil }
	known := b.Written() != 0 && !slices.ContainsFunc(r.Peers.All(), unaware)
	if !r.Self().Paired() || head.Sender != nil && (!head.Sender.Paired() || head.Sender.ID == r.ID()) {
		return nil
	}
	b.noteDropped(head)
	if known {
		return nil
	}
	forebears := b.x.forebears()
	if head.Sender == nil {
		forebears = append(forebears, b.x.backupsWriter()...)
	}
	for _, m := range forebears {
		if m != head.Sender && !b.x.descendsByRenewal(m, head.Sender) {
			request := &wire.FetchRange{Slot: head.Slot, Part: b.replyID(m.LinkDH), Length: 1}
			requests, b.askedAfter = append(requests, request), append(b.askedAfter, askedAfter{request, m.ID})
		}
	}
	return requests
}

// descendsByRenewal reports whether this device descends from a slot's writer, and a forebear is earlier keys of that writer's machine.
// The writer's word to those keys only tells of their replacement, which this device knows and has outlasted.
func (x *Exchange) descendsByRenewal(forebear, writer *membership.Member) bool {
	roster := x.replica.Roster()
	return writer != nil && roster.Machine(writer)[forebear.ID] &&
		roster.Descends(x.replica.Self(), func(m *membership.Member) bool { return m == writer })
}

// askedAfter is one of those requests.
type askedAfter struct {
	*wire.FetchRange
	forebear format.DeviceID
}

// noteDropped notes a peer that knew this device, has since written for others only, and has not been restored.
// That is as good as such word. Word of this device's own removal may have expired, and a roll that crosses a pairing leaves none.
// A removed device can claim a peer's key at home, but only in a second slot.
func (b *Mailbox) noteDropped(head Head) {
	if head.Sender == nil {
		return
	}
	p := b.x.Peer(head.Sender.ID)
	if p == nil || p.Stated.Row(b.x.replica.ID()) == nil || len(p.Copies) > 0 || b.hasLanes(p) || head.Earlier != nil {
		return
	}
	counter := max(b.memory().Receipt.Find(head.Slot).Counter, b.offset(p.ID)) - b.offset(p.ID)
	if counter > p.Stated.Counter && !peering.HasLeapt(p.Stated.Counter, counter) {
		b.memory().NoteOuster(head.Slot, p.ID, counter)
	}
}

// TakeWordToForebear reports whether a range answers AskAfterForebears, and notes it.
func (b *Mailbox) TakeWordToForebear(r *wire.Range) bool {
	i := slices.IndexFunc(b.askedAfter, func(a askedAfter) bool { return a.Slot == r.Slot && a.Part == r.Part })
	if i < 0 {
		return false
	}
	if len(r.Data) > 0 {
		b.memory().NoteOuster(r.Slot, b.askedAfter[i].forebear, 0)
		b.x.replica.Touch()
	}
	b.askedAfter = slices.Delete(b.askedAfter, i, i+1)
	return true
}

// Ousts reports whether a box still has such a sign, and nothing has explained it since. A device also leaves word to its own
// earlier keys, so the explanation is often that a sponsor has taken new ones.
func (x *Exchange) Ousts(box wire.Name) bool {
	memory := x.replica.Boxes.Box(box)
	return slices.ContainsFunc(memory.Ousters, func(o servers.Ouster) bool {
		if memory.Receipt.Find(o.Mark.Slot) != o.Mark {
			return false
		}
		if o.Counter != 0 {
			p := x.Peer(o.Device)
			return p != nil && p.Stated.Counter < o.Counter
		}
		return slices.ContainsFunc(slices.Concat(x.forebears(), x.backupsWriter()), func(m *membership.Member) bool { return m.ID == o.Device })
	})
}
