package light

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// kind says what a note stands in for.
type kind uint8

const (
	greeting  kind = iota // asks each peer for what its sender lacks
	statement             // brings no edit; also a slot's head
	push                  // brings edits, and is acknowledged
	bringing              // a greeting and a push in one
	handover              // brings edits, and is not; also a part
)

// holdings counts the edits of each device of a vault.
type holdings []uint32

func (h holdings) lacks(other holdings) (edits int) {
	for i, n := range other {
		edits += int(max(n, h[i]) - h[i])
	}
	return edits
}

func (h holdings) total() (edits uint32) {
	for _, n := range h {
		edits += n
	}
	return edits
}

func (h holdings) take(other holdings) {
	for i, n := range other {
		h[i] = max(h[i], n)
	}
}

// note stands in for an envelope. It is filled to the size of one with bytes that follow from
// the vault's secret and all that it says, so that any change shows, and nothing compresses.
type note struct {
	kind    kind
	from    uint8
	stage   format.MusterStage
	reach   uint8  // as in a statement
	counter uint32 // of its sender's statements
	heard   uint32 // a bit for each peer that its sender has heard in this round
	part    uint32 // the ID of the latest part in a head's slot, or of one whose receipts a statement passes on; or 0
	held    holdings
}

// noteHeader is the bytes before a note's holdings.
const noteHeader = 16

// leastFill is too long to guess.
const leastFill = 16

func (n note) seal(secret *[32]byte, size int) []byte {
	size = max(size, noteHeader+4*len(n.held)+leastFill)
	b := append(make([]byte, 0, size+len(secret)+8), byte(n.kind), n.from, byte(n.stage), n.reach)
	for _, count := range append([]uint32{n.counter, n.heard, n.part}, n.held...) {
		b = binary.BigEndian.AppendUint32(b, count)
	}
	seed := sha256.Sum256(binary.BigEndian.AppendUint32(append(b, secret[:]...), uint32(size)))
	var fill rand.PCG
	for fill.Seed(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:])); len(b) < size; {
		b = binary.BigEndian.AppendUint64(b, fill.Uint64())
	}
	return b[:size]
}

// open reports whether b is a note of a vault with so many devices, exactly as it was sealed.
func open(secret *[32]byte, devices int, b []byte) (n note, ok bool) {
	if len(b) < noteHeader+4*devices {
		return n, false
	}
	word := func(at int) uint32 { return binary.BigEndian.Uint32(b[at:]) }
	n = note{kind(b[0]), b[1], format.MusterStage(b[2]), b[3], word(4), word(8), word(12), make(holdings, devices)}
	for i := range n.held {
		n.held[i] = word(noteHeader + 4*i)
	}
	return n, int(n.from) < devices && bytes.Equal(b, n.seal(secret, len(b)))
}

// deposit returns a part that brings all that the sender holds. Its ID is the number of those edits.
func (n note) deposit(secret *[32]byte, editBytes int) wire.Part {
	n.kind = handover
	return wire.Part{ID: partID(n.held.total()), Data: n.seal(secret, min(editOverhead+editBytes, wire.MaxBacklogPart))}
}

func partID(edit uint32) (id wire.PartID) {
	binary.BigEndian.PutUint32(id[:], edit)
	return id
}
