package records

import (
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
)

// A move to a new vault leaves notes in both vaults. They are ordinary writes, to records that have no date and no
// field, and so are never shown. Any member can write them: they decide what the owner is told, never whom a device trusts.
const (
	// notesRecord has the first two kinds.
	notesRecord uint64 = 0x6d6f76696e670000
	// keyMovedTo, in the old vault, has the ID of the new one.
	keyMovedTo = "m"
	// tagTaken, in the new vault, is followed by the old one's ID and a unique number. It lists tickets.
	tagTaken = 't'
	// keyCredit, in the record whose ID is that of an edit, has the ID and name of the device that wrote its values in an old vault.
	keyCredit = "w"

	ticketsPerNote = 2048
)

func (s *State) notes() heads {
	if r := s.records[notesRecord]; r != nil {
		return r.heads(nil)
	}
	return nil
}

// MovedTo returns the vault to which the owner is said to have moved, and the revision that says so.
func (s *State) MovedTo() (vault format.Hash, by Origin, moved bool) {
	of := s.notes().of(keyMovedTo)
	if len(of) == 0 || of[0].unset() {
		return vault, by, false
	}
	copy(vault[:], of[0].value)
	return vault, of[0].of.src.Origin, true
}

// Leave drafts saying that the owner has moved to another vault.
func (s *State) Leave(now int64, random io.Reader, vault format.Hash) (Draft, error) {
	return s.note(now, random, cell{key: keyMovedTo, value: string(vault[:])})
}

// Stay drafts taking that back.
func (s *State) Stay(now int64, random io.Reader) (Draft, error) {
	if _, _, moved := s.MovedTo(); !moved {
		return Draft{}, nil
	}
	return s.note(now, random, unsetCell(keyMovedTo))
}

func (s *State) note(now int64, random io.Reader, c cell) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		e.emit(e.header(notesRecord, 1), []staged{s.notes().over(c)}, nil)
		return nil
	})
}

func takenPrefix(vault format.Hash) string { return string(tagTaken) + string(vault[:]) }

// CameFrom reports whether the records were moved here from a vault, directly or through others.
func (s *State) CameFrom(vault format.Hash) bool {
	return slices.ContainsFunc(s.notes(), func(w write) bool { return strings.HasPrefix(w.key, takenPrefix(vault)) })
}

// A ticket stands for a write of the old vault, and is no help in guessing its value. The new vault keeps those of all that
// it has taken, so that the next device brings none of it again, even if it has been purged or discarded since.
type ticket uint64

// ticket is the same for all the writes of a change, but for those that may be taken without the rest.
func (w write) ticket() ticket {
	t := binary.BigEndian.Uint64(w.of.id[:])
	if len(w.chunks) > 0 || w.isReserve() {
		t += uint64(w.index) + 1
	}
	return ticket(t)
}

func (s *State) takenFrom(vault format.Hash) map[ticket]bool {
	taken := map[ticket]bool{}
	for _, w := range s.notes() {
		if strings.HasPrefix(w.key, takenPrefix(vault)) {
			for rest := w.value; len(rest) >= 8; rest = rest[8:] {
				taken[ticket(number(rest[:8]))] = true
			}
		}
	}
	return taken
}

// credited is show, with the device that wrote the value in an old vault. Only a value's own signer can say which.
func (s *State) credited(w write, path string, current bool) Value {
	v := w.show(path, current)
	r := s.records[w.of.src.edit]
	if r == nil {
		return v
	}
	for _, credit := range r.heads(nil).of(keyCredit) {
		var id format.DeviceID
		if name := credit.value[copy(id[:], credit.value):]; credit.of.src.Author == v.Origin.Author && validName(name, MaxName) {
			if v.Earlier = strings.Clone(name); !w.of.applied() { // as in change.writer
				v.Writer = id
			}
		}
	}
	return v
}
