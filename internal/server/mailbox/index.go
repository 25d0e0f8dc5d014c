package mailbox

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// The stored format. A box is one small index, which is all that a receipt
// needs, and a value per slot and per part, read only for a device that lacks
// it. Integers are big-endian; times are Unix seconds.
//
//	"v"                storeVersion
//	"b" box            nonce[16], then for each slot, ascending by key:
//	                     key[32] counter[8] digest[8] written[8] head size[4] parts[2],
//	                     then for each part: id[8] written[8] size[4]
//	"s" box slot       digest[32] signature[64] head
//	"p" box slot part  data, or the first block of a part that came in ranges
//	"p" box slot part n[1]  its block n, from 1
//
// The top bit of a part's size says that it is in blocks. The next says that
// the counter[8] of the check-in that brought it follows. Version 1 set neither,
// and is otherwise the same. The top bit of a head's size says that its check-in
// named wire.Guard. Version 2 never set it.
const (
	storeVersion = 3

	// partBlock bounds what appending a range writes anew, and what fetching one reads in vain.
	partBlock   = 64 << 10
	inBlocksBit = 0x80
	counterBit  = 0x40
	guardedBit  = 0x80

	entrySize      = 32 + 8 + 8 + 8 + 4 + 2
	partSize       = 8 + 8 + 4
	slotHeaderSize = 32 + 64
)

func versionKey() []byte            { return []byte("v") }
func indexKey(box wire.Name) []byte { return slices.Concat([]byte("b"), box[:]) }

func slotKey(box wire.Name, slot wire.SlotID) []byte {
	return slices.Concat([]byte("s"), box[:], slot[:])
}

func partKey(box wire.Name, slot wire.SlotID, part wire.PartID) []byte {
	return slices.Concat([]byte("p"), box[:], slot[:], part[:])
}

func blockKey(box wire.Name, slot wire.SlotID, part wire.PartID, block int) []byte {
	key := partKey(box, slot, part)
	if block > 0 {
		key = append(key, byte(block))
	}
	return key
}

type index struct {
	nonce [16]byte
	slots []entry
}

type entry struct {
	key     wire.Key
	counter uint64
	digest  [8]byte
	head    item // its size is zero once it has been erased
	guarded bool // its check-in named wire.Guard
	parts   []part
}

// item describes contents that expire.
type item struct {
	written int64
	size    int
}

type part struct {
	id wire.PartID
	item
	inBlocks bool
	counter  uint64 // of the check-in that brought it, if it may go in a backlog
}

func (i item) live(now int64) bool {
	return i.size > 0 && now-i.written < int64(wire.Retention/time.Second)
}

func (e *entry) id() wire.SlotID { return wire.SlotID(e.key[:8]) }

// part returns the position of a part in e.parts, or -1.
func (e *entry) part(id wire.PartID) int {
	return slices.IndexFunc(e.parts, func(p part) bool { return p.id == id })
}

// held returns a part, which is empty if it is absent or has expired.
func (e *entry) held(id wire.PartID, now int64) part {
	if i := e.part(id); i >= 0 && e.parts[i].live(now) {
		return e.parts[i]
	}
	return part{id: id}
}

// guards reports whether a check-in must name wire.Guard.
func (e *entry) guards(now int64) bool {
	return e.guarded && slices.ContainsFunc(e.parts, func(p part) bool { return p.live(now) })
}

func (e *entry) partBytes() (n int) {
	for _, p := range e.parts {
		n += p.size
	}
	return n
}

// find returns the position of a slot, or where it belongs.
func (x *index) find(id wire.SlotID) (int, bool) {
	return slices.BinarySearchFunc(x.slots, id, func(e entry, id wire.SlotID) int {
		return bytes.Compare(e.key[:8], id[:])
	})
}

// entry returns a slot's entry, which is empty if there is no such slot.
func (x *index) entry(id wire.SlotID) *entry {
	if i, ok := x.find(id); ok {
		return &x.slots[i]
	}
	return new(entry)
}

func (x *index) headBytes() (n int) {
	for i := range x.slots {
		n += x.slots[i].head.size
	}
	return n
}

func (i item) appendTo(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(i.written)), uint32(i.size))
}

func decodeItem(b []byte) item {
	return item{int64(binary.BigEndian.Uint64(b)), int(binary.BigEndian.Uint32(b[8:]))}
}

func (p part) appendTo(b []byte) []byte {
	b = p.item.appendTo(append(b, p.id[:]...))
	if p.inBlocks {
		b[len(b)-4] |= inBlocksBit
	}
	if p.counter != 0 {
		b[len(b)-4] |= counterBit
		b = binary.BigEndian.AppendUint64(b, p.counter)
	}
	return b
}

func decodePart(b []byte) (p part, rest []byte, err error) {
	if len(b) < partSize {
		return p, nil, errDamagedBox
	}
	line, flags, rest := [partSize]byte(b), b[partSize-4], b[partSize:]
	line[partSize-4] &^= inBlocksBit | counterBit
	p = part{id: wire.PartID(b), item: decodeItem(line[8:]), inBlocks: flags&inBlocksBit != 0}
	if flags&counterBit == 0 {
		return p, rest, nil
	}
	if len(rest) < 8 || binary.BigEndian.Uint64(rest) == 0 {
		return p, nil, errDamagedBox
	}
	p.counter = binary.BigEndian.Uint64(rest)
	return p, rest[8:], nil
}

func (x *index) encode() []byte {
	b := append(make([]byte, 0, len(x.nonce)+len(x.slots)*entrySize), x.nonce[:]...)
	for i := range x.slots {
		e := &x.slots[i]
		b = append(binary.BigEndian.AppendUint64(append(b, e.key[:]...), e.counter), e.digest[:]...)
		if b = e.head.appendTo(b); e.guarded {
			b[len(b)-4] |= guardedBit
		}
		b = binary.BigEndian.AppendUint16(b, uint16(len(e.parts)))
		for _, p := range e.parts {
			b = p.appendTo(b)
		}
	}
	return b
}

func decodeIndex(b []byte) (*index, error) { return new(index).decode(b) }

// decode replaces all of x, and uses its storage again.
func (x *index) decode(b []byte) (*index, error) {
	if len(b) < 16 {
		return nil, errDamagedBox
	}
	x.nonce, x.slots = [16]byte(b), slices.Grow(x.slots[:0], min(len(b)/entrySize, wire.MaxSlots))
	for b = b[16:]; len(b) > 0; {
		if len(b) < entrySize {
			return nil, errDamagedBox
		}
		head := [12]byte(b[48:])
		head[8] &^= guardedBit
		e := entry{key: wire.Key(b), counter: binary.BigEndian.Uint64(b[32:]), digest: [8]byte(b[40:]), head: decodeItem(head[:]), guarded: b[56]&guardedBit != 0}
		parts := int(binary.BigEndian.Uint16(b[60:]))
		if n := len(x.slots); n < cap(x.slots) {
			e.parts = x.slots[:n+1][n].parts[:0]
		}
		b = b[entrySize:]
		e.parts = slices.Grow(e.parts, min(parts, len(b)/partSize))
		for range parts {
			p, rest, err := decodePart(b)
			if err != nil {
				return nil, err
			}
			e.parts, b = append(e.parts, p), rest
		}
		x.slots = append(x.slots, e)
	}
	return x, nil
}
