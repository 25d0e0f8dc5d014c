package records

import (
	"io"
	"maps"
	"slices"
)

// A purge that has been erased shows only as an absence: a snapshot has seen a write, and has nothing under its key,
// where an edit would have left a value or a removal. Where it is not sure that the snapshot has seen the record, the
// purge is carried over as a delete, or as the removal of fields, which can be undone.

// RepeatPurges drafts, for each record that a folder has purged and s still has, a purge or else such removals. The
// drafts are to be held, since no author has signed them.
func (s *State) RepeatPurges(now int64, random io.Reader, f Folder) (drafts []Draft, err error) {
	for _, id := range slices.Sorted(maps.Keys(s.families)) {
		groups := maps.Collect(s.tiedGroups(s.families[id]))
		for _, lowest := range slices.Sorted(maps.Keys(groups)) {
			repeat := f.absenceOf(combine(groups[lowest]))
			if repeat == nil {
				continue
			}
			draft, err := s.draft(now, random, func(e *editor) error { repeat(e); return nil })
			if err != nil {
				return nil, err
			}
			drafts = append(drafts, draft)
		}
	}
	return drafts, nil
}

// absenceOf returns the edit that repeats the folder's purge of some tied twins, or nil if it shows none.
func (f Folder) absenceOf(r *record) func(*editor) {
	h := r.heads(nil)
	suspect := func(w write) bool { return !f.neverPurged(w.of) }
	if !r.visible || !slices.ContainsFunc(h, suspect) {
		return nil
	}
	if slices.ContainsFunc(r.held(h), func(w write) bool { return w.key == keyPurge }) {
		return nil // The owner has been asked already.
	}
	saw := func(w write) bool { return f.Saw(w.of.src.Origin) }
	doubts := func(w write) bool { return !saw(w) && f.Doubts != nil && f.Doubts(w.of.src.Origin) }
	unseen := func(w write) bool { return !saw(w) && !doubts(w) }
	if slices.ContainsFunc(h, doubts) && !slices.ContainsFunc(h.of(keyCreated), unseen) {
		remains := func(w write) bool { return f.records[w.of.header().record] != nil }
		removals := h.removalsSparing(unseen)
		deletedSince := r.trashed && slices.ContainsFunc(h.of(keyState), unseen)
		if deletedSince || removals == nil || slices.ContainsFunc(h, remains) || r.wasOffered(removals) {
			return nil
		}
		return func(e *editor) { e.emit(e.header(r.id, 1), removals, nil) }
	}
	if !slices.ContainsFunc(h, func(w write) bool { return suspect(w) && saw(w) && f.hasNothingFor(w) }) {
		return nil
	}
	return func(e *editor) { e.purgeOnly(r, f.hasEnded) }
}

// removalsSparing stages a delete of a record, or if some of its writes are to be spared, the removal of its other fields.
func (h heads) removalsSparing(spared func(write) bool) (removals []staged) {
	if !slices.ContainsFunc(h, spared) {
		return []staged{h.over(stateCell(stateTrashed))}
	}
	for of := range h.byKey() {
		if of[0].content() && !of[0].unset() && !slices.ContainsFunc(of, spared) {
			removals = append(removals, h.over(unsetCell(of[0].key)))
		}
	}
	return removals
}

// wasOffered reports whether a purge, a delete or one of some removals has been held for a record, whatever the owner made of it.
func (r *record) wasOffered(removals []staged) bool {
	for c := range r.all() {
		for w := range c.writes() {
			same := w.key == keyState || slices.ContainsFunc(removals, func(removal staged) bool { return removal.key == w.key })
			if !c.applied() && (w.key == keyPurge || w.removes() && same) {
				return true
			}
		}
	}
	return false
}

// hasEnded reports whether the folder has seen a change, and has neither that nor the creation of its twin.
func (f Folder) hasEnded(c *change) bool {
	own := f.changes[c.id]
	return f.Saw(c.src.Origin) && (own == nil || own.spent) && !f.neverPurged(c)
}

// hasNothingFor reports whether the folder has neither a value or date, nor a write that may have replaced it, held or not.
func (f Folder) hasNothingFor(w write) bool {
	id := w.of.header().record
	if !w.content() && w.key != keyCreated {
		return false
	}
	first := f.families[familyOf(id)]
	if first == nil {
		return true
	}
	for twin := range f.members(first) {
		for _, c := range twin.live {
			// A write of another twin's counts only if it has replaced something.
			if theirs, ok := c.find(w.key); ok && !theirs.dead() && (twin.id == id || len(c.header().parents) > 0 && twin.hasTie(id)) {
				return false
			}
		}
	}
	return true
}

// hasTie reports whether a twin has a tie to another, held or not.
func (r *record) hasTie(to uint64) bool {
	return slices.ContainsFunc(r.live, func(c *change) bool { _, ok := c.find(tieCell(to).key); return ok })
}

// purgeOnly purges those of a record's changes that pass. The others outlive it, as they would a concurrent purge.
func (e *editor) purgeOnly(r *record, pass func(*change) bool) {
	spill := e.s.spillFrom(e.s.shown(r.id))
	ids, through := map[uint64][]changeID{}, uint64(0)
	for _, c := range r.toPurge(maxClock) {
		if h := c.header(); pass(c) && !spill.spills(c) {
			ids[h.record], through = append(ids[h.record], c.id), max(through, h.clock)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		e.emitPurge(id, through, ids[id])
	}
}

// ShowsPurge reports whether a body has only purges, and s nothing alive of what they name.
func (s *State) ShowsPurge(data []byte) bool {
	for _, c := range (Batch{Body: data}).decode(new([]byte)) {
		alive := func(id changeID) bool { return s.changes[id] != nil && !s.changes[id].spent }
		if !c.isPurge() || slices.ContainsFunc(slices.Collect(c.header().parentIDs()), alive) {
			return false
		}
	}
	return true
}
