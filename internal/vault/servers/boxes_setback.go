package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peers"
)

// maxSetbackSlots bounds what a mailbox that keeps going back can make a device store.
const maxSetbackSlots = 4 * wire.MaxSlots

// Setback is what a device knows of a mailbox that has shown less than it had before. Any deposit may have gone
// with that, also one that this device never saw, so the mailbox speaks for no peer until there is a later sign of it.
type Setback struct {
	// Counter is that of this device's first statement after it noticed.
	Counter uint64 `cbor:"1,keyasint"`
	// Had holds the highest counter of each slot in the receipts that the mailbox fell short of.
	Had map[wire.SlotID]uint64 `cbor:"2,keyasint"`
	// At is when it was noticed. Earlier releases did not say.
	At int64 `cbor:"3,keyasint,omitempty"`
}

// NoteSetback follows an answer that lacks something of an earlier receipt. A peer's receipt can come again
// and again, so one that tells of nothing more is no new setback.
func (b *Box) NoteSetback(earlier *wire.Receipt, nextCounter uint64, now int64) {
	if b.Setback == nil || b.Setback.Had == nil {
		b.Setback = &Setback{Had: map[wire.SlotID]uint64{}}
	}
	for _, mark := range earlier.Marks {
		had, listed := b.Setback.Had[mark.Slot]
		if mark.Counter <= had {
			continue
		}
		if b.Setback.Counter, b.Setback.At = nextCounter, now; listed || len(b.Setback.Had) < maxSetbackSlots {
			b.Setback.Had[mark.Slot] = mark.Counter
		}
	}
}

// MayHaveLost reports whether the mailbox has gone back, and a peer has since neither written there nor answered by any path.
func (b *Box) MayHaveLost(p *peers.Peer) bool {
	rewritten := func(mark wire.Mark) bool {
		return b.Owners[mark.Slot] == p.ID && mark.Counter > b.Setback.Had[mark.Slot]
	}
	return b.Setback != nil && p.Echoed < b.Setback.Counter && !slices.ContainsFunc(b.Receipt.Marks, rewritten)
}

// WentBackSince reports whether a mailbox may have lost a deposit that it would otherwise still have had at some time of day.
func (bx *Boxes) WentBackSince(name wire.Name, wall int64) bool {
	b := bx.state.Boxes[name]
	return b != nil && b.Setback != nil && (b.Setback.At == 0 || b.Setback.At > wall-wire.Retention.Milliseconds())
}

// NoteExpired follows a peer's slot that has come without its head. The counter is that of the statement which it held.
func (b *Box) NoteExpired(p *peers.Peer, counter uint64) {
	if counter <= p.Stated.Counter {
		return
	}
	if b.Expired == nil {
		b.Expired = map[format.DeviceID]uint64{}
	}
	b.Expired[p.ID] = counter
}

// NoteUnowned follows any slot that has come without its head. It reports, once for each deposit, that its writer is unknown.
func (b *Box) NoteUnowned(mark wire.Mark) bool {
	b.Unowned = slices.DeleteFunc(b.Unowned, func(m wire.Mark) bool { return b.Receipt.Find(m.Slot) != m })
	if _, known := b.Owners[mark.Slot]; known || slices.Contains(b.Unowned, mark) {
		return false
	}
	b.Unowned = append(b.Unowned, mark)
	return true
}

// ExpiredUnread reports whether a peer had left something here that is later than all that has come from it.
func (b *Box) ExpiredUnread(p *peers.Peer) bool { return b.Expired[p.ID] > p.Stated.Counter }
