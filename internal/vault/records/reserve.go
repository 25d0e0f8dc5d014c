package records

import (
	"slices"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/format"
)

// A device that has not heard of a restore may purge the record, which it still sees in the trash. That kills every
// value, and what is dead cannot depend on the release. So a restore takes a reserve of each value with it, under a key
// of its own. A reserve means nothing while its field has a write. Once a purge has left the field without one, the
// reserve is listed as held: it no longer says who wrote the value, and that may have been a thief.

func (c cell) isReserve() bool {
	return c.key[0] == tagFieldReserve || c.key[0] == tagFileReserve || c.key[0] == tagPastReserve
}

// reserveKey returns the key of the reserves of a field or an attachment.
func reserveKey(key string) string {
	if key[0] == tagFile {
		return string(tagFileReserve) + key[1:]
	}
	return string(tagFieldReserve) + key[1:]
}

// plain returns the write for which a reserve stands. Any other is returned as it is.
func (w write) plain() write {
	switch w.key[0] {
	case tagFieldReserve, tagPastReserve:
		w.key = string(tagField) + w.key[1:]
	case tagFileReserve:
		w.key = string(tagFile) + w.key[1:]
	}
	return w
}

// reserves returns the reserves that have not been dropped. An earlier release passes them on unchecked.
func (h heads) reserves() (out heads) {
	for _, w := range h {
		if w.key[0] > tagFieldReserve {
			break
		}
		if w.isReserve() && !w.unset() && w.plain().valid() {
			out = append(out, w)
		}
	}
	return out
}

// stranded returns the reserves whose values a purge has taken, by key, the one that was shown first, and each value once.
func (r *record) stranded(h heads) (out heads) {
	reserves := h.reserves()
	if reserves == nil {
		return nil
	}
	written := map[string]bool{}
	for _, c := range r.live {
		for _, w := range c.appendLive(nil) {
			written[w.key] = written[w.key] || !w.uncovers(reserves)
		}
	}
	for of := range reserves.byKey() {
		// Of a record without a date nothing else may be left, and a reserve that is not listed could never be erased.
		if key := of[0].plain().key; h.has(key) || written[key] && written[keyCreated] {
			continue
		}
		for i, w := range of {
			if !slices.ContainsFunc(of[:i], w.sameReserve) {
				out = append(out, w)
			}
		}
	}
	return out
}

// uncovers reports whether a write removes a field so that its reserves are held again. Only an undo writes both in one edit.
func (w write) uncovers(reserves heads) bool {
	return w.content() && w.unset() && slices.ContainsFunc(reserves.of(reserveKey(w.key)), func(o write) bool { return o.of.src.edit == w.of.src.edit })
}

// shownAge returns the date that leaves a record where it is among the claims to its path. One with only reserves is the last.
func (s *State) shownAge(r *record) int64 {
	age := r.created
	for _, other := range s.paths[names.Normal(r.path)] {
		if r.hollow && other.active() && !other.hollow {
			age = max(age, other.created+1)
		}
	}
	return clampTime(age)
}

func (w write) sameReserve(o write) bool { return w.key == o.key && w.plain().same(o.plain().cell) }

// keepReserves writes a reserve of each value that a record comes back with. writes are the edit's own, which outlive a
// purge anyway. An attachment that is not stored gets none, or the edit could not be synced until it was.
func (e *editor) keepReserves(r *record, h heads, writes []staged) {
	own := keysOf(writes)
	var shown, beneath []staged
	for of := range h.byKey() {
		if !of[0].content() || own[of[0].key] {
			continue
		}
		for i, w := range of.distinct() {
			if w.unset() || !e.s.hasChunks(w) {
				continue
			}
			if w.key = reserveKey(w.key); i == 0 {
				shown = append(shown, h.over(w.cell))
			} else {
				beneath = append(beneath, h.over(w.cell))
			}
		}
	}
	chunks := e.chunks
	e.emit(e.header(r.id, 0), beneath, nil)
	e.emit(e.header(r.id, 1), shown, nil)
	e.chunks = chunks // The vault has them already.
	e.keepPastReserves(r, h)
}

func keysOf(writes []staged) map[string]bool {
	keys := map[string]bool{}
	for _, w := range writes {
		keys[w.key] = true
	}
	return keys
}

// settleReserves drops the reserves that an edit makes useless, since they would keep old values and attachments for
// good. A stranded one is the last copy of its value, so a write to its field puts it in the history.
func (e *editor) settleReserves(r *record, h heads, writes []staged, deletes bool) {
	if deletes {
		e.settlePastReserves(r, h)
	}
	reserves := h.reserves()
	if reserves == nil {
		return
	}
	stranded, own := r.stranded(h), keysOf(writes)
	var useless heads
	for of := range reserves.byKey() {
		key := of[0].plain().key
		switch last := stranded.of(of[0].key); {
		case len(last) == 0 && (deletes || own[key]):
			useless = append(useless, of...)
		case own[key]:
			w := &writes[slices.IndexFunc(writes, func(w staged) bool { return w.key == key })]
			w.replaces, w.fresh = append(e.takeUp(r, h, last), w.replaces...), false
		}
	}
	e.dropReserves(useless)
}

// takeUp writes the stranded reserves of one field as its values, and returns those changes, the shown one first.
func (e *editor) takeUp(r *record, h, stranded heads) (ids []changeID) {
	for _, w := range slices.Backward(stranded) {
		value, made := w.plain().cell, map[string]changeID{}
		taken := h.over(value) // An undo may have left a removal.
		taken.fresh = true
		e.emit(e.header(r.id, 1), []staged{taken}, made)
		e.ticks++
		ids = slices.Insert(ids, 0, made[value.key])
	}
	e.dropReserves(h.reserves().of(stranded[0].key))
	return ids
}

// takenUp returns, as reserves, the held values that the undone edits wrote into a field by accepting or replacing them.
func (u *reverting) takenUp(key string) (reserves []cell) {
	if !(cell{key: key}).content() {
		return nil
	}
	held := u.r.stranded(u.heads).of(reserveKey(key))
	for _, w := range u.written.of(key) {
		drops := func(c *change) bool {
			drop, ok := c.find(reserveKey(key))
			return ok && drop.unset() && c.src.edit == w.of.src.edit
		}
		alone := w.prior == 0 && !w.unset() && w.of.header().count == 1 && w.of.header().flags&changeAccepted == 0
		if w.key = reserveKey(key); alone && u.undoes(w) && slices.ContainsFunc(slices.Collect(u.r.all()), drops) && !slices.ContainsFunc(held, w.sameReserve) {
			held, reserves = append(slices.Clip(held), w), append(reserves, w.cell)
		}
	}
	return reserves
}

// acceptReserves takes up the fields of some stranded reserves. One that was in conflict is so again.
func (e *editor) acceptReserves(chosen []write) {
	type field struct {
		*record
		key string
	}
	done := map[field]bool{}
	for _, w := range chosen {
		if f := (field{e.s.shown(w.of.header().record), w.key}); !done[f] {
			h := f.heads(nil)
			done[f] = true
			e.takeUp(f.record, h, f.stranded(h).of(w.key))
		}
	}
}

// discardReserves drops the reserves that go with some held values: equal ones, and those of a held restore.
func (e *editor) discardReserves(r *record, h heads, discarded []write) {
	drop := slices.DeleteFunc(h.reserves(), func(w write) bool {
		return !slices.ContainsFunc(discarded, func(o write) bool { return w.sameReserve(o) || o.isPastReserve() && w.fieldValue() == o.fieldValue() })
	})
	for _, c := range r.live {
		restores := func(w write) bool { return w.key == keyState && w.of.src.edit == c.src.edit }
		if !c.applied() && slices.ContainsFunc(discarded, restores) {
			drop = append(drop, slices.DeleteFunc(c.appendLive(nil), func(w write) bool { return !w.isReserve() || w.unset() })...)
		}
	}
	e.dropReserves(drop)
	e.dropPastReserves(r, h, func(past write) bool {
		return slices.ContainsFunc(discarded, func(w write) bool { return w.fieldValue() == past.fieldValue() })
	})
}

func (e *editor) dropReserves(reserves []write) {
	drops := map[uint64][]staged{}
	for _, w := range reserves {
		id := w.of.header().record
		drops[id] = append(drops[id], staged{cell: unsetCell(w.key), replaces: []changeID{w.of.id}})
	}
	e.emitEach(drops)
}

// onlyReserves reports whether nothing is left of a record, applied or held, but its stranded reserves.
func (r *record) onlyReserves() bool {
	return r.hollow && !slices.ContainsFunc(r.live, func(c *change) bool { return !c.applied() })
}

func (s *State) hasChunks(w write) bool {
	return !slices.ContainsFunc(w.appendChunks(nil), func(h format.Hash) bool { return s.stores == nil || !s.stores(h) })
}

// SetStore tells s which chunks of attachments the device has, for the drafts that follow. It must not be loading.
func (s *State) SetStore(stores func(format.Hash) bool) { s.stores = stores }
