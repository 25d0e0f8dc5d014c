package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/replica"
)

// A removal also puts out the keys that the removed device admits without knowing of it. The remover cannot address those, and
// sweeps only once. So keys that a slot's writer has not heard of look there for word to the keys that they descend from.
// They cannot open it. But while it lies there, nothing that they leave is promised.

// maxForebears bounds the requests that one head causes.
const maxForebears = 4

// forebears returns the nearest of the devices whose removal would put this one out, as far as it knows them to be in.
func (x *Exchange) forebears() (nearest []*membership.Member) {
	roster, self := x.replica.Roster(), x.replica.Self()
	earlier := roster.Predecessor(self.Admission)
	roster.Descends(self, func(m *membership.Member) bool {
		if m != self && (m.Paired() || m == earlier) {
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
	if known || !r.Self().Paired() || head.Sender != nil && (!head.Sender.Paired() || head.Sender.ID == r.ID()) {
		return nil
	}
	if b.hasDropped(head) {
		b.memory().NoteWordToForebear(head.Slot)
	}
	forebears := b.x.forebears()
	if head.Sender == nil {
		forebears = append(forebears, b.x.backupsWriter()...)
	}
	for _, m := range forebears {
		if m != head.Sender {
			requests = append(requests, &wire.FetchRange{Slot: head.Slot, Part: b.replyID(m.LinkDH), Length: 1})
		}
	}
	b.askedAfter = append(b.askedAfter, requests...)
	return requests
}

// hasDropped reports whether a peer that knew this device has since written for others only, and has not been restored.
// That is as good as such word: a roll that has crossed this device's pairing suspends it, and removes nobody.
func (b *Mailbox) hasDropped(head Head) bool {
	if head.Sender == nil {
		return false
	}
	p, written := b.x.Peer(head.Sender.ID), b.memory().Receipt.Find(head.Slot).Counter
	if p == nil || p.Stated.Row(b.x.replica.ID()) == nil || len(p.Copies) > 0 || head.Earlier != nil {
		return false
	}
	return written > p.Stated.Counter+b.offset(p.ID) && !peering.HasLeapt(p.Stated.Counter, written-b.offset(p.ID))
}

// TakeWordToForebear reports whether a range answers AskAfterForebears, and notes it.
func (b *Mailbox) TakeWordToForebear(r *wire.Range) bool {
	i := slices.IndexFunc(b.askedAfter, func(f *wire.FetchRange) bool { return f.Slot == r.Slot && f.Part == r.Part })
	if i < 0 {
		return false
	}
	if b.askedAfter = slices.Delete(b.askedAfter, i, i+1); len(r.Data) > 0 {
		b.memory().NoteWordToForebear(r.Slot)
		b.x.replica.Touch()
	}
	return true
}
