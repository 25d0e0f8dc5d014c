package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/replica"
)

// A peer's deposit may rest on that of a device which has since been removed. That device's word is worth nothing, but its
// pages are still there. So they are gathered in memory, and only what a paired peer's statement leads to by hashes is
// stored: just what that peer would send itself. See journal/bugs/an-edit-waits-if-its-reader-removes-the-keeper.md.

// maxGathered bounds what a thief can make a device read in that way. It is twice the usual quota.
const maxGathered = 32 << 20

// orphanSearch is how far one connection has got with that.
type orphanSearch struct {
	searched     map[format.DeviceID]*membership.Roster // for each peer, as of which it was last begun
	stranded     []*Offer                               // not nil while the next read asks for the heads of past members
	gathered     []*format.Revision
	gatheredSize int
}

// SeekOrphans reports whether to read again, since a peer's deposit has no more to give, and names revisions that have not come.
func (b *Mailbox) SeekOrphans() bool {
	r, memory := b.x.replica, b.memory()
	ofNoPeer := func(mark wire.Mark) bool { return mark.Slot != b.own && b.x.Peer(memory.Owners[mark.Slot]) == nil }
	if !r.Self().Paired() || b.Inherits() || !slices.ContainsFunc(memory.Receipt.Marks, ofNoPeer) {
		return false
	}
	for _, p := range r.Peers.All() {
		if o := b.offers[p.ID]; o != nil && b.searched[p.ID] != r.Roster() && b.x.isAhead(p) && len(b.x.NeededPages(o)) == 0 {
			b.searched[p.ID], b.stranded = r.Roster(), append(b.stranded, o)
		}
	}
	return b.stranded != nil
}

func (x *Exchange) isAhead(p *replica.Peer) bool { return !x.replica.Graph().HoldsAll(p.Frontier) }

// noteOrphans follows that read. The peers' own pages are gathered too, since the hashes may lead through them.
func (b *Mailbox) noteOrphans(heads []Head) {
	stranded := b.stranded
	if b.stranded = nil; stranded == nil {
		return
	}
	var offers []*Offer
	for _, head := range heads {
		if head.Letter == nil || head.Stated == nil || head.Sender == nil || head.Sender.Paired() || head.Stated.Device != head.Sender.ID {
			continue
		}
		if o := b.x.newDeposit(head.Mail, head.Slot, nil); len(b.x.NeededPages(o)) > 0 {
			offers = append(offers, o)
		}
	}
	if offers == nil {
		return
	}
	for _, o := range append(offers, stranded...) {
		in := b.readAfresh(o)
		in.gathers = true
		for _, item := range o.items {
			in.offer.done[item.ID] = item.Kind != format.RevisionsItem // A folder that is no longer paired marks its pages as parked.
		}
	}
}

func (b *Mailbox) mayGather() bool {
	return b.x.replica.Self().Paired() && b.gatheredSize < maxGathered && slices.ContainsFunc(b.x.replica.Peers.All(), b.x.isAhead)
}

// endGathering follows the last page of one of those deposits.
func (b *Mailbox) endGathering() {
	if slices.ContainsFunc(b.abandoned, func(in *inheritance) bool { return in.gathers }) {
		return
	}
	b.x.replica.TakeStated(b.gathered)
	b.gathered, b.gatheredSize = nil, 0
}
