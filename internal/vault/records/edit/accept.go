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

// Accept drafts applying the held values with these IDs, or unique prefixes. Each replaces only what
// its author had seen, so a value that was written meanwhile stays, and conflicts with it.
func Accept(s *records.State, now int64, random io.Reader, ids ...string) (records.Draft, error) {
	return Draft(s, now, random, func(e *Editor) error {
		values, err := heldValues(s, ids)
		if err != nil {
			return err
		}
		// A held edit may have replaced values of any twin, whether or not they are shown as one record here.
		families := map[codec.Family][]records.Write{}
		for _, id := range slices.Sorted(maps.Keys(values)) {
			if err := refusePurges(s, values[id]); err != nil {
				return err
			}
			families[codec.FamilyOf(id)] = append(families[codec.FamilyOf(id)], values[id]...)
		}
		var credits []credit
		for _, f := range slices.Sorted(maps.Keys(families)) {
			a := newAccepting(e, s.Family(f))
			a.run(families[f])
			credits = append(credits, a.credits...)
		}
		e.yieldPaths(values)
		e.noteAuthors(credits)
		return nil
	})
}

// refusePurges keeps a held purge from being carried out. Its author had seen another record than the owner sees now.
func refusePurges(s *records.State, chosen []records.Write) error {
	for _, w := range chosen {
		if w.Key == codec.KeyPurge {
			return fmt.Errorf("%w choice: the held purge of %q cannot be accepted; discard it, and purge again if you want that",
				records.ErrInvalid, s.ShownPath(s.Shown(w.Of.Header().Record)))
		}
	}
	return nil
}

// heldValues is values, for IDs that must all be of held ones.
func heldValues(s *records.State, ids []string) (map[uint64][]records.Write, error) {
	values, err := values(s, ids)
	for _, id := range slices.Sorted(maps.Keys(values)) {
		if i := slices.IndexFunc(values[id], func(w records.Write) bool { return w.Of.Applied() && !w.IsReserve() }); i >= 0 {
			return nil, fmt.Errorf("%w ID: value %s is not held", records.ErrInvalid, values[id][i].Handle())
		}
	}
	return values, err
}

// accepting is the work of Accept on one family.
type accepting struct {
	*Editor
	// heads is the current values of all the family, and held its changes that do not apply, oldest first.
	heads records.Heads
	held  []*records.Change
	// earlier lists the current values that are acceptances, by the held change of which each repeats a write.
	earlier map[codec.ChangeID][]records.Write
	chosen  map[records.Slot]bool
	// tips remembers the answers of inPlaceOf, so that each held write is visited once.
	tips map[records.Slot][]codec.ChangeID
	// step is the clock's advance for the last acceptance, which was of a write of last, and steps that for each key's.
	step  int
	steps map[string]int
	last  *records.Change

	credits []credit
}

func newAccepting(e *Editor, r *records.Merged) *accepting {
	a := &accepting{Editor: e, earlier: map[codec.ChangeID][]records.Write{}, chosen: map[records.Slot]bool{}, tips: map[records.Slot][]codec.ChangeID{}}
	a.steps = map[string]int{}
	whole := e.State.WholeFamily(r)
	a.heads = whole.Heads(nil)
	for _, c := range whole.Live() { // outdated ones too
		if id, ok := c.Accepts(); ok && c.Applied() {
			a.earlier[id] = c.AppendLive(a.earlier[id])
		}
	}
	a.held = slices.DeleteFunc(whole.Live(), (*records.Change).Applied)
	slices.SortFunc(a.held, func(x, y *records.Change) int { return records.NewestFirst(y, x) })
	return a
}

func (a *accepting) run(chosen []records.Write) {
	a.markDiscarded(slices.DeleteFunc(slices.Clone(chosen), func(w records.Write) bool { return !w.IsReserve() })) // See heldPast.
	writes := a.withMarks(slices.DeleteFunc(chosen, records.Write.IsReserve))
	for _, w := range writes {
		a.chosen[w.Slot()] = true
	}
	for _, w := range writes {
		a.inPlaceOf(w)
	}
	a.name(writes)
}

// withMarks adds to some held values the bookkeeping of their edits, such as ties and the mark that beats a
// concurrent delete. The result is oldest first.
func (a *accepting) withMarks(values []records.Write) (all []records.Write) {
	type part struct{ edit, Merged uint64 }
	parts, picked := map[part]bool{}, map[records.Slot]bool{}
	for _, w := range values {
		parts[part{w.Of.Source().Edit, w.Of.Header().Record}], picked[w.Slot()] = true, true
	}
	for _, c := range a.held {
		for _, w := range c.AppendLive(nil) {
			if picked[w.Slot()] || a.goesAlong(w) && parts[part{c.Source().Edit, c.Header().Record}] {
				all = append(all, w)
			}
		}
	}
	return all
}

// goesAlong reports whether a held write is bookkeeping that is accepted with its edit's values.
func (a *accepting) goesAlong(w records.Write) bool {
	if w.IsReserve() {
		return a.State.HasChunks(w) && !w.Of.Void() // A void one would bring back a purged value.
	}
	return !w.IsIdleMark() && !w.Notable() && !w.NamesChanges() && w.Flags&codec.WriteFiller == 0
}

// inPlaceOf returns the applied changes that a held write's successor has to replace: the write's
// acceptance, or else whatever the write itself would replace.
func (a *accepting) inPlaceOf(w records.Write) []codec.ChangeID {
	ids, visited := a.tips[w.Slot()]
	if visited {
		return ids
	}
	a.tips[w.Slot()] = nil // A forged snapshot could have a loop.
	ids = a.acceptedParents(w)
	for p := range a.State.ParentsOf(w.Of) {
		switch old, ok := p.Find(w.Key); {
		case !ok || codec.FamilyOf(p.Header().Record) != codec.FamilyOf(w.Of.Header().Record):
		case w.Content() && w.Of.Guesses(p):
		case !p.Applied():
			ids = append(ids, a.inPlaceOf(old)...)
		case !old.Dead():
			ids = append(ids, p.ID())
		}
	}
	if ids = DistinctIDs(ids); a.chosen[w.Slot()] {
		ids = []codec.ChangeID{a.accept(w, ids)}
	}
	a.tips[w.Slot()] = ids
	return ids
}

// acceptedParents returns the earlier acceptances of what a held write replaces directly.
func (a *accepting) acceptedParents(w records.Write) (ids []codec.ChangeID) {
	// A checkpoint forgets a held write once it is accepted, so a parent may be known by its ID alone.
	parents := slices.Collect(w.Of.Header().ParentIDs())
	for p := range a.State.ParentsOf(w.Of) {
		parents = append(parents, p.ID()) // A stand-in has another.
	}
	for _, id := range parents {
		for _, acceptance := range a.earlier[id] {
			if _, isCopy := w.Of.Accepts(); acceptance.Flags&codec.WriteRevives != 0 && isCopy {
				continue // Only the reserve was seen, which is no value.
			}
			if w.Key == acceptance.Key && !a.heads.Omits(acceptance.Of) {
				ids = append(ids, acceptance.Of.ID())
			}
		}
	}
	return ids
}

func DistinctIDs(ids []codec.ChangeID) []codec.ChangeID {
	seen := map[codec.ChangeID]bool{}
	return slices.DeleteFunc(ids, func(id codec.ChangeID) bool {
		again := seen[id]
		seen[id] = true
		return again
	})
}

// accept writes a held value again, as a change of its own whose last parent is the held one. Once dead,
// a held write passes the tombstone on to what it had replaced.
func (a *accepting) accept(w records.Write, replaces []codec.ChangeID) codec.ChangeID {
	rivals := a.heads.Of(w.Key)
	if len(rivals) > 0 {
		// Undo should bring back the value that is shown now.
		slices.SortStableFunc(replaces, func(x, y codec.ChangeID) int {
			return records.FalseFirst(x != rivals[0].Of.ID(), y != rivals[0].Of.ID())
		})
	}
	// What was one version of the record stays one.
	if a.last == nil || a.last.Source().Edit != w.Of.Source().Edit || a.last.Header().Clock != w.Of.Header().Clock || a.steps[w.Key] == a.step {
		a.step++
	}
	a.last, a.steps[w.Key] = w.Of, a.step
	h := Repeating(w.Of, a.Header(w.Of.Header().Record, a.step), codec.ChangeAccepted)
	written := h.Time
	h.Time = min(written, a.Now)
	// It must not be shown in place of a later value that it conflicts with.
	for _, rival := range rivals {
		if theirs := rival.Of.Header(); theirs.Time > written && !slices.Contains(replaces, rival.Of.ID()) {
			h.Clock, h.Time = min(h.Clock, theirs.Clock), written
		}
	}
	made := map[string]codec.ChangeID{}
	a.Emit(h, []Staged{{Cell: a.copyOf(w), Replaces: append(replaces, w.Of.ID()), Fresh: len(replaces) == 0}}, made)
	if w.Notable() {
		a.credits = append(a.credits, credit{made[w.Key], a.State.Credited(w, "", false)})
	}
	return made[w.Key]
}

// name gives a path to each record that the accepted writes would leave without one, because it was
// purged or is held as a whole.
func (a *accepting) name(accepted []records.Write) {
	named, tied := map[*records.Merged]bool{}, map[*records.Merged][]*records.Merged{}
	recordOf := func(w records.Write) *records.Merged { return a.State.Shown(w.Of.Header().Record) }
	for _, w := range slices.Concat(a.heads, accepted) {
		named[recordOf(w)] = named[recordOf(w)] || w.Key == codec.KeyPath
		if id, ok := w.Tie(); ok && a.State.Shown(id) != nil {
			r, twin := recordOf(w), a.State.Shown(id)
			tied[r], tied[twin] = append(tied[r], twin), append(tied[twin], r)
		}
	}
	for _, w := range accepted {
		r := recordOf(w)
		if !named[r] && !slices.ContainsFunc(tied[r], func(twin *records.Merged) bool { return named[twin] }) {
			path := a.adopt(r, Staged{Cell: codec.Cell{Key: codec.KeyPath, Value: r.Path()}, Fresh: true})
			// A twin joins the record that has its path, as it would have if it had never been held.
			owner := cmp.Or(a.State.Owner(r.Path()), r)
			if len(path.Replaces) == 0 || codec.FamilyOf(owner.ID()) != codec.FamilyOf(r.ID()) || !owner.NeverMoved() {
				path.Value = a.FreePath(r.Path(), r)
			}
			a.Emit(a.Header(r.ID(), a.step+1), []Staged{path}, nil)
		}
		named[r] = true
	}
}
