package moving

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/exposure"
)

// The first device may have applied a thief's edits, not having heard of his removal. The new vault cannot take them
// back, so the first follower that has heard brings, as held, what it has in their place.

// unheardOf returns the devices that the former vault has removed, and of which the new one has no note.
func (m *mover) unheardOf() (ids []format.DeviceID) {
	noted := exposure.Noted(m.to)
	for _, r := range m.from.Removed {
		if !slices.ContainsFunc(noted, func(n exposure.Reader) bool { return n.ID == r.ID }) {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

// by returns the ticket which says that a device has purged or discarded what t stands for.
func (t ticket) by(author format.DeviceID) ticket {
	return t ^ ticket(codec.Derive("keystead settled 1", author[:]))
}

// takenByThief reports whether such a device has purged or discarded a write.
func (b *bringing) takenByThief(w records.Write, had tickets) bool {
	return slices.ContainsFunc(b.unheard, func(id format.DeviceID) bool {
		return had[ticketOf(w).by(id)] || had[ticketFor(w.Of.ID(), forAllWrites).by(id)]
	}) && b.counterparts(w) == nil
}

// object holds a rival to each current write that such a device made, and that does not apply in the former vault.
func (m *mover) object() {
	if m.unheard == nil {
		return
	}
	e := m.newEditor(codec.BodyQuarantined)
	for _, there := range m.to.InOrder(func(*records.Merged) bool { return true }) {
		b, here := bringing{mover: m}, m.from.Shown(there.ID())
		if here == nil {
			here = records.Unwritten(there.ID(), "")
		}
		for of := range there.Heads(nil).ByKey() {
			i := slices.IndexFunc(of, func(w records.Write) bool { return w.Notable() && b.isThiefs(w, here) })
			if i < 0 {
				continue
			}
			if own, ok := inPlaceOfThiefs(here, of[i].Key); ok && !m.from.lacksChunks(records.Write{Cell: own}) &&
				(of.Conflicting() || own.Key != of[i].Key || !own.Same(of[i].Cell)) {
				e.Emit(e.Header(there.ID(), 1), []edit.Staged{edit.Over(there.Heads(nil), own)}, nil)
				m.values++
			}
		}
	}
}

func (b *bringing) isThiefs(w records.Write, here *records.Merged) bool {
	if id, _ := b.to.EarlierAuthor(w.Of); !slices.Contains(b.unheard, id) {
		return false
	}
	return !slices.ContainsFunc(here.History(), func(c *records.Change) bool {
		applied, ok := c.Find(w.Key)
		return ok && slices.Contains(b.counterparts(applied), w.Of.ID())
	})
}

// inPlaceOfThiefs returns the write that makes a key what it is in the former vault. A record that is not there is deleted.
func inPlaceOfThiefs(here *records.Merged, key string) (codec.Cell, bool) {
	switch own := here.Heads(nil).Of(key); {
	case !here.Visible():
		return codec.StateCell(codec.StateTrashed), key == codec.KeyPath
	case key == codec.KeyState && !here.Trashed():
		return codec.StateCell(codec.StateRestored), true
	case len(own) > 0:
		return own[0].Cell, true
	}
	return codec.UnsetCell(key), key != codec.KeyPath && key != codec.KeyState
}
