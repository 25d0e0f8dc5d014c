package mailbox

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// blockSize returns the size of each of the part's values in the store but the last.
func (p part) blockSize() int {
	if p.inBlocks {
		return partBlock
	}
	return wire.MaxData
}

// deletions returns the writes that remove the part from the store.
func (p part) deletions(box wire.Name, slot wire.SlotID) (writes []Write) {
	for start := 0; start < p.size; start += p.blockSize() {
		key := blockKey(box, slot, p.id, start/p.blockSize())
		writes = append(writes, Write{Key: key, Frees: min(p.size-start, p.blockSize())})
	}
	return writes
}

// readPart returns the bytes of p from from up to to, which must lie within it.
// The caller must not change them.
func (d *draft) readPart(box wire.Name, slot wire.SlotID, p part, from, to int) ([]byte, error) {
	var pieces [][]byte
	for size := p.blockSize(); from < to; {
		start := from - from%size
		block, err := d.get(blockKey(box, slot, p.id, start/size))
		if err != nil {
			return nil, err
		}
		if len(block) != min(p.size-start, size) {
			return nil, errDamagedBox
		}
		pieces = append(pieces, block[from-start:min(to-start, size)])
		from = start + size
	}
	if len(pieces) == 1 {
		return pieces[0], nil
	}
	return slices.Concat(pieces...), nil
}

// FetchRange answers a request for some bytes of a part. It needs no order with other
// calls, but one that overlaps a write to the same box may fail as if the box were damaged.
func (b *Boxes) FetchRange(now time.Time, box wire.Name, f *wire.FetchRange) (*wire.Range, error) {
	d := draft{Boxes: b, from: storeAlone}
	return d.fetchRange(now, box, f)
}

func (d *draft) fetchRange(now time.Time, box wire.Name, f *wire.FetchRange) (*wire.Range, error) {
	x, err := d.load(box)
	if err != nil {
		return nil, err
	}
	p := x.entry(f.Slot).held(f.Part, now.Unix())
	from := int(min(f.Offset, wire.MaxPart))
	data, err := d.readPart(box, f.Slot, p, from, min(from+int(min(f.Length, wire.MaxData)), p.size))
	if err != nil {
		return nil, err
	}
	return &wire.Range{Slot: f.Slot, Part: f.Part, Offset: f.Offset, Size: uint32(p.size), Data: data}, nil
}

// Upload adds a range to a part. What the result says is held is durable.
func (b *Boxes) Upload(now time.Time, box wire.Name, u *wire.Upload, room Room) Result {
	return b.serve(now, box, u, room)
}

func (d *draft) upload(now time.Time, box wire.Name, u *wire.Upload, room Room) Result {
	x, err := d.load(box)
	if err != nil {
		return fail(err)
	}
	if _, exists := x.find(u.Slot); !exists {
		return uploaded(part{id: u.Part}, wire.LimitBox)
	}
	e := x.entry(u.Slot)
	if !u.Verify(box, e.key) {
		return refuse(wire.RefusedMalformed)
	}
	held := e.held(u.Part, now.Unix())
	if u.Offset != 0 && int(u.Offset) != held.size {
		return uploaded(held, 0)
	}
	next := part{id: u.Part, item: item{now.Unix(), int(u.Offset) + len(u.Data)}, inBlocks: true}
	stored, grew := part{}, next.size+partOverhead
	if i := e.part(u.Part); i >= 0 {
		stored = e.parts[i]
		grew = next.size - stored.size
	}
	allowed, limit := d.roomForParts(e, room)
	switch {
	case !room.Write:
		return uploaded(held, wire.LimitDisk)
	case stored.size == 0 && len(e.parts) >= wire.MaxParts:
		return uploaded(held, wire.LimitQuota)
	case e.partBytes()-stored.size+next.size > allowed:
		return uploaded(held, limit)
	}
	writes, err := d.blocksFor(box, stored, u)
	if err != nil {
		return fail(err)
	}
	worth := e.worth(now.Unix())
	e.parts = append(slices.DeleteFunc(e.parts, func(p part) bool { return p.id == u.Part }), next)
	value := x.encode()
	d.stage(append(writes, Write{Key: indexKey(box), Value: value}))
	r := uploaded(next, 0)
	r.Cost = e.worth(now.Unix()) - worth
	r.Wrote, r.Grew, r.Index = true, grew, len(value)+int(u.Offset)%partBlock
	return r
}

func uploaded(p part, limit wire.Limit) Result {
	return Result{Reply: &wire.Uploaded{Extent: wire.Extent{Part: p.id, Size: uint32(p.size)}, Limit: limit}, Limit: limit}
}

// blocksFor returns the writes that put a range after, or in place of, the stored part.
func (d *draft) blocksFor(box wire.Name, stored part, u *wire.Upload) (writes []Write, err error) {
	offset := int(u.Offset)
	start := offset - offset%partBlock
	if offset == 0 || !stored.inBlocks {
		start, writes = 0, stored.deletions(box, u.Slot)
	}
	before, err := d.readPart(box, u.Slot, stored, start, offset)
	if err != nil {
		return nil, err
	}
	for block := range slices.Chunk(slices.Concat(before, u.Data), partBlock) {
		writes = append(writes, Write{Key: blockKey(box, u.Slot, u.Part, start/partBlock), Value: block})
		start += partBlock
	}
	return writes, nil
}
