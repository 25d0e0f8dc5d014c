package wire

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"time"
)

// Append appends m's frame to dst. The caller keeps m within the limits of the
// protocol: the other end refuses a frame that is not.
func Append(dst []byte, m Message) []byte { return appendFrame(dst, m, false) }

// AppendUnsigned is Append without a receipt's time and signature. What is left is the
// same for each repeat of a request, as long as the box is.
func AppendUnsigned(dst []byte, m Message) []byte { return appendFrame(dst, m, true) }

func appendFrame(dst []byte, m Message, unsigned bool) []byte {
	if p, ok := m.(*Packet); ok {
		dst = slices.Grow(dst, MaxPacketHeader+len(p.Data))
		return append(AppendPacketHeader(dst, p.Peer, len(p.Data)), p.Data...)
	}
	// The first pass only measures, so that dst grows once and nothing moves.
	measure := encoder{measuring: true, unsigned: unsigned}
	t := measure.body(m)
	e := encoder{buf: append(slices.Grow(dst, MaxHeader+measure.size), byte(t)), unsigned: unsigned}
	e.count(measure.size)
	e.body(m)
	return e.buf
}

// MaxPacketHeader is the most that AppendPacketHeader appends.
const MaxPacketHeader = MaxHeader + binary.MaxVarintLen32

// AppendPacketHeader appends all of a Packet's frame but its size bytes of Data.
func AppendPacketHeader(dst []byte, peer uint32, size int) []byte {
	dst = binary.AppendUvarint(append(dst, byte(TypePacket)), uint64(uvarintLen(uint64(peer))+size))
	return binary.AppendUvarint(dst, uint64(peer))
}

func uvarintLen(n uint64) int { return (bits.Len64(n|1) + 6) / 7 }

type encoder struct {
	buf       []byte
	size      int
	measuring bool
	unsigned  bool
}

func (e *encoder) body(m Message) Type {
	switch m := m.(type) {
	case *Hello:
		e.byte(m.Version)
		e.raw(m.Channel[:])
		e.bytes([]byte(m.Token))
		return TypeHello
	case *Welcome:
		e.byte(m.Version)
		e.bytes(m.Observed.Addr().AsSlice())
		e.uint(uint64(m.Observed.Port()))
		e.uint(uint64(m.Quota))
		if m.Ticket != "" {
			e.bytes([]byte(m.Ticket))
		}
		if m.Alone || m.NearCap {
			e.byte(0) // No ticket has this length.
		}
		if m.NearCap {
			e.flag(m.Alone)
		}
		return TypeWelcome
	case *Refusal:
		e.byte(byte(m.Code))
		e.uint(uint64(min(max(m.RetryAfter/time.Millisecond, 0), math.MaxUint32)))
		e.limit(m.Limit)
		return TypeRefusal
	case *Ping:
		return TypePing
	case *Pong:
		return TypePong
	case *CheckIn:
		e.checkIn(m)
		return TypeCheckIn
	case *CheckedIn:
		e.checkedIn(m)
		return TypeCheckedIn
	case *ReadBox:
		e.raw(m.Own[:])
		e.positions(m.Have)
		e.raw(m.Follows[:])
		e.raw(m.Nonce[:])
		e.uint(uint64(m.Backlog))
		return TypeReadBox
	case *Upload:
		e.place(m.Slot, m.Part, m.Offset)
		e.raw(m.Sig[:])
		e.bytes(m.Data)
		return TypeUpload
	case *Uploaded:
		e.extent(m.Extent)
		e.limit(m.Limit)
		return TypeUploaded
	case *FetchRange:
		e.place(m.Slot, m.Part, m.Offset)
		e.uint(uint64(m.Length))
		return TypeFetchRange
	case *Range:
		e.place(m.Slot, m.Part, m.Offset)
		e.uint(uint64(m.Size))
		e.bytes(m.Data)
		return TypeRange
	case *Changed:
		e.position(m.Position)
		return TypeChanged
	case *AskEdition:
		e.bytes(m.Outline)
		return TypeAskEdition
	case *Edition:
		e.bytes(m.Data)
		return TypeEdition
	case *Forward:
		e.byte(m.Flow)
		e.byte(byte(m.To.Role))
		e.raw(m.To.ID[:])
		e.raw(m.Data)
		return TypeForward
	case *Forwarded:
		e.byte(m.Flow)
		e.raw(m.Data)
		return TypeForwarded
	}
	panic("wire: not a message")
}

func (e *encoder) checkIn(m *CheckIn) {
	e.slot(&m.Slot)
	e.partIDs(m.Keep)
	e.parts(m.Upload)
	e.positions(m.Have)
	e.raw(m.Follows[:])
	e.raw(m.Nonce[:])
	e.uint(uint64(m.Backlog))
	e.flag(m.Notify)
}

func (e *encoder) checkedIn(m *CheckedIn) {
	r := &m.Receipt
	e.raw(r.Box[:])
	e.raw(r.Incarnation[:])
	e.raw(r.Follows[:])
	e.raw(r.Nonce[:])
	if !e.unsigned {
		e.uint(r.Time)
	}
	e.count(len(r.Marks))
	for i := range r.Marks {
		e.raw(r.Marks[i].Slot[:])
		e.uint(r.Marks[i].Counter)
		e.raw(r.Marks[i].Digest[:])
	}
	if !e.unsigned {
		e.raw(r.Sig[:])
	}
	e.count(len(m.Slots))
	for i := range m.Slots {
		e.slot(&m.Slots[i])
	}
	e.count(len(m.Backlog))
	for i := range m.Backlog {
		e.backlog(&m.Backlog[i])
	}
	e.count(len(m.Held))
	for _, x := range m.Held {
		e.extent(x)
	}
	e.partIDs(m.Missing)
	e.flag(m.ReadOnly)
	e.limit(m.Limit)
}

func (e *encoder) flag(set bool) {
	if set {
		e.byte(1)
	} else {
		e.byte(0)
	}
}

func (e *encoder) limit(l Limit) {
	if l != 0 {
		e.byte(byte(l))
	}
}

func (e *encoder) positions(have []Position) {
	e.count(len(have))
	for _, p := range have {
		e.position(p)
	}
}

func (e *encoder) position(p Position) {
	e.raw(p.Slot[:])
	e.uint(p.Counter)
}

func (e *encoder) backlog(m *Backlog) {
	e.raw(m.Slot[:])
	e.parts(m.Parts)
}

func (e *encoder) place(slot SlotID, part PartID, offset uint32) {
	e.raw(slot[:])
	e.raw(part[:])
	e.uint(uint64(offset))
}

func (e *encoder) extent(x Extent) {
	e.raw(x.Part[:])
	e.uint(uint64(x.Size))
}

func (e *encoder) slot(s *Slot) {
	e.raw(s.Key[:])
	e.uint(s.Counter)
	e.raw(s.Digest[:])
	e.raw(s.Sig[:])
	e.bytes(s.Head)
}

func (e *encoder) partIDs(ids []PartID) {
	e.count(len(ids))
	for i := range ids {
		e.raw(ids[i][:])
	}
}

func (e *encoder) parts(parts []Part) {
	e.count(len(parts))
	for i := range parts {
		e.raw(parts[i].ID[:])
		e.bytes(parts[i].Data)
	}
}

func (e *encoder) raw(b []byte) {
	if e.size += len(b); !e.measuring {
		e.buf = append(e.buf, b...)
	}
}

func (e *encoder) uint(n uint64) {
	if e.size += uvarintLen(n); !e.measuring {
		e.buf = binary.AppendUvarint(e.buf, n)
	}
}

func (e *encoder) byte(b byte)    { e.raw([]byte{b}) }
func (e *encoder) count(n int)    { e.uint(uint64(n)) }
func (e *encoder) bytes(b []byte) { e.count(len(b)); e.raw(b) }
