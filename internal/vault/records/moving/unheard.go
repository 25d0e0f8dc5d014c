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

// returned is the ticket which says that a follower has brought back what a thief took.
func (t ticket) returned() ticket { return t.by(format.DeviceID{}) }

// by returns the ticket which says that a device has purged or discarded what t stands for.
func (t ticket) by(author format.DeviceID) ticket {
	return t ^ ticket(codec.Derive("keystead settled 1", author[:]))
}

// takenByThief reports whether a removed device has purged or discarded a write that no follower has brought back.
func (b *bringing) takenByThief(w records.Write, had tickets) bool {
	return slices.ContainsFunc(b.removed, func(r exposure.Reader) bool {
		return had[ticketOf(w).by(r.ID)] || had[ticketFor(w.Of.ID(), forAllWrites).by(r.ID)]
	}) && !had[ticketOf(w).returned()] && b.counterparts(w) == nil
}

// object holds a rival to each current write that such a device made, and that does not apply in the former vault.
// Where another device's write stands beside it, the owner already has the choice.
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
			i := slices.IndexFunc(of, records.Write.Notable)
			if i < 0 || slices.ContainsFunc(of, func(w records.Write) bool { return !b.isThiefs(w, here) }) {
				continue
			}
			if own, ok := b.inPlaceOfThiefs(here, there.Merged, of[i].Key); ok && !m.from.lacksChunks(records.Write{Cell: own}) &&
				(of.Conflicting() || own.Key != of[i].Key || !own.Same(of[i].Cell)) {
				e.Emit(e.Header(there.ID(), 1), []edit.Staged{edit.Over(there.Heads(nil), own)}, nil)
				m.values++
			}
		}
	}
}

func (b *bringing) isThiefs(w records.Write, here *records.Merged) bool {
	id, _ := b.to.EarlierAuthor(w.Of)
	return slices.Contains(b.unheard, id) && !b.appliesIn(here, w)
}

// appliesIn reports whether a write of the new vault is in the history of a record of the former one.
func (b *bringing) appliesIn(here *records.Merged, w records.Write) bool {
	return slices.ContainsFunc(here.History(), func(c *records.Change) bool {
		applied, ok := c.Find(w.Key)
		return ok && slices.Contains(b.counterparts(applied), w.Of.ID())
	})
}

// ownersWrites returns, newest first, what devices that were never removed have done to a record of the new vault.
func (b *bringing) ownersWrites(there *records.Merged) (writes []records.Write) {
	for _, c := range there.History() {
		id, _ := b.to.EarlierAuthor(c)
		if slices.ContainsFunc(b.removed, func(r exposure.Reader) bool { return r.ID == id }) {
			continue
		}
		for w := range c.Writes() {
			if w.Notable() && w.Flags&codec.WriteFiller == 0 && there.Remembers(w) {
				writes = append(writes, w)
			}
		}
	}
	return writes
}

// inPlaceOfThiefs returns the write that makes a key what it is in the former vault, unless the owner has saved a value
// that never reached that one. A record that is not there is deleted, if it is all the thief's.
func (b *bringing) inPlaceOfThiefs(here, there *records.Merged, key string) (codec.Cell, bool) {
	if !here.Visible() {
		return codec.StateCell(codec.StateTrashed), key == codec.KeyPath && b.isAllThiefs(here, there)
	}
	owners := b.ownersWrites(there)
	i := slices.IndexFunc(owners, func(w records.Write) bool { return w.Key == key && key[0] == codec.TagField })
	switch own := here.Heads(nil).Of(key); {
	case i >= 0 && !b.appliesIn(here, owners[i]) && !here.Heads(nil).HistoryPurged():
		return owners[i].Cell, true
	case key == codec.KeyState && !here.Trashed():
		return codec.StateCell(codec.StateRestored), true
	case len(own) > 0:
		return own[0].Cell, true
	}
	return codec.UnsetCell(key), key != codec.KeyPath && key != codec.KeyState
}

func (b *bringing) isAllThiefs(here, there *records.Merged) bool {
	for _, c := range there.History() {
		for w := range c.Writes() {
			if w.Notable() && !b.isThiefs(w, here) {
				return false
			}
		}
	}
	return true
}
