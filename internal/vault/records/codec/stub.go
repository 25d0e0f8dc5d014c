package codec

import (
	"encoding/binary"
	"iter"
	"slices"
)

// Stub is the start of a purged change's ID. That is salted, so it tells nothing of the change.
type Stub uint64

const stubSize = 8

func StubOf(id ChangeID) Stub { return Stub(binary.BigEndian.Uint64(id[:])) }

// OfRevival is the second stub of a change with the flag WriteRevives. No other voids the copies of such a change.
func (s Stub) OfRevival() Stub { return s + 1 }

// StubCells returns as many writes as it takes to list some stubs.
func StubCells(all []Stub) (cells []Cell) {
	for some := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(all))), MaxValue/stubSize) {
		var list []byte
		for _, s := range some {
			list = binary.BigEndian.AppendUint64(list, uint64(s))
		}
		cells = append(cells, Cell{Key: KeyStubs, Value: string(list)})
	}
	return cells
}

// Stubs decodes a write's value, and ignores a ragged end as Mentions does.
func (c Cell) Stubs() iter.Seq[Stub] {
	return func(yield func(Stub) bool) {
		for rest := c.Value; len(rest) >= stubSize && yield(Stub(Number(rest[:stubSize]))); {
			rest = rest[stubSize:]
		}
	}
}
