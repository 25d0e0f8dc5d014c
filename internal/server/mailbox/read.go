package mailbox

import (
	"io"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// Read shows a box and signs for it, and writes nothing. A write that overlapped
// it could be seen before it was durable, and then be lost.
func (b *Boxes) Read(now time.Time, box wire.Name, r *wire.ReadBox) (*wire.CheckedIn, error) {
	result := b.serve(now, box, r, Room{})
	shown, _ := result.Reply.(*wire.CheckedIn)
	return shown, result.Err
}

// readFromMemory is Read without the signature, or nil if that needs the store. It may overlap any call.
func (b *Boxes) readFromMemory(now time.Time, box wire.Name, r *wire.ReadBox) *wire.CheckedIn {
	b.memory.Lock()
	defer b.memory.Unlock()
	d := draft{Boxes: b, from: memoryAlone}
	shown, err := d.read(now, box, r)
	if err != nil {
		return nil
	}
	b.date(&shown.Receipt, now)
	return shown
}

func (d *draft) read(now time.Time, box wire.Name, r *wire.ReadBox) (*wire.CheckedIn, error) {
	x, err := d.load(box)
	if err != nil {
		return nil, err
	}
	if len(x.slots) == 0 {
		// One incarnation for an absent box would be alive both before the box was
		// made and after it was deleted, and so contradict the one between.
		if _, err := io.ReadFull(d.random, x.nonce[:]); err != nil {
			return nil, err
		}
	}
	reply, err := d.show(now, box, x, r)
	if err != nil {
		return nil, err
	}
	reply.ReadOnly = true
	return reply, nil
}

// show builds the reply to r from x. Its receipt still lacks a time and a signature.
func (d *draft) show(now time.Time, box wire.Name, x *index, r *wire.ReadBox) (*wire.CheckedIn, error) {
	reply := &wire.CheckedIn{Receipt: wire.Receipt{
		Box: box, Incarnation: d.incarnation(x), Follows: r.Follows, Nonce: r.Nonce,
	}}
	reply.Receipt.Marks = slices.Grow(reply.Receipt.Marks, len(x.slots))
	room := int(min(r.Backlog, wire.MaxBacklog))
	for i := range x.slots {
		e := &x.slots[i]
		reply.Receipt.Marks = append(reply.Receipt.Marks, e.mark())
		if r.Has(e.id(), e.counter) {
			continue
		}
		s, err := d.slot(box, e, now.Unix())
		if err != nil {
			return nil, err
		}
		reply.Slots = append(reply.Slots, s)
		had, _ := r.Had(e.id())
		if parts, size := e.backlog(had, now.Unix()); len(parts) > 0 && size <= room && e.id() != r.Own {
			backlog, err := d.readParts(box, e.id(), parts)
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
	return reply, nil
}

func (e *entry) mark() wire.Mark {
	return wire.Mark{Slot: e.id(), Counter: e.counter, Digest: e.digest}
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

func (d *draft) readParts(box wire.Name, slot wire.SlotID, parts []part) (read []wire.Part, err error) {
	for _, p := range parts {
		data, err := d.readPart(box, slot, p, 0, p.size)
		if err != nil {
			return nil, err
		}
		read = append(read, wire.Part{ID: p.id, Data: data})
	}
	return read, nil
}

// date gives a receipt its time, which stands still while the clock is behind an earlier receipt,
// since a later receipt with an earlier time could convict. The caller holds the memory's lock.
func (b *Boxes) date(r *wire.Receipt, now time.Time) {
	b.dated = max(b.dated, now.UnixMilli())
	r.Time = uint64(b.dated)
}
