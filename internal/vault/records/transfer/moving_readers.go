package transfer

import (
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// readerNotes returns what the new vault needs, to tell which of the values taken a removed device could read.
func (m *mover) readerNotes() (notes []codec.Cell) {
	readers := append(Noted(m.from.State), m.from.Removed...)
	for _, r := range Noted(m.to) {
		if !slices.ContainsFunc(readers, func(known Reader) bool { return known.ID == r.ID }) {
			r.Read = func(records.Origin) bool { return true } // This follower never heard of the removal.
			readers = append(readers, r)
		}
	}
	for _, reader := range readers {
		var late []int64
		for r := range m.from.AllShown() {
			for w := range valuesOf(r) {
				if date := w.Of.Header().Time; date > reader.Until && m.taken.cover(w) && reader.knew(w) {
					late = append(late, date)
				}
			}
		}
		notes = append(notes, reader.notes(late)...)
	}
	had := m.to.Notes()
	return slices.DeleteFunc(notes, func(c codec.Cell) bool { return len(had.Of(c.Key)) > 0 })
}
