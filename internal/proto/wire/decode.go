package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"time"
)

// Decode decodes exactly one frame. The message's byte slices point into frame.
// Each message has one valid form: whatever decodes, Append writes back as it was.
//
// The exception is a Hello of another version, of which only Version is read.
func Decode(frame []byte) (Message, error) { return decode(frame, false) }

// DecodeUnsigned is Decode for a frame of AppendUnsigned's.
func DecodeUnsigned(frame []byte) (Message, error) { return decode(frame, true) }

func decode(frame []byte, unsigned bool) (Message, error) {
	h, err := ParseHeader(frame)
	if err != nil {
		return nil, err
	}
	if h.Size == 0 || len(frame) != h.Size+h.Body {
		return nil, fmt.Errorf("%w: not exactly one frame", ErrMalformed)
	}
	return decodeBody(h.Type, decoder{rest: frame[h.Size:], unsigned: unsigned})
}

// DecodePacket decodes the body of a Packet's frame without allocating.
func DecodePacket(body []byte) (Packet, error) {
	d := decoder{rest: body}
	p := d.packet()
	return p, d.finish(TypePacket)
}

func decodeBody(t Type, d decoder) (Message, error) {
	m := d.message(t)
	if err := d.finish(t); err != nil {
		return nil, err
	}
	return m, nil
}

// decoder yields zeros after its first failure, which finish reports.
type decoder struct {
	rest     []byte
	failed   bool
	unsigned bool
}

func (d *decoder) message(t Type) Message {
	switch t {
	case TypeHello:
		return d.hello()
	case TypeWelcome:
		return d.welcome()
	case TypeRefusal:
		return &Refusal{RefusalCode(d.byte()), time.Duration(d.uint(math.MaxUint32)) * time.Millisecond, d.limit()}
	case TypePacket:
		return new(d.packet())
	case TypePing:
		return &Ping{}
	case TypePong:
		return &Pong{}
	case TypeCheckIn:
		return d.checkIn()
	case TypeCheckedIn:
		return d.checkedIn()
	case TypeReadBox:
		m := &ReadBox{Own: d.id(), Have: d.positions()}
		d.fill(m.Follows[:])
		d.fill(m.Nonce[:])
		m.Backlog = uint32(d.uint(MaxBacklog))
		return m
	case TypeUpload:
		m := &Upload{Slot: d.id(), Part: d.id(), Offset: d.offset()}
		d.fill(m.Sig[:])
		m.Data = d.bytes(MaxData)
		return m
	case TypeUploaded:
		return &Uploaded{d.extent(), d.limit()}
	case TypeFetchRange:
		return &FetchRange{d.id(), d.id(), d.offset(), uint32(d.uint(MaxData))}
	case TypeAskEdition:
		return &AskEdition{d.bytes(MaxOutline)}
	case TypeEdition:
		return &Edition{d.bytes(MaxData)}
	case TypeForward:
		return &Forward{uint8(d.uint(MaxFlows - 1)), Target{Role(d.byte()), d.id()}, d.take(len(d.rest))}
	case TypeForwarded:
		return &Forwarded{uint8(d.uint(MaxFlows - 1)), d.take(len(d.rest))}
	case TypeChanged:
		return &Changed{d.position()}
	case TypeRange:
		return &Range{d.id(), d.id(), d.offset(), d.offset(), d.bytes(MaxData)}
	}
	panic("wire: ParseHeader let an unknown type through")
}

func (d *decoder) hello() *Hello {
	m := &Hello{Version: d.byte()}
	if m.Version != Version {
		d.rest = nil
		return m
	}
	d.fill(m.Channel[:])
	m.Token = string(d.bytes(MaxToken))
	return m
}

func (d *decoder) packet() Packet {
	peer := uint32(d.uint(math.MaxUint32))
	d.require(len(d.rest) <= MaxData)
	return Packet{peer, d.take(len(d.rest))}
}

func (d *decoder) checkIn() *CheckIn {
	m := &CheckIn{Slot: d.slot(), Keep: d.partIDs(), Upload: d.parts(), Have: d.positions()}
	d.fill(m.Follows[:])
	d.fill(m.Nonce[:])
	m.Backlog, m.Notify = uint32(d.uint(MaxBacklog)), d.flag()
	return m
}

func (d *decoder) checkedIn() *CheckedIn {
	m := new(CheckedIn)
	r := &m.Receipt
	d.fill(r.Box[:])
	d.fill(r.Incarnation[:])
	d.fill(r.Follows[:])
	d.fill(r.Nonce[:])
	if !d.unsigned {
		r.Time = d.uint(math.MaxUint64)
	}
	r.Marks = list(d, MaxSlots, func() Mark { return Mark{d.id(), d.uint(math.MaxUint64), d.id()} })
	if !d.unsigned {
		d.fill(r.Sig[:])
	}
	m.Slots = list(d, MaxSlots, d.slot)
	m.Backlog = list(d, MaxSlots, d.backlog)
	m.Held = list(d, MaxParts, d.extent)
	m.Missing, m.ReadOnly, m.Limit = d.partIDs(), d.flag(), d.limit()
	return m
}

// limit reads a body's last byte, which is left out when it would be zero.
func (d *decoder) limit() Limit {
	if len(d.rest) == 0 {
		return 0
	}
	l := Limit(d.byte())
	d.require(l != 0)
	return l
}

// ticket reads a Welcome's, which is left out when it would be empty.
func (d *decoder) ticket() string {
	if len(d.rest) == 0 || d.rest[0] == 0 {
		return ""
	}
	return string(d.bytes(maxTicket))
}

func (d *decoder) welcome() *Welcome {
	m := &Welcome{Version: d.byte(), Observed: d.addrPort(), Quota: uint32(d.uint(math.MaxUint32)), Ticket: d.ticket()}
	// A zero at the end says Alone. If a flag follows, the zero says NearCap, and the flag Alone.
	if m.Alone = len(d.rest) > 0 && d.uint(0) == 0; len(d.rest) > 0 {
		m.NearCap, m.Alone = true, d.flag()
	}
	return m
}

func (d *decoder) positions() []Position { return list(d, MaxSlots, d.position) }
func (d *decoder) position() Position    { return Position{d.id(), d.uint(math.MaxUint64)} }
func (d *decoder) backlog() Backlog      { return Backlog{d.id(), d.parts()} }
func (d *decoder) flag() bool            { return d.uint(1) == 1 }
func (d *decoder) offset() uint32        { return uint32(d.uint(MaxPart)) }
func (d *decoder) extent() Extent        { return Extent{d.id(), d.offset()} }

func (d *decoder) slot() (s Slot) {
	d.fill(s.Key[:])
	s.Counter = d.uint(math.MaxUint64)
	d.fill(s.Digest[:])
	d.fill(s.Sig[:])
	s.Head = d.bytes(MaxHead)
	return s
}

func (d *decoder) partIDs() []PartID {
	return list(d, MaxParts, func() PartID { return d.id() })
}

func (d *decoder) parts() []Part {
	room := MaxData
	return list(d, MaxParts, func() Part {
		p := Part{d.id(), d.bytes(room)}
		room -= len(p.Data)
		return p
	})
}

func (d *decoder) addrPort() netip.AddrPort {
	b := d.bytes(16)
	addr, ok := netip.AddrFromSlice(b)
	d.require(ok || len(b) == 0)
	return netip.AddrPortFrom(addr, uint16(d.uint(math.MaxUint16)))
}

func list[T any](d *decoder, limit int, item func() T) []T {
	n := d.uint(uint64(min(limit, len(d.rest))))
	if n == 0 {
		return nil
	}
	items := make([]T, n)
	for i := range items {
		items[i] = item()
	}
	return items
}

func (d *decoder) require(ok bool) bool {
	if !ok {
		d.failed, d.rest = true, nil
	}
	return ok
}

func (d *decoder) take(n int) []byte {
	if !d.require(n <= len(d.rest)) || n == 0 {
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) uint(limit uint64) uint64 {
	n, size := binary.Uvarint(d.rest)
	if !d.require(size == uvarintLen(n) && n <= limit) {
		return 0
	}
	d.rest = d.rest[size:]
	return n
}

func (d *decoder) fill(dst []byte)        { copy(dst, d.take(len(dst))) }
func (d *decoder) bytes(limit int) []byte { return d.take(int(d.uint(uint64(limit)))) }

func (d *decoder) id() (id [8]byte) {
	d.fill(id[:])
	return id
}

func (d *decoder) byte() byte {
	var b [1]byte
	d.fill(b[:])
	return b[0]
}

func (d *decoder) finish(t Type) error {
	if d.failed || len(d.rest) > 0 {
		return fmt.Errorf("%w: bad body for type %d", ErrMalformed, t)
	}
	return nil
}
