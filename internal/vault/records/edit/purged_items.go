package edit

import (
	"cmp"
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
	items := map[string]string{} // with the import that brought each
	for r := range e.purged {
		h := r.Heads(nil)
		for _, item := range append(h.ItemsWithIDs(), h.UndoneItems()...) {
			items[item] = max(items[item], records.ImportOf(r))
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
	for item, brought := range items {
		note := records.PurgedItemCell(key, item)
		note.Value += brought
		writes = append(writes, Over(notes, note))
	}
	for _, ended := range slices.Compact(slices.Sorted(slices.Values(e.endedNotes))) {
		writes = append(writes, Over(notes, codec.UnsetCell(ended)))
	}
	e.Emit(e.Header(records.NotesRecord, 1), writes, nil)
}

func (e *Editor) dropKeptItems(items map[string]string) {
	imports := map[string]bool{}
	for _, brought := range items {
		imports[brought] = true
	}
	isPurged := func(item string) bool { _, is := items[item]; return is }
	for r := range e.State.AllShown() {
		if !r.Active() || e.purged[r] || len(imports) == 1 && !imports[""] && imports[records.ImportOf(r)] || !r.HasMarkOf(isPurged) {
			continue
		}
		for _, item := range r.Heads(nil).ItemsWithIDs() {
			delete(items, item)
		}
	}
}
