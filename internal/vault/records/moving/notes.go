package moving

import (
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
)

// Leave drafts saying that the owner has moved to another vault.
func Leave(s *records.State, now int64, random io.Reader, vault format.Hash) (records.Draft, error) {
	d, err := note(s, now, random, codec.Cell{Key: records.KeyMovedTo, Value: string(vault[:])})
	d.Leaves = true
	return d, err
}

// Stay drafts taking that back.
func Stay(s *records.State, now int64, random io.Reader) (records.Draft, error) {
	if _, _, moved := s.MovedTo(); !moved {
		return records.Draft{}, nil
	}
	d, err := note(s, now, random, codec.UnsetCell(records.KeyMovedTo))
	d.Stays = true
	return d, err
}

func note(s *records.State, now int64, random io.Reader, c codec.Cell) (records.Draft, error) {
	return edit.Draft(s, now, random, func(e *edit.Editor) error {
		e.Emit(e.Header(records.NotesRecord, 1), []edit.Staged{edit.Over(s.Notes(), c)}, nil)
		return nil
	})
}

func takenPrefix(vault format.Hash) string { return string(records.TagTaken) + string(vault[:]) }

// CameFrom reports whether the records were moved here from a vault, directly or through others.
func CameFrom(s *records.State, vault format.Hash) bool {
	return slices.ContainsFunc(s.Notes(), func(w records.Write) bool { return strings.HasPrefix(w.Key, takenPrefix(vault)) })
}

// A ticket stands for a write of the old vault, and is no help in guessing its value. The new vault keeps those of all that
// it has taken, so that the next device brings none of it again, even if it has been purged or discarded since.
type ticket uint64

// ticketOf is the same for all the writes of a change, but for those that may be taken without the rest.
func ticketOf(w records.Write) ticket {
	t := binary.BigEndian.Uint64(w.Of.ID().Bytes())
	// A held value that was replaced moves as history, and the rest of its change as held.
	if len(w.Chunks) > 0 || w.IsReserve() || w.Dead() && !w.Of.Applied() {
		t += uint64(w.Index) + 1
	}
	return ticket(t)
}

func takenFrom(s *records.State, vault format.Hash) map[ticket]bool {
	taken := map[ticket]bool{}
	for _, w := range s.Notes() {
		if strings.HasPrefix(w.Key, takenPrefix(vault)) {
			for rest := w.Value; len(rest) >= 8; rest = rest[8:] {
				taken[ticket(codec.Number(rest[:8]))] = true
			}
		}
	}
	return taken
}
