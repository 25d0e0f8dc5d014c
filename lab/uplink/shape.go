// Package uplink puts programs behind a slow link that carries real IP packets, so that the kernel's TCP is part of what is
// measured, and any program can be measured. lab/slowlink shapes one connection instead, and needs no namespace.
package uplink

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"
)

// Way is a packet's direction, as the phone sees it.
type Way int

// The two directions.
const (
	Up Way = iota
	Down
)

// Shape is how the link behaves. Its zero value passes all at once.
type Shape struct {
	RoundTrip time.Duration
	Kbit      int           // each way; 0 for no limit
	Loss      float64       // each way
	Jitter    time.Duration // each way. Packets keep their order, as on a mobile link.
	Off       bool          // nothing passes
	Silent    []uint16      // far ports that are black holes
	NoUDP     bool
}

// Packet is one that the link carried, or lost on the way.
type Packet struct {
	At   time.Time
	Way  Way
	UDP  bool
	Port uint16 // on the far side
	Size int
}

const (
	protocolTCP, protocolUDP = 6, 17
	flagSYN                  = 2

	// A modem's buffer holds this much time or this many bytes, whichever is more.
	bufferTime, bufferBytes = 500 * time.Millisecond, 48_000
)

type flow struct {
	protocol  byte
	near, far uint16
}

// shaper decides each packet's fate. It has no clock or I/O of its own.
type shaper struct {
	Shape
	random     *rand.Rand
	free, last [2]time.Time // when each way has sent, and has delivered, all that it holds
	mapped     map[flow]bool
	carried    []Packet
}

func newShaper(seed uint64) *shaper {
	return &shaper{random: rand.New(rand.NewPCG(seed, 1)), mapped: map[flow]bool{}}
}

// admit returns when an IPv4 packet arrives, if it does.
func (s *shaper) admit(now time.Time, way Way, ip []byte) (arrival time.Time, ok bool) {
	if len(ip) < 20 || ip[0]>>4 != 4 || len(ip) < int(ip[0]&15)*4+8 {
		return arrival, false
	}
	inner := ip[int(ip[0]&15)*4:]
	f := flow{ip[9], binary.BigEndian.Uint16(inner), binary.BigEndian.Uint16(inner[2:])}
	if way == Down {
		f.near, f.far = f.far, f.near
	}
	// As behind a NAT, only the phone opens a flow, and a forgotten connection stays dead.
	if way == Up && (f.protocol != protocolTCP || len(inner) > 13 && inner[13] == flagSYN) {
		s.mapped[f] = true
	}
	if s.Off || !s.mapped[f] || slices.Contains(s.Silent, f.far) || s.NoUDP && f.protocol == protocolUDP {
		return arrival, false
	}
	start := later(now, s.free[way])
	if s.Kbit > 0 && start.Sub(now) > max(bufferTime, s.sending(bufferBytes)) {
		return arrival, false
	}
	s.free[way] = start.Add(s.sending(len(ip)))
	s.carried = append(s.carried, Packet{now, way, f.protocol == protocolUDP, f.far, len(ip)})
	if s.random.Float64() < s.Loss {
		return arrival, false
	}
	jitter := time.Duration((s.random.Float64() - .5) * float64(s.Jitter))
	s.last[way] = later(s.last[way], s.free[way].Add(s.RoundTrip/2+jitter))
	return s.last[way], true
}

func (s *shaper) sending(bytes int) time.Duration {
	if s.Kbit == 0 {
		return 0
	}
	return time.Duration(bytes) * 8 * time.Millisecond / time.Duration(s.Kbit)
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// Packets are in order of time.
type Packets []Packet

// Bytes adds up the packets of one direction.
func (ps Packets) Bytes(way Way) (sum int) {
	for _, p := range ps {
		if p.Way == way {
			sum += p.Size
		}
	}
	return sum
}

// Radio counts the wakes of a radio that stays on for a tail after each packet, and its time on.
func (ps Packets) Radio(tail time.Duration) (wakes int, on time.Duration) {
	var off time.Time
	for _, p := range ps {
		if p.At.After(off) {
			wakes++
		}
		on += p.At.Add(tail).Sub(later(p.At, off))
		off = p.At.Add(tail)
	}
	return wakes, on
}
