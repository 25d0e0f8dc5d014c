package records

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// A purge erases the mark that says which item of another product a record was. So it leaves a note, with a keyed digest of
// the item's ID. A record of that item which is in use all the same was imported by a device that had not heard of the
// purge. Its state is in conflict until the owner deletes it, or ends the note by keeping it.

// purgedItems is the live notes of that kind.
type purgedItems struct {
	keys  []string
	notes map[string]Write
	// imports has the ImportOf each purged record.
	imports map[string]bool
}

// purgedKeySize is the length of the key, with which a note's value begins.
const purgedKeySize = 8

// ImportOf returns the random half of a record's ID, which all that one import adds share. They are of different items,
// so most vaults need not look at most records.
func ImportOf(r *Merged) string {
	if r.twins != nil {
		return ""
	}
	return codec.NumberValue(r.id)[4:]
}

// onlyOf reports whether all the notes are of records that came with r.
func (p purgedItems) onlyOf(r *Merged) bool {
	return len(p.imports) == 0 || len(p.imports) == 1 && r.twins == nil && p.imports[ImportOf(r)]
}

// PurgedItemCell is the note for an item, under a key.
func PurgedItemCell(key, item string) codec.Cell {
	digest := codec.Derive("keystead purged item 1", append(codec.AppendList(make([]byte, 0, 128), key, 1), item...))
	return codec.Cell{Key: string(TagPurgedItem) + codec.NumberValue(digest), Value: key}
}

// PurgedItemsKey returns a key that such notes use already, or nothing. Each further one is a digest more for every record.
func (s *State) PurgedItemsKey() string {
	if len(s.purgedItems.keys) == 0 {
		return ""
	}
	return s.purgedItems.keys[0]
}

// PurgesOf returns the notes which say that an item has been purged.
func (s *State) PurgesOf(item string) (notes []Write) {
	for _, key := range s.purgedItems.keys {
		if note, ok := s.purgedItems.notes[PurgedItemCell(key, item).Key]; ok {
			notes = append(notes, note)
		}
	}
	return notes
}

// ItemsWithIDs returns the items that a record stands for, but for rows, which nothing tells apart.
func (h Heads) ItemsWithIDs() (items []string) {
	for item := range h.importedItems() {
		if hasID(item) {
			items = append(items, item)
		}
	}
	return items
}

func hasID(item string) bool {
	r := codec.Reader{Rest: []byte(item)}
	r.List(1)
	return len(r.List(1)) > 0
}

// WentWithImport reports whether a mark says that the undoing of its import put the record in the trash. A later delete is the owner's own.
func (h Heads) WentWithImport(mark Write) bool {
	return len(mark.Value) > codec.SourceItemAt && mark.Value[0] == codec.SourceUndone && slices.ContainsFunc(h.Of(codec.KeyState), func(state Write) bool {
		return state.Of.Source().Edit == mark.Of.Source().Edit && state.Of.Header().Time == mark.Of.Header().Time
	})
}

// UndoneItem is the name under which a purge notes an item whose record went with its import. No item's own name begins so.
func UndoneItem(item string) string { return "\x00" + item }

// UndoneItems returns the UndoneItem of each such item of a record.
func (h Heads) UndoneItems() (items []string) {
	for _, mark := range h.Of(codec.KeySource) {
		if h.WentWithImport(mark) && hasID(mark.Value[codec.SourceItemAt:]) {
			items = append(items, UndoneItem(mark.Value[codec.SourceItemAt:]))
		}
	}
	return items
}

// OnlyUndone reports whether the notes say that an item's record was purged after its import was undone, and never otherwise.
func (s *State) OnlyUndone(item string) bool {
	return s.PurgesOf(UndoneItem(item)) != nil && s.PurgesOf(item) == nil
}

// HasMarkOf reports whether any live mark of a record is of an item that passes. It spares most records the sorting of their heads.
func (r *Merged) HasMarkOf(pass func(item string) bool) bool {
	var w codec.Cell
	for _, c := range r.live {
		in := codec.Reader{Rest: c.raw}
		for range in.Header().Count {
			w = codec.Cell{}
			if in.Fill(&w); w.Key == codec.KeySource && len(w.Value) > codec.SourceItemAt && pass(w.Value[codec.SourceItemAt:]) {
				return true
			}
		}
	}
	return false
}

// CrossedPurge returns, as a delete, the purge that a record's import has crossed, unless its state is in conflict anyway.
func (s *State) CrossedPurge(r *Merged) (purge Write, crossed bool) {
	if s.purgedItems.onlyOf(r) || !r.Active() || !r.HasMarkOf(func(item string) bool { return s.PurgesOf(item) != nil }) {
		return purge, false
	}
	h := r.Heads(make(Heads, 0, 16))
	for _, item := range h.ItemsWithIDs() {
		if notes := s.PurgesOf(item); len(notes) > 0 && h.Has(codec.KeyState) && !h.Of(codec.KeyState).Conflicting() {
			return Write{codec.StateCell(codec.StateTrashed), notes[0].Of, notes[0].Index}, true
		}
	}
	return purge, false
}

// readPurgedItems follows a change to the notes, in each record that has been entered.
func (s *State) readPurgedItems() {
	before, now := s.purgedItems, purgedItems{notes: map[string]Write{}, imports: map[string]bool{}}
	for of := range s.Notes().ByKey() {
		if w := of[0]; w.Key[0] == TagPurgedItem && len(w.Value) >= purgedKeySize {
			key := w.Value[:purgedKeySize]
			if now.notes[w.Key], now.imports[w.Value[purgedKeySize:]] = w, true; !slices.Contains(now.keys, key) {
				now.keys = append(now.keys, key)
			}
		}
	}
	if s.purgedItems = now; maps.EqualFunc(before.notes, now.notes, func(a, b Write) bool { return a.Value == b.Value }) {
		return
	}
	for id, r := range s.records {
		if r.shown != nil && r.shown.id == id {
			if _, crossed := s.CrossedPurge(r.shown); crossed != r.shown.crossedPurge {
				s.refresh(r)
			}
		}
	}
}
