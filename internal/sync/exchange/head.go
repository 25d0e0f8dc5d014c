package exchange

import (
	"slices"

	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica"
)

// The heads of a box share its room, and a mailbox refuses a whole check-in whose head does not fit. What makes heads
// large is there for peers that have not answered, and a peer that is refused cannot. So each writer keeps to a share.

// leastShare is what every slot of a full box can have.
const leastShare = wire.MaxBoxHeads / wire.MaxSlots

// headShare returns the room for one head in a box. A device gets a quarter of an even share, since heads that were
// written while there were fewer stay for a week. The further slots of earlier identities have mostly expired.
func headShare(devices, slots int) int {
	return min(max(wire.MaxBoxHeads/max(4*devices, slots), leastShare), wire.MaxHead)
}

// sealHead closes the letter of a slot, which has some acts beside the urgent ones.
func (b *Mailbox) sealHead(letter *format.Letter, more []*format.Revision, counter uint64) []byte {
	x := b.x
	fit := headFit{
		share: headShare(len(x.replica.Peers.All())+1, len(b.memory().Receipt.Marks)), most: wire.MaxHead,
		seal: func() []byte { return x.replica.Envelopes.Seal(letter, x.readersOfHead(letter, more)...) },
		fewerActs: func() {
			letter.Acts, letter.Pin = nil, nil
			x.replica.Enclose(letter, x.replica.Offers.HeadActs(more, true), nil)
		},
	}
	if b.refused {
		fit.share, fit.most = leastShare, leastShare
	}
	return fit.head(letter, counter)
}

// readersOfHead returns the peers' keys. A writer opens its own head only through a reader that it knows, and a disk that
// is put back may know none of them. So a head with parts is also for the paper key, which every copy of the folder knows.
// So is one that says where the vault has gone.
func (x *Exchange) readersOfHead(letter *format.Letter, forwarded []*format.Revision) []format.PublicKey {
	keys := lists.Map(x.replica.Peers.All(), func(p *replica.Peer) format.PublicKey { return p.LinkDH })
	if len(letter.Offer) > 0 || x.forwardsToPaper(forwarded) {
		keys = append(keys, x.replica.Roster().Paper.LinkDH)
	}
	return keys
}

// headFit leaves things out of a letter until it fits.
type headFit struct {
	// What has other ways to travel gives way past share. What a transfer needs does so only past most.
	share, most int
	seal        func() []byte
	fewerActs   func()
}

func (f headFit) head(letter *format.Letter, counter uint64) []byte {
	head := f.seal()
	// The parts have the acts too, and a reader that needs more admissions asks for chain pages.
	if len(head) > f.share && f.share < wire.MaxHead {
		f.fewerActs()
		head = f.seal()
	}
	if len(head) <= f.share {
		return head
	}
	// Each deposit leaves out others, so that none is left out for good.
	first := int(counter % uint64(max(len(letter.Gossip), 1)))
	letter.Gossip = slices.Concat(letter.Gossip[first:], letter.Gossip[:first])
	for over := len(head) - f.share; over > 0 && len(letter.Gossip) > 0; letter.Gossip = letter.Gossip[1:] {
		over -= len(letter.Gossip[0])
	}
	if head = f.seal(); len(head) > f.most {
		letter.Receipts = nil
		head = f.seal()
	}
	// Without these, a transfer takes more turns, or needs another path.
	if len(head) > f.most {
		letter.Lacks, letter.Held, letter.HeldEarlier = nil, nil, nil
		letter.Offer = slices.DeleteFunc(letter.Offer, func(item format.Item) bool { return item.Kind == format.PackItem })
		head = f.seal()
	}
	// Only a reader that does not know this device yet needs any acts here.
	if len(head) > wire.MaxHead {
		letter.Acts, letter.Pin = nil, nil
		head = f.seal()
	}
	return head
}
