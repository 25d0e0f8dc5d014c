package mailbox

import (
	"io"
	"math"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

const (
	// baseHead is the head size that every slot pays for when it is made. An
	// ordinary statement fits, so devices keep checking in when nothing may grow.
	baseHead = 4 << 10
	// partOverhead is about what a part's key and its line in the index take.
	partOverhead = 64
)

// Room is what one check-in may add to the store.
type Room struct {
	Write  bool // anything at all
	NewBox bool
	Head   int // bytes by which the slot's head may grow
	Parts  int // bytes by which the slot's parts may grow

	// Whether NewBox, or the bytes, are set by the allowance of the sender's address and not by the disk.
	AddressBoxes, AddressBytes bool
}

func (r Room) boxLimit() wire.Limit {
	if r.AddressBoxes {
		return wire.LimitAddressBoxes
	}
	return wire.LimitDisk
}

func (r Room) byteLimit() wire.Limit {
	if r.AddressBytes {
		return wire.LimitAddressBytes
	}
	return wire.LimitDisk
}

// Ample is Room that limits nothing.
func Ample() Room { return Room{Write: true, NewBox: true, Head: math.MaxInt32, Parts: math.MaxInt32} }

// Result is the outcome of a check-in or an upload.
type Result struct {
	Reply  wire.Message  // its answer or a *wire.Refusal, always
	Notice *wire.Changed // for the box's other watchers, or nil
	Err    error         // the storage failure behind a refusal
	Limit  wire.Limit    // what kept out the deposit, or some of its parts

	Wrote  bool
	NewBox bool
	Grew   int // bytes of Room used; negative if the slot shrank
	Cost   int // bytes of its address's allowance: see worth
	Index  int // bytes of the box's index, which each deposit writes anew
}

// receipt returns the one in the reply, or nil.
func (r *Result) receipt() *wire.Receipt {
	if shown, ok := r.Reply.(*wire.CheckedIn); ok {
		return &shown.Receipt
	}
	return nil
}

func resultOf(reply wire.Message, err error) Result {
	if err != nil {
		return fail(err)
	}
	return Result{Reply: reply}
}

func refusal(code wire.RefusalCode) *wire.Refusal {
	if code == wire.RefusedMalformed {
		return &wire.Refusal{Code: code}
	}
	return &wire.Refusal{Code: code, RetryAfter: 5 * time.Second}
}

func refuse(code wire.RefusalCode) Result { return Result{Reply: refusal(code)} }
func fail(err error) Result               { return Result{Reply: refusal(wire.RefusedStorage), Err: err} }

func full(limit wire.Limit) Result {
	reply := refusal(wire.RefusedFull)
	reply.Limit = limit
	return Result{Reply: reply, Limit: limit}
}

func wellFormed(box wire.Name, c *wire.CheckIn) bool {
	if len(c.Slot.Head) == 0 || len(c.Slot.Head) > wire.MaxHead || len(c.Keep) > wire.MaxParts || len(c.Upload) > wire.MaxParts {
		return false
	}
	size := 0
	for _, p := range c.Upload {
		size += len(p.Data)
	}
	return size <= wire.MaxData && c.Slot.Verify(box)
}

// CheckIn writes the sender's slot and reads the others. Everything in the
// result is durable when it returns.
func (b *Boxes) CheckIn(now time.Time, box wire.Name, c *wire.CheckIn, room Room) Result {
	return b.serve(now, box, c, room)
}

func (d *draft) checkIn(now time.Time, box wire.Name, c *wire.CheckIn, room Room) Result {
	if !wellFormed(box, c) {
		return refuse(wire.RefusedMalformed)
	}
	x, err := d.load(box)
	if err != nil {
		return fail(err)
	}
	var r Result
	i, exists := x.find(c.Slot.ID())
	if exists && x.slots[i].key != c.Slot.Key {
		return full(wire.LimitBox)
	}
	if !exists || c.Slot.Counter > x.slots[i].counter {
		if exists && x.slots[i].guards(now.Unix()) && !slices.Contains(c.Keep, wire.Guard) {
			return full(wire.LimitBox)
		}
		if r = d.deposit(now.Unix(), box, x, c, room); !r.Wrote {
			return r
		}
	}
	// The sender is shown its own slot only if that is not the one that it sent.
	request := c.Read()
	request.Have = slices.DeleteFunc(slices.Clone(c.Have), func(p wire.Position) bool { return p.Slot == request.Own })
	if e := x.entry(request.Own); e.mark() == c.Slot.Mark() {
		request.Have = append(request.Have, wire.Position{Slot: request.Own, Counter: c.Slot.Counter})
		if !r.Wrote {
			r.Limit = d.limitAgain(e, c, room)
		}
	}
	reply, err := d.show(now, box, x, request)
	if err != nil {
		return fail(err)
	}
	for _, id := range c.Keep {
		if id != wire.Guard && x.entry(request.Own).held(id, now.Unix()).size == 0 {
			reply.Missing = append(reply.Missing, id)
		}
	}
	r.Reply, reply.Limit = reply, r.Limit
	return r
}

// deposit stores the check-in and updates x, or returns a refusal.
func (d *draft) deposit(now int64, box wire.Name, x *index, c *wire.CheckIn, room Room) Result {
	r := Result{Wrote: true, NewBox: len(x.slots) == 0}
	i, exists := x.find(c.Slot.ID())
	r.Grew = max(len(c.Slot.Head), baseHead)
	if exists {
		r.Cost = -x.slots[i].worth(now)
		r.Grew -= max(x.slots[i].head.size, baseHead)
	} else {
		x.slots = slices.Insert(x.slots, i, entry{key: c.Slot.Key})
	}
	e := &x.slots[i]
	e.counter, e.digest, e.head = c.Slot.Counter, [8]byte(c.Slot.Digest[:]), item{now, len(c.Slot.Head)}
	e.guarded = slices.Contains(c.Keep, wire.Guard)
	writes, err := d.erase(now, box, x)
	if err != nil {
		return fail(err)
	}
	forgotten := x.makeRoom(box)
	writes, e = append(writes, forgotten...), x.entry(c.Slot.ID())
	switch {
	case !room.Write:
		return full(wire.LimitDisk)
	case r.NewBox && !room.NewBox:
		return full(room.boxLimit())
	case r.Grew > room.Head:
		return full(room.byteLimit())
	case len(x.slots) > wire.MaxSlots || x.headBytes() > wire.MaxBoxHeads:
		return full(wire.LimitBox)
	}
	if r.NewBox || forgotten != nil {
		if _, err := io.ReadFull(d.random, x.nonce[:]); err != nil {
			return fail(err)
		}
	}
	before, count := e.partBytes(), len(e.parts)
	allowed, limit := d.roomForParts(e, room)
	partWrites, turnedAway := replaceParts(now, box, e, c, allowed)
	if writes = append(writes, partWrites...); turnedAway {
		r.Limit = limit
	}
	value := x.encode()
	r.Cost += e.worth(now)
	r.Grew, r.Index = r.Grew+e.partBytes()-before+(len(e.parts)-count)*partOverhead, len(value)
	writes = append(writes,
		Write{Key: slotKey(box, e.id()), Value: slices.Concat(c.Slot.Digest[:], c.Slot.Sig[:]), Tail: c.Slot.Head},
		Write{Key: indexKey(box), Value: value})
	d.stage(writes)
	if c.Notify {
		r.Notice = &wire.Changed{Position: wire.Position{Slot: e.id(), Counter: e.counter}}
	}
	return r
}

// roomForParts returns how many bytes of parts the slot may come to hold, and the limit that says so.
func (b *Boxes) roomForParts(e *entry, room Room) (int, wire.Limit) {
	if held := e.partBytes(); room.Parts < b.quota-held {
		return held + room.Parts, room.byteLimit()
	}
	return b.quota, wire.LimitQuota
}

// limitAgain returns the limit that keeps out a part of a check-in that has come before. Its first answer may have been lost.
func (b *Boxes) limitAgain(e *entry, c *wire.CheckIn, room Room) wire.Limit {
	allowed, limit := b.roomForParts(e, room)
	left := allowed - e.partBytes()
	for _, up := range c.Upload {
		if offers(c, up) && e.part(up.ID) < 0 && len(up.Data) > left {
			return limit
		}
	}
	return 0
}

func offers(c *wire.CheckIn, up wire.Part) bool {
	return len(up.Data) > 0 && slices.Contains(c.Keep, up.ID)
}

// replaceParts drops the parts that c does not keep, then takes each upload
// that leaves the slot within limit bytes.
func replaceParts(now int64, box wire.Name, e *entry, c *wire.CheckIn, limit int) (writes []Write, turnedAway bool) {
	e.parts = slices.DeleteFunc(e.parts, func(p part) bool {
		drop := !slices.Contains(c.Keep, p.id)
		if drop {
			writes = append(writes, p.deletions(box, e.id())...)
		}
		return drop
	})
	for _, up := range c.Upload {
		if !offers(c, up) {
			continue
		}
		// The old contents go even if the new do not fit, so that Missing tells
		// the writer that they were not taken.
		if i := e.part(up.ID); i >= 0 {
			writes = append(writes, e.parts[i].deletions(box, e.id())...)
			e.parts = slices.Delete(e.parts, i, i+1)
		}
		if e.partBytes()+len(up.Data) <= limit {
			p := part{id: up.ID, item: item{now, len(up.Data)}}
			if p.size <= wire.MaxBacklogPart {
				p.counter = e.counter
			}
			e.parts = append(e.parts, p)
			writes = append(writes, Write{Key: partKey(box, e.id(), up.ID), Value: up.Data})
		} else {
			turnedAway = true
		}
	}
	return writes, turnedAway
}
