package edit

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// Undo drafts reverting edits, each named by the hash, or a unique prefix, of any of
// its revisions. What has been changed again since is left alone, and so is an edit's part in a record whose
// history has been purged. A record that they created goes to the trash. It refuses a draft whose result fails checkUndo.
func Undo(s *records.State, now int64, random io.Reader, edits ...string) (records.Draft, error) {
	return Draft(s, now, random, func(e *Editor) error {
		p, seen := newPrefixes[uint64]("edit", edits), map[*records.Source]bool{}
		for _, c := range s.AllChanges() {
			if c.Applied() && !seen[c.Source()] {
				seen[c.Source()] = true
				p.offer(c.Source().Rev.String(), c.Source().Edit)
			}
		}
		found, err := p.resolve()
		if err != nil {
			return err
		}
		undone, byRecord := map[uint64]bool{}, map[uint64][]*records.Change{}
		for _, edit := range found {
			undone[edit] = true
		}
		for _, c := range s.AllChanges() {
			if !c.Applied() || !undone[c.Source().Edit] {
				continue
			}
			if _, ofHistory := c.Find(codec.KeyErased); ofHistory || c.IsPurge() {
				return fmt.Errorf("%w undo: a purge cannot be undone", records.ErrInvalid)
			}
			if c.Housekeeping() {
				return fmt.Errorf("%w undo: edit %.16s has changed no value, and cannot be undone", records.ErrInvalid, c.Source().Rev)
			}
			id := s.Shown(c.Header().Record).ID()
			byRecord[id] = append(byRecord[id], c)
		}
		// Every record is planned before any is written, since one may get back the path that another leaves.
		var plans []*reverting
		var purged error
		for _, id := range slices.Sorted(maps.Keys(byRecord)) {
			if r := s.Shown(id); r.Visible() {
				u := &reverting{s: s, r: r, heads: r.Heads(nil), written: r.Written(byRecord[id], nil), undone: undone, putBack: putBackIn(s, r)}
				purged = cmp.Or(purged, u.leaveOutPurged())
				if err := u.plan(); err != nil {
					return err
				}
				plans = append(plans, u)
			}
		}
		grantPaths(e, plans)
		for _, u := range plans {
			u.write(e)
		}
		if len(e.Bodies) == 0 && len(edits) > 0 {
			return cmp.Or(purged, nothingToUndo(plans))
		}
		return cmp.Or(e.Err, checkUndo(s, plans, e.Bodies))
	})
}

// nothingToUndo says why some plans change nothing.
func nothingToUndo(plans []*reverting) error {
	for _, u := range plans {
		for of := range u.written.ByKey() {
			if bad, good := u.split(of[0].Key); len(bad) > 0 && len(good) > 0 {
				return fmt.Errorf("%w undo: edit %.16s made the same change to %q; undo both at once", records.ErrInvalid, good[0].Of.Source().Rev, u.s.ShownPath(u.r))
			}
		}
	}
	return fmt.Errorf("%w undo: all that was changed has been changed again since, or is in the trash", records.ErrInvalid)
}

// reverting is the work of Undo on one record.
type reverting struct {
	s              *records.State
	r              *records.Merged
	heads, written records.Heads
	undone         map[uint64]bool
	// kept has the edit that created the record, if the record has to stay.
	kept map[uint64]bool

	// writes are the values to be shown, and beneath those that were in conflict with them.
	writes, beneath []Staged
	rivals          []stagedRival
	trashed         bool
	// putBack is what earlier undos have written again, and repeated what this one does.
	putBack  putBack
	repeated []codec.Mention
}

// stagedRival is an import's rival that goes back beneath the record's own value, and the change that had it.
type stagedRival struct {
	Staged
	original *records.Change
}

func (u *reverting) undoes(w records.Write) bool {
	return u.undone[w.Of.Source().Edit] && !u.kept[w.Of.Source().Edit] && !w.Redates()
}

// leaveOutPurged lets those edits stand in the record whose earlier values have been purged, so that they do not stop
// the rest. It returns the error to give if nothing else is undone.
func (u *reverting) leaveOutPurged() (why error) {
	left := map[uint64]bool{}
	for _, w := range u.written {
		if w.PriorErased() {
			left[w.Of.Source().Edit], why = true, cmp.Or(why, u.notKept(w.Key))
		}
	}
	if why == nil || u.madeIt() && !u.othersWrote() { // To trash it takes no earlier value.
		return nil
	}
	u.undone = maps.Clone(u.undone)
	maps.DeleteFunc(u.undone, func(edit uint64, _ bool) bool { return left[edit] })
	u.written = slices.DeleteFunc(u.written, func(w records.Write) bool { return left[w.Of.Source().Edit] })
	return why
}

// madeIt reports whether the edits created the record, and nobody else did.
func (u *reverting) madeIt() bool {
	dates := u.heads.Of(codec.KeyCreated)
	return len(dates) > 0 && !slices.ContainsFunc(dates, func(w records.Write) bool { return !u.undoes(w) })
}

func (u *reverting) plan() error {
	u.trashed = u.r.Trashed()
	if u.madeIt() {
		if !u.othersWrote() {
			if u.trashed = true; !u.r.Trashed() {
				u.writes = []Staged{Over(u.heads, codec.StateCell(codec.StateTrashed))}
				if marks := u.heads.Of(codec.KeySource); len(marks) > 0 && marks[0].Value != "" {
					undone := codec.Cell{Key: codec.KeySource, Value: string(codec.SourceUndone) + marks[0].Value[1:]}
					u.writes = append(u.writes, Over(u.heads, undone))
				}
			}
			return nil
		}
		// The record stays for the sake of what others wrote in it, and they relied on what it was made with.
		u.kept = map[uint64]bool{}
		for _, w := range u.heads.Of(codec.KeyCreated) {
			u.kept[w.Of.Source().Edit] = w.Creates() && !u.writtenBefore(w)
		}
	}
	for of := range u.written.ByKey() {
		if key := of[0].Key; key != codec.KeyCreated && key != codec.KeyState {
			if err := u.planKey(key); err != nil {
				return err
			}
		}
	}
	u.planState()
	return nil
}

// writtenBefore reports whether another edit wrote to the record before it was given a date, as when its creation was held.
func (u *reverting) writtenBefore(date records.Write) bool {
	held, accepted := date.Of.Accepts()
	return slices.ContainsFunc(u.r.History(), func(c *records.Change) bool {
		onHeld := accepted && c.Names(held)
		return !u.undone[c.Source().Edit] && (onHeld || precedes(c, date.Of))
	})
}

// precedes reports whether a change may have been seen by the author of another. An acceptance's clock can be too low to tell.
func precedes(c *records.Change, later *records.Change) bool {
	if _, accepted := later.Accepts(); accepted && c.Source().Author == later.Source().Author {
		return c.Source().Seq < later.Source().Seq
	}
	return c.Header().Clock < later.Header().Clock
}

// othersWrote reports whether any value would be left of the record if the edits had never been made.
func (u *reverting) othersWrote() bool {
	for of := range u.heads.ByKey() {
		key := of[0].Key
		if key == codec.KeyState || !of[0].Notable() {
			continue
		}
		bad, good := u.split(key)
		earlier, whole := u.before(bad)
		if !whole && !slices.ContainsFunc(u.heads.Of(codec.KeyCreated), records.Write.Creates) {
			return true
		}
		// Undoing another edit may have left the removal of a field that the record was not made with.
		// A first path is no value either.
		counts := func(w records.Write) bool {
			return (!w.Unset() || len(u.written.Of(key)) > 0) && (key != codec.KeyPath || w.Prior != 0)
		}
		if slices.ContainsFunc(slices.Concat(good, earlier), counts) {
			return true
		}
	}
	return false
}

// split sorts a key's current values into those to revert and those to leave. One that an undo has put back is given as
// the write of the edits.
func (u *reverting) split(key string) (bad, good records.Heads) {
	for _, w := range u.heads.Of(key) {
		if own := u.asUndone(w); u.undoes(own) {
			bad = append(bad, own)
			if !u.undoes(w) { // It may also stand for another edit's equal value.
				good = append(good, slices.DeleteFunc(u.putBack.originals(w), func(o records.Write) bool { return u.undoes(u.asUndone(o)) })...)
			}
		} else {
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
	values := slices.Concat(good, u.unreplaced(earlier, u.apartFromUndone(good)))
	slices.SortStableFunc(values, records.ShownFirst)
	all := values
	values = values.Distinct()
	shown, current := codec.UnsetCell(key), u.heads.Of(key)
	if len(values) > 0 {
		shown = values[0].Cell
	} else if key == codec.KeyPath {
		return u.planFirstName()
	}
	if len(values) <= 1 && !current.Conflicting() && shown.Same(current[0].Cell) {
		return nil
	}
	staying := func(w records.Write) bool {
		return slices.ContainsFunc(good, func(g records.Write) bool { return g.Of == w.Of && !g.Same(shown) })
	}
	replaced := slices.DeleteFunc(slices.Clone(current), staying)
	for _, w := range all {
		if w.Same(shown) {
			u.repeat(w)
		}
	}
	u.writes = append(u.writes, Over(replaced, shown))
	// An equal value that stays does not stand for one that is put back, since a purge or a removal may yet take it.
	for _, w := range slices.DeleteFunc(all, func(w records.Write) bool { return staying(w) || w.Same(shown) }).Distinct() {
		if again := Over(replaced, u.repeat(w)); w.IsRival() {
			u.rivals = append(u.rivals, stagedRival{again, w.Of})
		} else {
			u.beneath = append(u.beneath, again)
		}
	}
	return nil
}

func (u *reverting) notKept(key string) error {
	return fmt.Errorf("the earlier value of %q in %q was %w: it is no longer kept", codec.Label(key), u.s.ShownPath(u.r), records.ErrNotFound)
}

// before returns the writes of other edits that some undone writes replaced, directly or through undone and held ones.
// It also reports whether the values that their authors saw are all still kept.
func (u *reverting) before(bad records.Heads) (earlier records.Heads, whole bool) {
	whole = true
	seen := map[*records.Change]bool{}
	for todo := slices.Clone(bad); len(todo) > 0; todo = todo[1:] {
		w := todo[0]
		for _, accepted := range u.s.OutdatedBy(u.r, w) {
			if !seen[accepted.Of] && !u.undoes(accepted) {
				seen[accepted.Of], earlier = true, append(earlier, accepted)
			}
		}
		if w.Prior == 0 {
			continue // Its author saw no value, whatever else it has settled.
		}
		for i, id := range slices.Collect(w.Of.Header().ParentIDs()) {
			old, ok := records.Write{}, false
			if parent := u.s.Change(id); parent != nil {
				old, ok = parent.Find(w.Key)
			}
			// Its author saw the original, for which an acceptance has come to stand.
			if accepted, is := u.r.OutdatedCopy(id, w.Key); is && w.Prior == uint64(i+1) && (!ok || old.Erased() || len(bad) == len(u.heads.Of(w.Key))) && !u.undoes(accepted) {
				if _, twice := w.Of.Accepts(); !twice {
					old, ok = accepted, true
				}
			}
			if ok {
				old = u.asUndone(old)
			}
			switch {
			case !ok || old.Erased() || old.Of.Void() || old.Of.Applied() && !u.r.Remembers(old):
				whole = whole && w.Prior != uint64(i+1)
			case seen[old.Of]:
			case u.undoes(old) || !old.Of.Applied():
				seen[old.Of], todo = true, append(todo, old)
			default:
				seen[old.Of], earlier = true, append(earlier, old)
			}
		}
	}
	return earlier, whole
}

// unreplaced returns those of some earlier writes that neither a current one nor another of them has replaced.
func (u *reverting) unreplaced(earlier, current records.Heads) records.Heads {
	if len(earlier)+len(current) <= 1 {
		return earlier
	}
	left := slices.Clone(earlier)
	for _, w := range slices.Concat(current, earlier) {
		line, firsts := records.LineOf(w, u.s, u.s), u.s.FirstsBefore(w)
		left = slices.DeleteFunc(left, func(old records.Write) bool {
			// Imported history, deletes and restores are kept even when the writes that came after them are forgotten.
			outlasts := old.Of.Header().Flags&codec.ChangeImported != 0 || old.Key == codec.KeyState
			return line.Known[old.Of.ID()] || firsts[u.s.First(old)] || outlasts && line.MayLeadTo(old.Of)
		})
	}
	return left
}

func (u *reverting) write(e *Editor) {
	if len(u.writes) == 0 {
		return
	}
	writes := slices.Clone(u.writes) // The editor changes them, and the check needs the plan.
	for i, w := range writes {
		if w.Key == codec.KeyPath && !u.trashed {
			writes[i].Value = e.FreePath(w.Value, u.r)
		}
	}
	for _, w := range u.rivals {
		e.Emit(Repeating(w.original, e.Header(u.r.ID(), 1), 0), []Staged{w.Staged}, nil)
	}
	if len(u.beneath)+len(u.rivals) > 0 {
		e.Emit(e.Header(u.r.ID(), 1), u.beneath, nil)
		e.Ticks++
	}
	e.mention(u.r, codec.KeyPutBack, 0, u.repeated)
	if ofImport := func(w records.Write) bool { return w.Of.Imported() }; u.repeated == nil && !u.trashed && slices.ContainsFunc(u.written, ofImport) {
		// An empty list still tells the next import that this is an undo.
		e.Emit(e.Header(u.r.ID(), 1), []Staged{Over(u.heads, codec.Cell{Key: codec.KeyPutBack})}, nil)
	}
	e.Change(u.r, writes, nil)
}
