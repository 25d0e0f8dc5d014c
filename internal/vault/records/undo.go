package records

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
)

// Undo drafts reverting edits, each named by the hash, or a unique prefix, of any of
// its revisions. What has been changed again since is left alone. A record that they
// created goes to the trash. It refuses a draft whose result fails checkUndo.
func (s *State) Undo(now int64, random io.Reader, edits ...string) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		p, seen := newPrefixes[uint64]("edit", edits), map[*source]bool{}
		for _, c := range s.changes {
			if c.applied() && !seen[c.src] {
				seen[c.src] = true
				p.offer(c.src.Rev.String(), c.src.edit)
			}
		}
		found, err := p.resolve()
		if err != nil {
			return err
		}
		undone, byRecord := map[uint64]bool{}, map[uint64][]*change{}
		for _, edit := range found {
			undone[edit] = true
		}
		for _, c := range s.changes {
			if !c.applied() || !undone[c.src.edit] {
				continue
			}
			if _, ok := c.find(keyPurge); ok {
				return fmt.Errorf("%w undo: a purge cannot be undone", ErrInvalid)
			}
			id := s.shown(c.header().record).id
			byRecord[id] = append(byRecord[id], c)
		}
		// Every record is planned before any is written, since one may get back the path that another leaves.
		var plans []*reverting
		for _, id := range slices.Sorted(maps.Keys(byRecord)) {
			if r := s.shown(id); r.visible {
				u := &reverting{s: s, r: r, heads: r.heads(nil), written: r.written(byRecord[id], nil), undone: undone}
				if err := u.plan(); err != nil {
					return err
				}
				plans = append(plans, u)
			}
		}
		e.grantPaths(plans)
		for _, u := range plans {
			u.write(e)
		}
		if len(e.Bodies) == 0 && len(edits) > 0 {
			return fmt.Errorf("%w undo: all that was changed has been changed again since", ErrInvalid)
		}
		return cmp.Or(e.err, s.checkUndo(plans, e.Bodies))
	})
}

// reverting is the work of Undo on one record.
type reverting struct {
	s              *State
	r              *record
	heads, written heads
	undone         map[uint64]bool
	// kept has the edit that created the record, if the record has to stay.
	kept map[uint64]bool

	// writes are the values to be shown, and beneath those that were in conflict with them.
	writes, beneath []staged
	trashed         bool
}

func (u *reverting) undoes(w write) bool {
	return u.undone[w.of.src.edit] && !u.kept[w.of.src.edit] && !w.redates()
}

// madeIt reports whether the edits created the record, and nobody else did.
func (u *reverting) madeIt() bool {
	dates := u.heads.of(keyCreated)
	return len(dates) > 0 && !slices.ContainsFunc(dates, func(w write) bool { return !u.undoes(w) })
}

func (u *reverting) plan() error {
	u.trashed = u.r.trashed
	if u.madeIt() {
		if !u.othersWrote() {
			if u.trashed = true; !u.r.trashed {
				u.writes = []staged{u.heads.over(stateCell(stateTrashed))}
			}
			return nil
		}
		// The record stays for the sake of what others wrote in it, and they relied on what it was made with.
		u.kept = map[uint64]bool{}
		for _, w := range u.heads.of(keyCreated) {
			u.kept[w.of.src.edit] = w.creates() && !u.writtenBefore(w)
		}
	}
	for of := range u.written.byKey() {
		if key := of[0].key; key != keyCreated && key != keyState {
			if err := u.planKey(key); err != nil {
				return err
			}
		}
	}
	u.planState()
	return nil
}

// writtenBefore reports whether another edit wrote to the record before it was given a date, as when its creation was held.
func (u *reverting) writtenBefore(date write) bool {
	held, accepted := date.of.accepts()
	return slices.ContainsFunc(u.r.history(), func(c *change) bool {
		onHeld := accepted && slices.Contains(slices.Collect(c.header().parentIDs()), held)
		return !u.undone[c.src.edit] && (onHeld || c.precedes(date.of))
	})
}

// precedes reports whether a change may have been seen by the author of another. An acceptance's clock can be too low to tell.
func (c *change) precedes(later *change) bool {
	if _, accepted := later.accepts(); accepted && c.src.Author == later.src.Author {
		return c.src.Seq < later.src.Seq
	}
	return c.header().clock < later.header().clock
}

// othersWrote reports whether any value would be left of the record if the edits had never been made.
func (u *reverting) othersWrote() bool {
	for of := range u.heads.byKey() {
		key := of[0].key
		if key == keyState || !of[0].notable() {
			continue
		}
		bad, good := u.split(key)
		earlier, whole := u.before(bad)
		if !whole && !slices.ContainsFunc(u.heads.of(keyCreated), write.creates) {
			return true
		}
		// Undoing another edit may have left the removal of a field that the record was not made with.
		// A first path is no value either.
		counts := func(w write) bool {
			return (!w.unset() || len(u.written.of(key)) > 0) && (key != keyPath || w.prior != 0)
		}
		if slices.ContainsFunc(slices.Concat(good, earlier), counts) {
			return true
		}
	}
	return false
}

// split sorts a key's current values into those to revert and those to leave. Among the first is the edits' last value if
// it was written again, as when a later edit was undone. Those are given as the write of the edits.
func (u *reverting) split(key string) (bad, good heads) {
	written := u.written.of(key)
	last := slices.IndexFunc(written, u.undoes)
	for _, w := range u.heads.of(key) {
		switch {
		case u.undoes(w):
			bad = append(bad, w)
		case last >= 0 && written[last].dead() && w.same(written[last].cell) && newestFirst(w.of, written[last].of) < 0:
			bad = append(bad, written[last])
		default:
			good = append(good, w)
		}
	}
	return bad, good
}

// planKey puts back what the edits replaced in one key. Concurrent values stay, and so do their conflicts.
func (u *reverting) planKey(key string) error {
	bad, good := u.split(key)
	if len(bad) == 0 {
		return nil
	}
	earlier, whole := u.before(bad)
	if !whole && len(good) == 0 {
		return u.notKept(key)
	}
	values := slices.Concat(good, u.unreplaced(earlier, good))
	slices.SortStableFunc(values, shownFirst)
	values = values.distinct()
	shown, current := unsetCell(key), u.heads.of(key)
	if len(values) > 0 {
		shown = values[0].cell
	} else if key == keyPath {
		return u.planFirstName()
	}
	var reserves []cell
	if shown.unset() && len(good) == 0 {
		reserves = u.takenUp(key)
	}
	if reserves == nil && len(values) <= 1 && !current.conflicting() && shown.same(current[0].cell) {
		return nil
	}
	for _, c := range reserves {
		u.beneath = append(u.beneath, u.heads.over(c))
	}
	staying := func(w write) bool {
		return slices.ContainsFunc(good, func(g write) bool { return g.of == w.of && !g.same(shown) })
	}
	replaced := slices.DeleteFunc(slices.Clone(current), staying)
	u.writes = append(u.writes, replaced.over(shown))
	for _, w := range values[min(1, len(values)):] {
		if !staying(w) {
			u.beneath = append(u.beneath, replaced.over(w.cell))
		}
	}
	return nil
}

func (u *reverting) notKept(key string) error {
	return fmt.Errorf("the earlier value of %q in %q was %w: it is no longer kept", label(key), u.s.name(u.r), ErrNotFound)
}

// before returns the writes of other edits that some undone writes replaced, directly or through undone and held ones.
// It also reports whether the values that their authors saw are all still kept.
func (u *reverting) before(bad heads) (earlier heads, whole bool) {
	whole = true
	seen := map[*change]bool{}
	for todo := slices.Clone(bad); len(todo) > 0; todo = todo[1:] {
		w := todo[0]
		if w.prior == 0 {
			continue // Its author saw no value, whatever else it has settled.
		}
		for i, id := range slices.Collect(w.of.header().parentIDs()) {
			old, ok := write{}, false
			if parent := u.s.changes[id]; parent != nil {
				old, ok = parent.find(w.key)
			}
			switch {
			case !ok || old.of.applied() && !u.r.remembers(old):
				whole = whole && w.prior != uint64(i+1)
			case seen[old.of]:
			case u.undoes(old) || !old.of.applied():
				seen[old.of], todo = true, append(todo, old)
			default:
				seen[old.of], earlier = true, append(earlier, old)
			}
		}
	}
	return earlier, whole
}

// unreplaced returns those of some earlier writes that neither a current one nor another of them has replaced.
func (u *reverting) unreplaced(earlier, current heads) heads {
	if len(earlier)+len(current) <= 1 {
		return earlier
	}
	left := slices.Clone(earlier)
	for _, w := range slices.Concat(current, earlier) {
		line := lineOf(w, u.s, u.s)
		left = slices.DeleteFunc(left, func(old write) bool {
			// Imported history, deletes and restores are kept even when the writes that came after them are forgotten.
			outlasts := old.of.header().flags&changeImported != 0 || old.key == keyState
			return line.known[old.of.id] || outlasts && line.mayLeadTo(old.of)
		})
	}
	return left
}

func (u *reverting) write(e *editor) {
	if len(u.writes) == 0 {
		return
	}
	writes := slices.Clone(u.writes) // The editor changes them, and the check needs the plan.
	for i, w := range writes {
		if w.key == keyPath && !u.trashed {
			writes[i].value = e.freePath(w.value, u.r)
		}
	}
	if len(u.beneath) > 0 {
		e.emit(e.header(u.r.id, 1), u.beneath, nil)
		e.ticks++
	}
	e.change(u.r, writes, nil)
}
