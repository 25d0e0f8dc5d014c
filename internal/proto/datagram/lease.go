package datagram

import (
	"bytes"
	"math"

	"golang.org/x/crypto/chacha20poly1305"

	"keystead.example/keystead/internal/proto/wire"
)

// The layout of a lease's datagrams. The type and the counter are the nonce.
//
//	up     type counter[2] {kind seen[4] echo[2], a Packet's frame if the kind is Token}
//	down   type counter[2] {kind version[4] challenge[2], a frame if the kind is Token or Notice}
//	reset  type, the last 16 bytes of an up that did not open
const (
	leaseHead = 3
	// BareSize is the size of an up or a down that carries no frame.
	BareSize = leaseHead + 7 + tagSize
	// An up leaves out seen if that is as in the last, and adds unversioned to its kind. An idle device then saves 5 kB an hour.
	unversioned = 0x80
	// LeastSize is the size of such an up.
	LeastSize = BareSize - 4
)

// Version counts the notices and the Packets that were meant for a lease, so that a lost one shows.
// It is unsigned, and so only a reason to read or to greet.
type Version struct{ Box, Packets uint16 }

func (v Version) append(b []byte) []byte {
	return be.AppendUint16(be.AppendUint16(b, v.Box), v.Packets)
}

// Kind says what a datagram of a lease is for.
type Kind byte

// The kinds. An up is Answer for an ask, Token for an ask with a token, or Ended.
const (
	Answer Kind = iota // to an ask
	Notice             // the box has changed
	Token              // a small Packet
	Dial               // a Packet was too large for a lease
	Ended              // the lease is over
	Reset              // the server does not know the lease. Anyone on the path can forge this
)

// Down is what a server says on a lease. A device's ups have the same form.
type Down struct {
	Kind      Kind
	Version   Version       // in an up, the one that the device has seen
	Challenge uint16        // in an up, that of the latest down, which shows that somebody listens
	Position  wire.Position // of a Notice; zero if the box was lost
	Packet    *wire.Packet  // of a Token
}

// Counters is one end's count of a lease's datagrams. It never restarts or wraps under one key, and so never reaches a disk.
type Counters struct {
	sent, highest uint16
	window        uint32 // bit i is set if highest-i has been taken
}

// Spent reports whether no more can be sealed.
func (c *Counters) Spent() bool { return c.sent == math.MaxUint16 }

// Seal returns an up or a down, in buf's storage, or nil if the counters are spent.
func (c *Counters) Seal(buf []byte, key Key, t Type, d *Down) []byte {
	if c.Spent() {
		return nil
	}
	c.sent++
	// The nonce is zeros and then the head.
	var zeros [chacha20poly1305.NonceSize - leaseHead]byte
	b := be.AppendUint16(append(append(buf[:0], zeros[:]...), byte(t)), c.sent)
	if t == TypeUp && d.Version == (Version{}) {
		b = append(b, byte(d.Kind)|unversioned)
	} else {
		b = d.Version.append(append(b, byte(d.Kind)))
	}
	b = be.AppendUint16(b, d.Challenge)
	switch d.Kind {
	case Token:
		b = wire.Append(b, d.Packet)
	case Notice:
		b = wire.Append(b, &wire.Changed{Position: d.Position})
	}
	nonce := b[:chacha20poly1305.NonceSize]
	return must(chacha20poly1305.New(key[:])).Seal(nonce, nonce, b[len(nonce):], nil)[len(zeros):]
}

// Open reads an up or a down. One that opens is not fresh if it is a repeat, too old to tell, or malformed.
func (c *Counters) Open(key Key, t Type, b []byte) (d Down, opens, fresh bool) {
	if TypeOf(b) != t || len(b) < LeastSize {
		return d, false, false
	}
	nonce := append(make([]byte, chacha20poly1305.NonceSize-leaseHead, len(b)), b[:leaseHead]...)
	text, err := must(chacha20poly1305.New(key[:])).Open(nonce[len(nonce):], nonce, b[leaseHead:], nil)
	if err != nil {
		return d, false, false
	}
	if t == TypeUp && text[0]&unversioned != 0 {
		text = append(Version{}.append([]byte{text[0] &^ unversioned}), text[1:]...)
	}
	d, ok := parseDown(text)
	return d, true, ok && c.take(be.Uint16(b[1:]))
}

func parseDown(text []byte) (Down, bool) {
	in := reader{rest: text}
	d := Down{Kind: Kind(in.byte()), Version: in.version(), Challenge: in.uint16()}
	if d.Kind != Token && d.Kind != Notice {
		return d, in.done() && d.Kind < Reset
	}
	switch m, _ := wire.Decode(in.rest); m := m.(type) {
	case *wire.Packet:
		d.Packet = m
		return d, d.Kind == Token && len(m.Data) <= MaxPacket
	case *wire.Changed:
		d.Position = m.Position
		return d, d.Kind == Notice
	}
	return d, false
}

// take reports whether a counter is new, and notes it.
func (c *Counters) take(counter uint16) bool {
	if counter > c.highest {
		c.window, c.highest = c.window<<(counter-c.highest), counter
	}
	bit := uint32(1) << (c.highest - counter) // zero if it is behind the window
	fresh := bit&^c.window != 0
	c.window |= bit
	return fresh
}

// AppendReset appends the answer to an up that did not open, which has at least LeastSize bytes.
func AppendReset(dst, up []byte) []byte {
	return append(append(dst, byte(TypeReset)), up[len(up)-tagSize:]...)
}

// Lease is a device's end of a lease. It is good only from the address and port of its request.
type Lease struct {
	key       Key
	counters  Counters
	challenge uint16
	seen      Version       // in the latest ask
	asked     bool          // the latest ask has not drawn a reset
	tag       [tagSize]byte // its last bytes
}

// Ask returns a datagram that renews the lease and draws an Answer. The token, if not nil, has at most
// MaxPacket bytes, and is forwarded. Ask returns nil once the lease is spent, and a request must replace it.
func (l *Lease) Ask(seen Version, token *wire.Packet) []byte {
	up := Down{Challenge: l.challenge, Packet: token}
	if seen != l.seen {
		up.Version, l.seen = seen, seen
	}
	if token != nil {
		up.Kind = Token
	}
	b := l.counters.Seal(make([]byte, 0, 2*BareSize), l.key, TypeUp, &up)
	if b != nil {
		l.asked, l.tag = true, [tagSize]byte(b[len(b)-tagSize:])
	}
	return b
}

// End returns a datagram that ends the lease, or nil if that is spent.
func (l *Lease) End() []byte { return l.counters.Seal(nil, l.key, TypeUp, &Down{Kind: Ended}) }

// Take returns false for a datagram that is not this lease's, or has come before. It does not keep b.
func (l *Lease) Take(b []byte) (Down, bool) {
	if TypeOf(b) == TypeReset && l.asked && bytes.Equal(b[1:], l.tag[:]) {
		l.asked = false
		return Down{Kind: Reset}, true
	}
	d, _, fresh := l.counters.Open(l.key, TypeDown, b)
	if !fresh {
		return Down{}, false
	}
	if be.Uint16(b[1:]) == l.counters.highest {
		l.challenge = d.Challenge
	}
	return d, true
}
