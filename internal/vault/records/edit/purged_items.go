package edit

import (
	"cmp"
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// This file writes and ends the notes that records/purged_items.go describes.

// WantItems says that the owner, who knows of their purges, wants some items of another product after all.
func (e *Editor) WantItems(items ...string) {
	for _, item := range items {
		for _, note := range e.State.PurgesOf(item) {
			e.endedNotes = append(e.endedNotes, note.Key)
		}
	}
}

// emitItemNotes comes last in a draft. An item of which the owner keeps another record is not noted as purged.
func (e *Editor) emitItemNotes() {
	items := map[string]bool{}
	for r := range e.purged {
		for _, item := range r.Heads(nil).ItemsWithIDs() {
			items[item] = true
		}
	}
	if len(items)+len(e.endedNotes) == 0 {
		return
	}
	if len(items) > 0 {
		e.dropKeptItems(items)
	}
	var writes []Staged
	notes, key := e.State.Notes(), cmp.Or(e.State.PurgedItemsKey(), codec.NumberValue(codec.Derive("keystead purged items 1", e.Salt())))
	for item := range maps.Keys(items) {
		writes = append(writes, Over(notes, records.PurgedItemCell(key, item)))
	}
	for _, ended := range slices.Compact(slices.Sorted(slices.Values(e.endedNotes))) {
		writes = append(writes, Over(notes, codec.UnsetCell(ended)))
	}
	e.Emit(e.Header(records.NotesRecord, 1), writes, nil)
}

func (e *Editor) dropKeptItems(items map[string]bool) {
	var h records.Heads
	for r := range e.State.AllShown() {
		if !r.Active() || e.purged[r] {
			continue
		}
		h = r.Heads(h[:0])
		for _, item := range h.ItemsWithIDs() {
			delete(items, item)
		}
	}
}
