package mailbox

import (
	"io"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// Read shows a box and signs for it, and writes nothing. A write that overlapped
// it could be seen before it was durable, and then be lost.
func (b *Boxes) Read(now time.Time, box wire.Name, r *wire.ReadBox) (*wire.CheckedIn, error) {
	x, err := b.load(box)
	if err != nil {
		return nil, err
	}
	if len(x.slots) == 0 {
		// One incarnation for an absent box would be alive both before the box was
		// made and after it was deleted, and so contradict the one between.
		if _, err := io.ReadFull(b.random, x.nonce[:]); err != nil {
			return nil, err
		}
	}
	reply, err := b.show(now, box, x, r)
	if err != nil {
		return nil, err
	}
	reply.ReadOnly = true
	return reply, nil
}

// show builds the reply to r from x.
func (b *Boxes) show(now time.Time, box wire.Name, x *index, r *wire.ReadBox) (*wire.CheckedIn, error) {
	reply := &wire.CheckedIn{Receipt: wire.Receipt{
		Box: box, Incarnation: b.incarnation(x), Follows: r.Follows, Nonce: r.Nonce, Time: b.stamp(now),
	}}
	room := int(min(r.Backlog, wire.MaxBacklog))
	for i := range x.slots {
		e := &x.slots[i]
		reply.Receipt.Marks = append(reply.Receipt.Marks, wire.Mark{Slot: e.id(), Counter: e.counter, Digest: e.digest})
		if r.Has(e.id(), e.counter) {
			continue
		}
		s, err := b.slot(box, e, now.Unix())
		if err != nil {
			return nil, err
		}
		reply.Slots = append(reply.Slots, s)
		had, _ := r.Had(e.id())
		if parts, size := e.backlog(had, now.Unix()); len(parts) > 0 && size <= room && e.id() != r.Own {
			backlog, err := b.readParts(box, e.id(), parts)
			if err != nil {
				return nil, err
			}
			reply.Backlog, room = append(reply.Backlog, wire.Backlog{Slot: e.id(), Parts: backlog}), room-size
		}
	}
	for _, p := range x.entry(r.Own).parts {
		if p.live(now.Unix()) {
			reply.Held = append(reply.Held, wire.Extent{Part: p.id, Size: uint32(p.size)})
		}
	}
	reply.Receipt.Sign(b.key)
	return reply, nil
}

// backlog returns the small parts that have come since a counter, oldest first, and
// the most that they take in a reply.
func (e *entry) backlog(since uint64, now int64) (parts []part, size int) {
	const framing = 12 // an ID and a length
	for _, p := range e.parts {
		if p.counter > since && p.live(now) {
			parts, size = append(parts, p), size+p.size+framing
		}
	}
	return parts, size + framing
}

func (b *Boxes) readParts(box wire.Name, slot wire.SlotID, parts []part) (read []wire.Part, err error) {
	for _, p := range parts {
		data, err := b.readPart(box, slot, p, 0, p.size)
		if err != nil {
			return nil, err
		}
		read = append(read, wire.Part{ID: p.id, Data: data})
	}
	return read, nil
}

// stamp returns the time for a receipt. It stands still while the clock is behind
// an earlier receipt, since a later receipt with an earlier time could convict.
func (b *Boxes) stamp(now time.Time) uint64 {
	for {
		latest := b.latest.Load()
		if stamp := max(latest, now.UnixMilli()); b.latest.CompareAndSwap(latest, stamp) {
			return uint64(stamp)
		}
	}
}
