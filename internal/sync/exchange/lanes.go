package exchange

import (
	"slices"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica"
)

// Copies of one folder that have run at once write in different slots, and the counter of one says nothing of the other's deposit.
// The offer with the highest counter is the peer's. Each of the others is read like an abandoned deposit.

// lane is such an offer.
type lane struct {
	offer *Offer
	// reading is the last one, and position that of this device's log when it began.
	reading  *inheritance
	position uint64
	readings int
}

// maxLaneReadings bounds how often pages are fetched again whose parents were lacking.
const maxLaneReadings = 4

// hasLanes reports whether a peer has several slots in this box.
func (b *Mailbox) hasLanes(p *replica.Peer) bool {
	slots := 0
	for _, owner := range b.memory().Owners {
		if owner == p.ID {
			slots++
		}
	}
	return slots > 1
}

// hasOfferIn reports whether this connection has had the head of a peer's slot.
func (b *Mailbox) hasOfferIn(p *replica.Peer, slot wire.SlotID) bool {
	return b.offers[p.ID] != nil && b.offers[p.ID].Slot == slot || slices.ContainsFunc(b.lanes, func(l *lane) bool { return l.offer.Slot == slot })
}

// keepLane takes an offer that another slot of the same peer has outranked.
func (b *Mailbox) keepLane(o *Offer) {
	if b.dropLane(o.Slot); len(b.lanes) < wire.MaxSlots {
		b.lanes = append(b.lanes, &lane{offer: o})
	}
}

func (b *Mailbox) dropLane(slot wire.SlotID) {
	b.lanes = slices.DeleteFunc(b.lanes, func(l *lane) bool { return l.offer.Slot == slot })
}

// readLanes begins the readings that are due. The parents of one lane's edits may come later, from the other.
func (b *Mailbox) readLanes() {
	for _, l := range b.lanes {
		position := b.x.replica.Position()
		again := l.reading != nil && l.reading.offer.stuck && l.position != position && !slices.Contains(b.abandoned, l.reading)
		if l.reading == nil || again && l.readings < maxLaneReadings {
			l.reading, l.position, l.readings = b.readAfresh(l.offer), position, l.readings+1
		}
	}
}
