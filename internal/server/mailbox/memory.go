package mailbox

import (
	"sync"

	"keystead.example/keystead/internal/proto/wire"
)

const (
	// maxRemembered is room for any part of a backlog, and for all but the rarest heads and indexes.
	maxRemembered = wire.MaxBacklogPart
	// rememberedOverhead is about what a map takes for an entry and its key.
	rememberedOverhead = 128
)

// memory has copies of the store's small values, so that most wakes touch neither the disk nor its library.
// It holds only what is durable and current, and lasts one life of the store. It may forget anything at any time.
type memory struct {
	// This is the short lock: it is never held across a call of the store. A box changes, and the receipts that show
	// the change get their time, under one hold of it. So does a whole read that does not wait for the box's writer.
	// That is why no receipt shows less than an earlier one.
	sync.Mutex

	limit             int64
	indexes, contents shelf
	decoded           index // of the read that holds the lock, whose answer keeps no part of it
}

type shelf struct {
	values map[memoryKey][]byte
	size   int64
}

// memoryKey is a key of the store, which is at most that of a part's block. It lies in the map itself, where a
// string would cost each read another miss of the processor's cache, and the collector another object for each value.
type memoryKey struct {
	size  uint8
	bytes [1 + len(wire.Name{}) + len(wire.SlotID{}) + len(wire.PartID{}) + 1]byte
}

func memoryKeyOf(key []byte) (k memoryKey) {
	k.size = uint8(copy(k.bytes[:], key))
	return k
}

func (m *memory) shelfFor(key []byte) *shelf {
	if key[0] == 'b' {
		return &m.indexes
	}
	return &m.contents
}

func weight(value []byte) int64 { return int64(cap(value) + rememberedOverhead) }

func (m *memory) size() int64 { return m.indexes.size + m.contents.size }

// get returns what the store has under key, which may be nothing, if that is known.
func (m *memory) get(key []byte) (value []byte, known bool) {
	value, known = m.shelfFor(key).values[memoryKeyOf(key)]
	return value, known
}

func (m *memory) takes(size int) bool { return m.limit > 0 && size <= maxRemembered }

// put keeps value, which nobody may change from now on. Nil says that the store has no such key.
func (m *memory) put(key, value []byte) {
	if m.forget(key); !m.takes(len(value)) {
		return
	}
	s := m.shelfFor(key)
	if s.values == nil {
		s.values = map[memoryKey][]byte{}
	}
	s.values[memoryKeyOf(key)] = value
	s.size += weight(value)
	for m.size() > m.limit {
		// Every wake needs an index, so those give way only once they have half of the room.
		if m.indexes.size > m.limit/2 {
			m.indexes.dropAny()
		} else {
			m.contents.dropAny()
		}
	}
}

func (m *memory) forget(key []byte) { m.shelfFor(key).drop(memoryKeyOf(key)) }

func (s *shelf) drop(key memoryKey) {
	if value, ok := s.values[key]; ok {
		s.size -= weight(value)
		delete(s.values, key)
	}
}

// dropAny drops a value at random, which spares each read the work of noting what was used.
func (s *shelf) dropAny() {
	for key := range s.values {
		s.drop(key)
		return
	}
}
