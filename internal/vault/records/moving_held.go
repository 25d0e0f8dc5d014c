package records

import (
	"cmp"
	"io"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// Bring drafts, as held values, all that a former vault has and this one has not taken yet. It also counts them.
// Accepting one replaces what its author had seen, as it would have there. SetStore must have been called.
func (s *State) Bring(now int64, random io.Reader, from Former) (d Draft, values int, err error) {
	m, had := s.moving(now, random, from), s.takenFrom(from.Vault)
	absent := s.absentChunks()
	for _, r := range from.records() {
		b := bringing{moving: m, absent: absent, wanted: map[slot]bool{}, made: map[slot][]changeID{}}
		news := b.news(r, had)
		for _, w := range news {
			b.wanted[w.slot()], b.taken[w.ticket()] = true, true
			if w.plain().notable() {
				values++
			}
		}
		for _, w := range news {
			b.inPlaceOf(w)
		}
		b.name(r, news)
	}
	d, err = m.finish()
	return d, values, err
}

// absentChunks returns the chunks that some value refers to, and the device lacks.
func (s *State) absentChunks() map[format.Hash]bool {
	absent := map[format.Hash]bool{}
	for _, h := range slices.DeleteFunc(s.Attachments(), s.stores) {
		absent[h] = true
	}
	return absent
}

// bringing is the work of Bring on one record.
type bringing struct {
	*moving
	absent map[format.Hash]bool // in the new vault
	wanted map[slot]bool
	made   map[slot][]changeID // the answers of inPlaceOf
	// byTime has the new vault's changes to each twin.
	byTime map[uint64]map[int64][]*change
	clock  uint64 // of the record's newest change
	hint   string // the path that the newest write with any gives it
}

// onlyNamed reports whether the new vault has an attachment without all its contents, as after a try that was cut short.
// Its ticket then says too much: this may be the only copy.
func (b *bringing) onlyNamed(w write) bool {
	return slices.ContainsFunc(w.appendChunks(nil), func(h format.Hash) bool { return b.absent[h] })
}

// news returns the writes to bring: those that the owner has to see, and the bookkeeping of their edits.
func (b *bringing) news(r *record, had map[ticket]bool) []write {
	news := slices.DeleteFunc(b.from.worthMoving(r), func(w write) bool { return had[w.ticket()] && !b.onlyNamed(w) || b.from.lacksChunks(w) })
	var shown heads
	if there := b.to.shown(r.id); there != nil && len(news) > 0 {
		shown = there.heads(nil)
		for _, c := range there.live {
			b.clock = max(b.clock, c.header().clock)
		}
	}
	writes, edits := map[string]int{}, map[uint64]bool{}
	for _, w := range news {
		writes[w.key]++
	}
	news = slices.DeleteFunc(news, func(w write) bool { // The owner has saved the same on both devices.
		of := shown.of(w.key)
		return w.content() && w.of.applied() && writes[w.key] == 1 && len(of) == 1 && of[0].same(w.cell) && !b.onlyNamed(w)
	})
	for _, w := range news {
		edits[w.of.src.edit] = edits[w.of.src.edit] || w.plain().notable()
	}
	return slices.DeleteFunc(news, func(w write) bool { return !edits[w.of.src.edit] })
}

// name keeps a record that has no path of its own under the one that it was shown with. It takes that from its newest held
// write which has any, and the one that it had it from may have been discarded.
func (b *bringing) name(r *record, news []write) {
	path := r.path
	if there := b.to.shown(r.id); len(news) == 0 || there != nil && there.heads(nil).has(keyPath) {
		return
	} else if there != nil && there.visible {
		path = there.path
	}
	if w := news[len(news)-1]; b.hint != path {
		w.cell = cell{key: keyState, value: string(stateEdited) + path}
		b.hold(w, nil)
	}
}

// inPlaceOf returns the changes of the new vault that a successor of an old write has to replace, and first
// brings that write if it is wanted.
func (b *bringing) inPlaceOf(w write) []changeID {
	ids, visited := b.made[w.slot()]
	if visited {
		return ids
	}
	b.made[w.slot()] = nil // A forged snapshot could have a loop.
	if b.wanted[w.slot()] {
		ids = []changeID{b.hold(w, b.replaced(w))}
	} else if ids = b.counterparts(w); ids == nil && (w.dead() || !w.of.applied()) {
		ids = b.replaced(w)
	}
	b.made[w.slot()] = ids
	return ids
}

// replaced returns the changes of the new vault that stand for what an old write replaces.
func (b *bringing) replaced(w write) (ids []changeID) {
	for p := range b.from.parentsOf(w.of) {
		for old := range p.writes() {
			if !old.isReserve() && (w.key == keyPurge || old.key == w.key && !w.of.guesses(p)) {
				ids = append(ids, b.inPlaceOf(old)...)
			}
		}
	}
	return distinctIDs(ids)
}

// counterparts returns the changes in which the new vault has taken an old write.
func (b *bringing) counterparts(w write) (ids []changeID) {
	h := w.of.header()
	if b.byTime == nil {
		b.byTime = map[uint64]map[int64][]*change{}
	}
	if r := b.to.records[h.record]; r != nil && b.byTime[h.record] == nil {
		at := map[int64][]*change{}
		for c := range r.all() {
			at[c.header().time] = append(at[c.header().time], c)
		}
		b.byTime[h.record] = at
	}
	for _, c := range b.byTime[h.record][h.time] {
		if _, has := c.find(w.key); has && c.isPartOf(w.of) {
			ids = append(ids, c.id)
		}
	}
	return ids
}

// isPartOf reports whether each of a change's writes is one of another's, as far as that is remembered.
func (c *change) isPartOf(whole *change) bool {
	for w := range c.writes() {
		if old, has := whole.find(w.key); has && !old.same(w.cell) || !has && whole.blanks() == 0 {
			return false
		}
	}
	return true
}

// hold writes a value as a held change of its own, which therefore shares its parents with no other.
func (b *bringing) hold(w write, replaces []changeID) changeID {
	e, c := b.editorFor(w, bodyQuarantined), w.plain().cell
	if c.key == keyPurge { // The clocks are not those of the old vault.
		var named []*change
		for _, id := range replaces {
			if p := b.to.changes[id]; p != nil && p.applied() {
				named = append(named, p)
			}
		}
		c.value = numberValue(lastValueClock(slices.Values(named)))
	}
	b.hint = cmp.Or(c.hint(), b.hint)
	b.clock = min(max(b.clock, b.to.clock)+1, maxClock)
	h, made := header{record: w.of.header().record, clock: b.clock, time: w.of.header().time}, map[string]changeID{}
	// To replace too little only leaves a conflict, whereas an error would let a thief's edit stop the move.
	e.emit(h, []staged{{cell: c, replaces: replaces[:min(len(replaces), maxParents)], fresh: w.prior == 0 || len(replaces) == 0}}, made)
	return made[c.key]
}
