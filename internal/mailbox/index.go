package mailbox

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"keystead.example/keystead/internal/wire"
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
//	"p" box slot part  data
const (
	storeVersion = 1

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

type index struct {
	nonce [16]byte
	slots []entry
}

type entry struct {
	key     wire.Key
	counter uint64
	digest  [8]byte
	head    item // its size is zero once it has been erased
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
}

func (i item) live(now int64) bool {
	return i.size > 0 && now-i.written < int64(wire.Retention/time.Second)
}

func (e *entry) id() wire.SlotID { return wire.SlotID(e.key[:8]) }

// part returns the position of a part in e.parts, or -1.
func (e *entry) part(id wire.PartID) int {
	return slices.IndexFunc(e.parts, func(p part) bool { return p.id == id })
}

func (e *entry) holds(id wire.PartID, now int64) bool {
	i := e.part(id)
	return i >= 0 && e.parts[i].live(now)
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

func (x *index) encode() []byte {
	b := append(make([]byte, 0, len(x.nonce)+len(x.slots)*entrySize), x.nonce[:]...)
	for i := range x.slots {
		e := &x.slots[i]
		b = append(binary.BigEndian.AppendUint64(append(b, e.key[:]...), e.counter), e.digest[:]...)
		b = binary.BigEndian.AppendUint16(e.head.appendTo(b), uint16(len(e.parts)))
		for _, p := range e.parts {
			b = p.appendTo(append(b, p.id[:]...))
		}
	}
	return b
}

func decodeIndex(b []byte) (*index, error) {
	if len(b) < 16 {
		return nil, errDamagedBox
	}
	x := &index{nonce: [16]byte(b), slots: make([]entry, 0, min(len(b)/entrySize, wire.MaxSlots))}
	for b = b[16:]; len(b) > 0; {
		if len(b) < entrySize {
			return nil, errDamagedBox
		}
		e := entry{key: wire.Key(b), counter: binary.BigEndian.Uint64(b[32:]), digest: [8]byte(b[40:]), head: decodeItem(b[48:])}
		parts := int(binary.BigEndian.Uint16(b[60:]))
		if b = b[entrySize:]; len(b) < parts*partSize {
			return nil, errDamagedBox
		}
		for range parts {
			e.parts = append(e.parts, part{wire.PartID(b), decodeItem(b[8:])})
			b = b[partSize:]
		}
		x.slots = append(x.slots, e)
	}
	return x, nil
}
