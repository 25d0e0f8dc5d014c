package transfer

import (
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
