package transfer

import (
	"encoding/binary"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// A ticket stands for a write of the old vault, and is no help in guessing its value. The new vault keeps those of all that
// it has taken, so that the next device brings none of it again, even if it has been purged or discarded since.
//
// A value that the new vault never had gets none, whatever the reason. A thief's purge looks like the owner's, and once the
// last device has followed, nothing could undo it.
type ticket uint64

// forPlainWrites makes the ticket for all the plain writes of a change. That of a single write has its number, from 1.
const forPlainWrites = 0

func ticketFor(id codec.ChangeID, what int) ticket {
	return ticket(binary.BigEndian.Uint64(id[:]) + uint64(what))
}

func ticketOf(w records.Write) ticket { return ticketFor(w.Of.ID(), w.Index+1) }

// ticketForDropped says that a reserve has its ticket without having been moved, so that an equal one is another restore's.
func ticketForDropped(w records.Write) ticket { return ticketOf(w) + 2*codec.MaxWrites }

// ticketForCopy says that the new vault has taken a copy of a change's write, with this date. A slow clock gives an
// acceptance another date than its original, and followers know a moved write only by that.
func ticketForCopy(original codec.ChangeID, date int64) ticket {
	return ticket(binary.BigEndian.Uint64(original[8:]) + uint64(date))
}

// isPlain is false for a write that may be taken without the rest of its change. A held value that was replaced moves
// as history, and the rest of its change as held.
func isPlain(w records.Write) bool {
	return len(w.Chunks) == 0 && !w.IsReserve() && (!w.Dead() || w.Of.Applied())
}

type tickets map[ticket]bool

func (t tickets) cover(w records.Write) bool {
	return t[ticketOf(w)] || isPlain(w) && t[ticketFor(w.Of.ID(), forPlainWrites)]
}

// abridge gives a change one ticket for its plain writes, if all its writes have theirs.
func (t tickets) abridge(c *records.Change) {
	for i := range c.Header().Count {
		if !t[ticketFor(c.ID(), i+1)] {
			return
		}
	}
	for _, w := range c.AppendLive(nil) { // A dead one is not plain to a follower that holds it.
		if isPlain(w) && c.Applied() {
			delete(t, ticketOf(w))
			t[ticketFor(c.ID(), forPlainWrites)] = true
		}
	}
}

// movedValue is a value that the new vault has in a record, as a current or an old one.
type movedValue struct {
	record uint64
	records.KeyedValue
}

// noteReplaced adds tickets for the writes that have been replaced and would add no value to their records, such as
// a held one that was accepted. A follower may not have heard of that.
func (m *mover) noteReplaced() {
	heads, parents := map[*records.Merged]records.Heads{}, map[codec.ChangeID]bool{}
	for _, c := range m.relics {
		for id := range c.Header().ParentIDs() {
			parents[id] = true
		}
	}
	for id, c := range m.relics {
		r, kept := m.from.Shown(c.Header().Record), m.from.Change(id)
		if r == nil || !r.Visible() || kept == nil && !parents[id] {
			continue
		}
		for w := range c.Writes() {
			if m.taken.cover(w) || kept != nil && kept.DeadWrites()&w.Bit() == 0 {
				continue
			}
			if heads[r] == nil {
				heads[r] = r.Heads(nil)
			}
			if !heads[r].Has(records.DiscardKey(w)) && (!w.Plain().IsValue() || m.moved[movedValue{r.ID(), w.FieldValue()}]) {
				m.taken[ticketOf(w)] = true
				if w.IsReserve() {
					m.taken[ticketForDropped(w)] = true
				}
			}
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
