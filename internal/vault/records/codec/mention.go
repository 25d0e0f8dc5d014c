package codec

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
)

// Mention names some writes of a change. Unlike naming it as a parent, that replaces none of them.
type Mention struct {
	ID     ChangeID
	Writes uint64 // a bit for each
}

// OnlyHeldCopies, as the Writes of a mention under KeyPurged, spares the copies that apply.
const OnlyHeldCopies = 1

// EveryWrite, as the Writes of a mention, needs no look at the change to tell that it leaves none out.
const EveryWrite = math.MaxUint64

const mentionSize = IDSize + 8

// MentionCells returns as many writes to a key as it takes to list some mentions.
func MentionCells(key string, all []Mention) (cells []Cell) {
	for some := range slices.Chunk(all, MaxValue/mentionSize) {
		var list []byte
		for _, m := range some {
			list = binary.BigEndian.AppendUint64(append(list, m.ID[:]...), m.Writes)
		}
		cells = append(cells, Cell{Key: key, Value: string(list)})
	}
	return cells
}

// Mentions decodes a write's value. Earlier releases pass on any value under these keys, so a ragged end is ignored.
func (c Cell) Mentions() iter.Seq[Mention] {
	return func(yield func(Mention) bool) {
		for rest := c.Value; len(rest) >= mentionSize; rest = rest[mentionSize:] {
			if !yield(Mention{ChangeID([]byte(rest[:IDSize])), Number(rest[IDSize:mentionSize])}) {
				return
			}
		}
	}
}

// NamesChanges reports whether a write speaks of changes by their IDs, and so means nothing where those are written anew.
func (c Cell) NamesChanges() bool {
	return c.Key[0] == TagDiscard || c.Key == KeyPutBack || c.Key == KeyErased || c.Key == KeyPurged
}

// Discards returns the held change of which a mark takes one write off the list.
func (c Cell) Discards() (id ChangeID, ok bool) {
	ok = c.Key[0] == TagDiscard && copy(id[:], c.Key[1:]) == IDSize
	return id, ok
}

// DiscardsWhole reports whether a write is the list that goes with the discard of a whole record.
func (c Cell) DiscardsWhole() bool {
	for first := range c.Mentions() {
		return c.Key == KeyPurged && first.Writes == OnlyHeldCopies
	}
	return false
}
