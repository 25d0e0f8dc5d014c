package transfer

import (
	"io"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
)

// Outlast adds notes to the draft of a purge. That may erase the only sign that a removed device knew a text which has
// since been saved again, so the notes have the dates of those later saves.
func Outlast(s *records.State, now int64, random io.Reader, removed []Reader, purge records.Draft) (records.Draft, error) {
	var notes []edit.Staged
	purged := recordsOf(s, purge)
	for _, reader := range append(Noted(s), removed...) {
		if dates := reader.copiesOf(s, purged); dates != nil {
			reader.Until = 0 // The note must say no more than these dates.
			for _, c := range reader.notes(dates) {
				notes = append(notes, edit.Over(s.Notes(), c))
			}
		}
	}
	if notes == nil {
		return purge, nil
	}
	first, err := edit.Draft(s, now, random, func(e *edit.Editor) error {
		e.Emit(e.Header(records.NotesRecord, 1), notes, nil)
		return nil
	})
	purge.Bodies = append(first.Bodies, purge.Bodies...)
	return purge, err
}

func recordsOf(s *records.State, d records.Draft) map[*records.Merged]bool {
	all := map[*records.Merged]bool{}
	for _, body := range d.Bodies {
		parsed, _ := codec.ParseBody(body.Data)
		for _, raw := range parsed.Changes {
			if r := s.Shown((&codec.Reader{Rest: raw}).Header().Record); r != nil {
				all[r] = true
			}
		}
	}
	return all
}

// copiesOf returns the dates of the writes that the device could not read, but whose texts it knew from some records.
func (r Reader) copiesOf(s *records.State, from map[*records.Merged]bool) (dates []int64) {
	known := map[string]bool{}
	for record := range from {
		for w := range valuesOf(record) {
			known[w.Value] = known[w.Value] || isSecret(w) && r.knew(w)
		}
	}
	for record := range s.AllShown() {
		for w := range valuesOf(record) {
			if known[w.Value] && !r.knew(w) {
				dates = append(dates, w.Of.Header().Time)
			}
		}
	}
	return dates
}

// isSecret leaves out such fields as a user's name. A date stands for all that was saved with it, a new password too.
func isSecret(w records.Write) bool { return records.Masked(w.Plain().Key[1:], w.Value, "") != w.Value }
