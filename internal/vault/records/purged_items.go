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
}

// PurgedItemCell is the note for an item, under a key.
func PurgedItemCell(key, item string) codec.Cell {
	digest := codec.Derive("keystead purged item 1", append(codec.AppendList(nil, key, 1), item...))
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
		r := codec.Reader{Rest: []byte(item)}
		if r.List(1); len(r.List(1)) > 0 {
			items = append(items, item)
		}
	}
	return items
}

// CrossedPurge returns, as a delete, the purge that a record's import has crossed, unless its state is in conflict anyway.
func (s *State) CrossedPurge(r *Merged) (purge Write, crossed bool) {
	if len(s.purgedItems.keys) == 0 || !r.Active() {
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
	before, now := s.purgedItems, purgedItems{notes: map[string]Write{}}
	for of := range s.Notes().ByKey() {
		if w := of[0]; w.Key[0] == TagPurgedItem && !w.Unset() {
			if now.notes[w.Key] = w; !slices.Contains(now.keys, w.Value) {
				now.keys = append(now.keys, w.Value)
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
