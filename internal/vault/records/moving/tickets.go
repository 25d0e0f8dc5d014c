package moving

import (
	"encoding/binary"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A ticket stands for a write of the old vault, and is no help in guessing its value. The new vault keeps those of all that
// it has taken, so that the next device brings none of it again, even if it has been purged or discarded since.
type ticket uint64

// What is added to the start of a change's ID to make a ticket. Between these lie its writes' numbers, from 1.
const (
	forPlainWrites = 0                   // all but those that are taken one by one
	forAllWrites   = codec.MaxWrites + 1 // each was taken, or had been settled
	forDiscarded   = codec.MaxWrites + 2 // some were settled by a discard
)

func ticketFor(id codec.ChangeID, what int) ticket {
	return ticket(binary.BigEndian.Uint64(id[:]) + uint64(what))
}

func ticketOf(w records.Write) ticket { return ticketFor(w.Of.ID(), w.Index+1) }

// isPlain is false for a write that may be taken without the rest of its change. A held value that was replaced moves
// as history, and the rest of its change as held.
func isPlain(w records.Write) bool {
	return len(w.Chunks) == 0 && !w.IsReserve() && (!w.Dead() || w.Of.Applied())
}

type tickets map[ticket]bool

func (t tickets) cover(w records.Write) bool {
	id := w.Of.ID()
	return t[ticketOf(w)] || t[ticketFor(id, forAllWrites)] || isPlain(w) && t[ticketFor(id, forPlainWrites)]
}

// noteSettled adds tickets for what the former vault has purged, accepted or discarded, of which a follower may not have heard.
func (m *mover) noteSettled() {
	pending := map[*records.Change]uint64{}
	for _, r := range m.from.records() {
		for _, w := range m.from.worthMoving(r) {
			if !m.taken.cover(w) {
				pending[w.Of] |= w.Bit()
			}
		}
	}
	for id, c := range m.from.AllChanges() {
		if c.Applied() {
			m.noteDiscards(c)
		}
		switch open := pending[c] | c.UnknownWrites(); {
		case open != 0:
			m.taken.add(codec.Mention{ID: id, Writes: c.Header().All() &^ open})
		case c.DeadWrites() != 0 || !m.taken[ticketFor(id, forPlainWrites)]:
			m.taken[ticketFor(id, forAllWrites)] = true
		}
	}
	m.notePurges()
}

func (t tickets) add(some codec.Mention) {
	for i := range codec.MaxWrites {
		if some.Writes&(1<<i) != 0 {
			t[ticketFor(some.ID, i+1)] = true
		}
	}
}

func takenFrom(s *records.State, vault format.Hash) tickets {
	taken := tickets{}
	for _, w := range s.Notes() {
		if strings.HasPrefix(w.Key, takenPrefix(vault)) {
			for rest := w.Value; len(rest) >= 8; rest = rest[8:] {
				taken[ticket(codec.Number(rest[:8]))] = true
			}
		}
	}
	return taken
}
