package records

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
)

// Accept drafts applying the held values with these IDs, or unique prefixes. Each replaces only what
// its author had seen, so a value that was written meanwhile stays, and conflicts with it.
func (s *State) Accept(now int64, random io.Reader, ids ...string) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		values, err := s.heldValues(ids)
		if err != nil {
			return err
		}
		// A held edit may have replaced values of any twin, whether or not they are shown as one record here.
		families := map[family][]write{}
		for _, id := range slices.Sorted(maps.Keys(values)) {
			families[familyOf(id)] = append(families[familyOf(id)], values[id]...)
		}
		for _, f := range slices.Sorted(maps.Keys(families)) {
			newAccepting(e, s.families[f]).run(families[f])
		}
		return nil
	})
}

// heldValues is values, for IDs that must all be of held ones.
func (s *State) heldValues(ids []string) (map[uint64][]write, error) {
	values, err := s.values(ids)
	for _, id := range slices.Sorted(maps.Keys(values)) {
		if i := slices.IndexFunc(values[id], func(w write) bool { return w.of.applied() && !w.isReserve() }); i >= 0 {
			return nil, fmt.Errorf("%w ID: value %s is not held", ErrInvalid, values[id][i].handle())
		}
	}
	return values, err
}

// slot names one write.
type slot struct {
	id  changeID
	key string
}

func (w write) slot() slot { return slot{w.of.id, w.key} }

// accepting is the work of Accept on one family.
type accepting struct {
	*editor
	// heads is the current values of all the family, and held its changes that do not apply, oldest first.
	heads heads
	held  []*change
	// earlier lists the current values that are acceptances, by the held change of which each repeats a write.
	earlier map[changeID][]write
	chosen  map[slot]bool
	// tips remembers the answers of inPlaceOf, so that each held write is visited once.
	tips map[slot][]changeID
	step int
}

func newAccepting(e *editor, r *record) *accepting {
	a := &accepting{editor: e, earlier: map[changeID][]write{}, chosen: map[slot]bool{}, tips: map[slot][]changeID{}}
	whole := new(record)
	for m := range e.s.members(r) {
		whole.live = append(whole.live, m.live...)
	}
	a.heads = whole.heads(nil)
	a.held = slices.DeleteFunc(whole.live, (*change).applied)
	slices.SortFunc(a.held, func(x, y *change) int { return newestFirst(y, x) })
	for _, w := range a.heads {
		if id, ok := w.of.accepts(); ok {
			a.earlier[id] = append(a.earlier[id], w)
		}
	}
	return a
}

// accepts returns the held change of which c repeats one write, if it is an acceptance.
func (c *change) accepts() (id changeID, ok bool) {
	h := c.header()
	if h.flags&changeAccepted == 0 || h.count != 1 || len(h.parents) == 0 {
		return id, false
	}
	return changeID(h.parents[len(h.parents)-idSize:]), true
}

func (a *accepting) run(chosen []write) {
	// Purges go first. What they erase is then visited before it is chosen, and so is not written again.
	purging := false
	for _, w := range chosen {
		if w.key == keyPurge {
			purging = true
			a.acceptPurge(w)
		}
	}
	a.markDiscarded(slices.DeleteFunc(slices.Clone(chosen), func(w write) bool { return !w.isPastReserve() })) // See heldPast.
	reserves := slices.DeleteFunc(slices.Clone(chosen), func(w write) bool { return !w.isReserve() || w.isPastReserve() })
	a.acceptReserves(reserves)
	writes := a.withMarks(slices.DeleteFunc(chosen, func(w write) bool { return w.key == keyPurge || w.isReserve() }))
	for _, w := range writes {
		a.chosen[w.slot()] = true
	}
	for _, w := range writes {
		a.inPlaceOf(w)
	}
	if !purging {
		a.name(append(writes, reserves...))
	}
}

// withMarks adds to some held values the bookkeeping of their edits, such as ties and the mark that beats a
// concurrent delete. The result is oldest first.
func (a *accepting) withMarks(values []write) (all []write) {
	type part struct{ edit, record uint64 }
	parts, picked := map[part]bool{}, map[slot]bool{}
	for _, w := range values {
		parts[part{w.of.src.edit, w.of.header().record}], picked[w.slot()] = true, true
	}
	for _, c := range a.held {
		for _, w := range c.appendLive(nil) {
			if picked[w.slot()] || !w.notable() && w.key[0] != tagDiscard && (!w.isReserve() || a.s.hasChunks(w)) && parts[part{c.src.edit, c.header().record}] {
				all = append(all, w)
			}
		}
	}
	return all
}

// inPlaceOf returns the applied changes that a held write's successor has to replace: the write's
// acceptance, or else whatever the write itself would replace.
func (a *accepting) inPlaceOf(w write) []changeID {
	ids, visited := a.tips[w.slot()]
	if visited {
		return ids
	}
	a.tips[w.slot()] = nil // A forged snapshot could have a loop.
	ids = a.acceptedParents(w)
	for p := range a.s.parentsOf(w.of) {
		switch old, ok := p.find(w.key); {
		case !ok || familyOf(p.header().record) != familyOf(w.of.header().record):
		case w.content() && w.of.guesses(p):
		case !p.applied():
			ids = append(ids, a.inPlaceOf(old)...)
		case !old.dead():
			ids = append(ids, p.id)
		}
	}
	if ids = distinctIDs(ids); a.chosen[w.slot()] {
		ids = []changeID{a.accept(w, ids)}
	}
	a.tips[w.slot()] = ids
	return ids
}

// acceptedParents returns the earlier acceptances of what a held write replaces directly.
func (a *accepting) acceptedParents(w write) (ids []changeID) {
	// A checkpoint forgets a held write once it is accepted, so a parent may be known by its ID alone.
	parents := slices.Collect(w.of.header().parentIDs())
	for p := range a.s.parentsOf(w.of) {
		parents = append(parents, p.id) // A stand-in has another.
	}
	for _, id := range parents {
		for _, acceptance := range a.earlier[id] {
			if w.key == acceptance.key || w.key == keyPurge {
				ids = append(ids, acceptance.of.id)
			}
		}
	}
	return ids
}

func distinctIDs(ids []changeID) []changeID {
	seen := map[changeID]bool{}
	return slices.DeleteFunc(ids, func(id changeID) bool {
		again := seen[id]
		seen[id] = true
		return again
	})
}

// accept writes a held value again, as a change of its own whose last parent is the held one. Once dead,
// a held write passes the tombstone on to what it had replaced.
func (a *accepting) accept(w write, replaces []changeID) changeID {
	rivals := a.heads.of(w.key)
	if len(rivals) > 0 {
		// Undo should bring back the value that is shown now.
		slices.SortStableFunc(replaces, func(x, y changeID) int { return falseFirst(x != rivals[0].of.id, y != rivals[0].of.id) })
	}
	a.step++
	h, written := a.header(w.of.header().record, a.step), w.of.header().time
	h.flags = changeAccepted
	// It must not be shown in place of a later value that it conflicts with.
	for _, rival := range rivals {
		if theirs := rival.of.header(); theirs.time > written && !slices.Contains(replaces, rival.of.id) {
			h.clock, h.time = min(h.clock, theirs.clock), written
		}
	}
	made := map[string]changeID{}
	a.emit(h, []staged{{cell: w.cell, replaces: append(replaces, w.of.id), fresh: len(replaces) == 0}}, made)
	return made[w.key]
}

// acceptPurge carries out a held purge, on what its author had seen and on the acceptances of that.
func (a *accepting) acceptPurge(purge write) {
	ids := a.acceptedParents(purge)
	for p := range a.s.parentsOf(purge.of) {
		if !p.applied() {
			for w := range p.writes() {
				ids = append(ids, a.inPlaceOf(w)...)
			}
		}
	}
	through := min(number(purge.value), a.s.clock)
	// A purge kills all the writes of a parent, so it names only acceptances, which have one.
	ids = slices.DeleteFunc(distinctIDs(ids), func(id changeID) bool {
		_, is := a.s.changes[id].accepts()
		return !is
	})
	for _, id := range ids {
		// They are newer than all that the held purge saw, and must not stay as history.
		through = max(through, a.s.changes[id].header().clock)
	}
	a.emitPurge(purge.of.header().record, through, append(ids, purge.of.id))
}

// name gives a path to each record that the accepted writes would leave without one, because it was
// purged or is held as a whole.
func (a *accepting) name(accepted []write) {
	named, tied := map[*record]bool{}, map[*record][]*record{}
	recordOf := func(w write) *record { return a.s.shown(w.of.header().record) }
	for _, w := range slices.Concat(a.heads, accepted) {
		named[recordOf(w)] = named[recordOf(w)] || w.key == keyPath
		if id, ok := w.tie(); ok && a.s.shown(id) != nil {
			r, twin := recordOf(w), a.s.shown(id)
			tied[r], tied[twin] = append(tied[r], twin), append(tied[twin], r)
		}
	}
	for _, w := range accepted {
		r := recordOf(w)
		if !named[r] && !slices.ContainsFunc(tied[r], func(twin *record) bool { return named[twin] }) {
			path := a.adopt(r, staged{cell: cell{key: keyPath, value: r.path}, fresh: true})
			// A twin joins the record that has its path, as it would have if it had never been held.
			owner := cmp.Or(a.s.owner(r.path), r)
			if len(path.replaces) == 0 || familyOf(owner.id) != familyOf(r.id) || !owner.neverMoved() {
				path.value = a.freePath(r.path, r)
			}
			a.emit(a.header(r.id, a.step+1), []staged{path}, nil)
		}
		named[r] = true
	}
}
