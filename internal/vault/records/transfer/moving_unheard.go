package transfer

import (
	"cmp"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
)

// The first device may have applied a thief's edits, not having heard of his removal. The new vault cannot take them
// back, so the first follower that has heard holds, in place of each, what there would be without it.

// unheardOf returns the devices that the former vault has removed, and of which the new one has no note.
func (m *mover) unheardOf() (ids []format.DeviceID) {
	noted := Noted(m.to)
	for _, r := range m.from.Removed {
		if !slices.ContainsFunc(noted, func(n Reader) bool { return n.ID == r.ID }) {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

// An objection is to a key of the new vault whose current writes are all a thief's. Where another device's write
// stands beside his, the owner already has the choice.
type objection struct {
	thiefs records.Heads
	// brought are the follower's own current writes to the key, as far as the new vault lacked them.
	brought []records.Write
}

// objections are by record of the new vault, and by key.
type objections map[*records.Merged]map[string]*objection

func (m *mover) objections() objections {
	if m.unheard == nil {
		return nil
	}
	m.applied = map[uint64][]*records.Change{}
	for id, c := range m.relics {
		if cmp.Or(m.from.Change(id), c).Applied() {
			m.applied[c.Header().Record] = append(m.applied[c.Header().Record], c)
		}
	}
	all := objections{}
	for there := range m.to.AllShown() {
		b := bringing{mover: m}
		for of := range there.Heads(nil).ByKey() {
			if !slices.ContainsFunc(of, records.Write.Notable) || slices.ContainsFunc(of, func(w records.Write) bool { return !b.isThiefs(w) }) {
				continue
			}
			if all[there] == nil {
				all[there] = map[string]*objection{}
			}
			all[there][of[0].Key] = &objection{thiefs: of}
		}
	}
	return all
}

// ousted returns the thief's changes that a write which is being brought replaces, although it never saw them.
func (b *bringing) ousted(w records.Write) []codec.ChangeID {
	o := b.objections[b.to.Shown(w.Of.Header().Record)][w.Key]
	if o == nil || w.Dead() || !w.Of.Applied() || !w.Notable() {
		return nil
	}
	o.brought = append(o.brought, w)
	return edit.Over(o.thiefs, w.Cell).Replaces
}

// object holds what the thief's writes had replaced. Each keeps its date, and so its rank beside the follower's own values.
func (m *mover) object(all objections) {
	if len(all) == 0 {
		return
	}
	e := m.newEditor(codec.BodyQuarantined)
	for _, there := range m.to.InOrder(func(r *records.Merged) bool { return all[r] != nil }) {
		b, held := bringing{mover: m}, there.Held(there.Heads(nil))
		for _, key := range slices.Sorted(maps.Keys(all[there.Merged])) {
			o := all[there.Merged][key]
			w, ok := b.withoutThiefs(there.Merged, key, len(o.brought) > 0)
			if !ok || w.Key == key && o.brought == nil && !slices.ContainsFunc(o.thiefs, func(his records.Write) bool { return !w.Same(his.Cell) }) {
				continue
			}
			h := e.Header(there.ID(), 1)
			h.Clock = min(max(h.Clock, m.lastClock+1), codec.MaxClock)
			if w.Of != nil {
				h = edit.Repeating(w.Of, h, 0)
			}
			if slices.ContainsFunc(slices.Concat(o.brought, held), func(rival records.Write) bool { return rival.Key == key && rival.Of.Header().Time >= h.Time }) {
				h.Clock = 1 // Held values are accepted in the order of their clocks, and the last is shown.
			}
			e.Emit(h, []edit.Staged{edit.Over(there.Heads(nil), w.Cell)}, nil)
			m.values++
		}
	}
}

func (b *bringing) isThiefs(w records.Write) bool {
	id, _ := b.to.EarlierAuthor(w.Of)
	return slices.Contains(b.unheard, id) && !b.hasApplied(w)
}

// hasApplied reports whether the follower has applied a write of the new vault, even if it has purged it since.
func (b *bringing) hasApplied(w records.Write) bool {
	return slices.ContainsFunc(b.applied[w.Of.Header().Record], func(c *records.Change) bool {
		old, ok := c.Find(w.Key)
		return ok && slices.Contains(b.counterparts(old), w.Of.ID())
	})
}

// ownersWrites returns, newest first, all that was done to a record of the new vault and is not a thief's.
func (b *bringing) ownersWrites(there *records.Merged) (writes []records.Write) {
	for _, c := range there.History() {
		for w := range c.Writes() {
			if w.Notable() && w.Flags&codec.WriteFiller == 0 && there.Remembers(w) && !b.isThiefs(w) {
				writes = append(writes, w)
			}
		}
	}
	return writes
}

// withoutThiefs returns the write to offer for a key: the owner's last in the new vault if it never reached the follower, or
// else the follower's, unless that is brought anyway. A record that is all the thief's is deleted. A made-up write is of no change.
func (b *bringing) withoutThiefs(there *records.Merged, key string, brought bool) (records.Write, bool) {
	here := cmp.Or(b.from.Shown(there.ID()), records.Unwritten(there.ID(), ""))
	owners, own := b.ownersWrites(there), here.Heads(nil).Of(key)
	i := slices.IndexFunc(owners, func(w records.Write) bool { return w.Key == key && w.Content() })
	switch {
	case !here.Visible() && owners == nil:
		return records.Write{Cell: codec.StateCell(codec.StateTrashed)}, key == codec.KeyPath
	case i >= 0 && !b.hasApplied(owners[i]):
		return owners[i], true
	case brought || !here.Visible():
		return records.Write{}, false
	case key == codec.KeyState && !here.Trashed():
		return records.Write{Cell: codec.StateCell(codec.StateRestored)}, true
	case len(own) > 0:
		return own[0], b.counterparts(own[0]) != nil || !b.from.lacksChunks(own[0])
	}
	return records.Write{Cell: codec.UnsetCell(key)}, key != codec.KeyPath && key != codec.KeyState
}
