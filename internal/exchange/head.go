package exchange

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/wire"
)

// sealHead closes the letter of a slot. A mailbox refuses a whole check-in whose head is too large,
// so others' statements and receipts give way, which also have other ways to travel.
func (x *Exchange) sealHead(letter *format.Letter, counter uint64) []byte {
	return fitHead(letter, counter, func() []byte { return x.SealFull(letter, x.Peers()...) })
}

func fitHead(letter *format.Letter, counter uint64, seal func() []byte) []byte {
	head := seal()
	if len(head) <= wire.MaxHead {
		return head
	}
	// Each deposit leaves out others, so that none is left out for good.
	first := int(counter % uint64(max(len(letter.Gossip), 1)))
	letter.Gossip = slices.Concat(letter.Gossip[first:], letter.Gossip[:first])
	for over := len(head) - wire.MaxHead; over > 0 && len(letter.Gossip) > 0; letter.Gossip = letter.Gossip[1:] {
		over -= len(letter.Gossip[0])
	}
	if head = seal(); len(head) > wire.MaxHead {
		letter.Receipts = nil
		head = seal()
	}
	// Without these, a transfer takes more turns, or needs another path.
	if len(head) > wire.MaxHead {
		letter.Lacks, letter.Held, letter.HeldEarlier = nil, nil, nil
		letter.Offer = slices.DeleteFunc(letter.Offer, func(item format.Item) bool { return item.Kind == format.PackItem })
		head = seal()
	}
	// The parts have the acts too. Only a reader that does not know this device yet needs them here.
	if len(head) > wire.MaxHead {
		letter.Acts, letter.Pin = nil, nil
		head = seal()
	}
	return head
}
