package format

import (
	"encoding/binary"
	"math"
)

// items is CBOR that is written one item at a time, in the shortest form, as Encode writes it (RFC 8949, section 3).
type items []byte

const majorNumber, majorBytes, majorArray, null = 0 << 5, 2 << 5, 4 << 5, 0xf6

func (w items) head(major byte, n uint64) items {
	switch {
	case n < 24:
		return append(w, major|byte(n))
	case n <= math.MaxUint8:
		return append(w, major|24, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(w, major|25), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(w, major|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(w, major|27), n)
}

func (w items) number(n uint64) items { return w.head(majorNumber, n) }
func (w items) bytes(b []byte) items  { return append(w.head(majorBytes, uint64(len(b))), b...) }

// array begins one of n items.
func (w items) array(n int) items { return w.head(majorArray, uint64(n)) }

// list is array for one that may be absent.
func (w items) list(n int, absent bool) items {
	if absent {
		return append(w, null)
	}
	return w.array(n)
}
