package exchange

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica"
)

// Earlier is what a head has for keys that this device has since replaced. See letters.Envelopes.OpenEarlier.
type Earlier struct {
	*replica.Mail
	stated *format.SignedStatement
}

func (x *Exchange) openEarlier(head []byte) *Earlier {
	if m, stated := x.replica.Envelopes.OpenEarlier(head); stated != nil {
		return &Earlier{m, stated}
	}
	return nil
}

// TakeEarlierOffer is TakeOffer for such a head. Its statement must be the peer's, since a made-up
// counter would put the offer ahead of all that the peer will ever write.
func (b *Mailbox) TakeEarlierOffer(p *replica.Peer, head Head) bool {
	stated := head.Earlier.stated
	if stated.Device != p.ID || !stated.SignedBy(p.Identity) {
		return false
	}
	b.x.replica.Trust.Complete(stated)
	return b.TakeOffer(p, Head{Mail: &replica.Mail{Letter: head.Earlier.Letter, Stated: stated}, Slot: head.Slot})
}
