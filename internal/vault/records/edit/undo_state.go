package edit

import (
	"slices"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// Whether an undo leaves a record in the trash is worked out from the states that other edits gave it. A checkpoint
// forgets the marks of plain edits, so a state that is not known counts as one that keeps the record.

// planState puts the record in the trash, takes it out, or leaves a delete in conflict, as it would be without the edits.
func (u *reverting) planState() {
	current := u.heads.Of(codec.KeyState)
	bad := slices.DeleteFunc(slices.Clone(current), func(w records.Write) bool { return !u.undoes(w) })
	good := slices.DeleteFunc(slices.Clone(current), u.undoes)
	earlier, whole := u.statesBefore(bad)
	deletes := slices.DeleteFunc(slices.Concat(good, u.unreplaced(earlier, good)), func(w records.Write) bool { return !w.Removes() })
	u.trashed = whole && len(deletes) > 0 && !u.crossed(deletes, slices.Concat(good, earlier))
	if last := u.written.Of(codec.KeyState); !u.trashed && len(last) > 0 && u.decides(last[0], good) {
		u.trashed = u.trashedBefore(last[0])
	} else {
		u.trashed = u.trashed || u.r.Trashed()
	}
	switch chose := slices.ContainsFunc(bad, records.Write.Notable); {
	case u.trashed && u.r.Trashed():
	case u.trashed:
		u.writes = append(u.writes, Over(current, codec.StateCell(codec.StateTrashed)))
	case u.r.Trashed() || len(deletes) == 0 && chose && current.Conflicting():
		u.writes = append(u.writes, Over(current, codec.StateCell(codec.StateRestored)))
	case len(deletes) > 0 && (chose || len(u.writes) > 0):
		// The undo's own mark must not overrule another edit's delete.
		others := slices.DeleteFunc(slices.Clone(current), func(w records.Write) bool { return w.Removes() && !u.undoes(w) })
		if len(others) == len(current) {
			u.beneath = append(u.beneath, Over(current, codec.StateCell(codec.StateTrashed)))
		}
		u.writes = append(u.writes, Over(others, codec.StateCell(codec.StateEdited)))
	}
}

// decides reports whether the edits' last delete or restore is the only reason for the record's state.
// good is the current states of other edits.
func (u *reverting) decides(last records.Write, good records.Heads) bool {
	switch {
	case !u.undoes(last) || last.Removes() != u.r.Trashed() || !last.Dead() && len(good) > 0:
		return false
	case last.Removes():
		return !last.Dead() || !u.otherDidToo(last)
	}
	return !u.otherDidToo(last) && !u.metTwinSince(last)
}

// otherDidToo reports whether another edit gave the record the same state, neither knowing of the other.
func (u *reverting) otherDidToo(last records.Write) bool {
	earlier, later := records.LineOf(last, u.s, u.s), map[codec.ChangeID]bool{last.Of.ID(): true}
	for _, c := range slices.Backward(u.r.History()) {
		w, ok := u.stateIn(c.ID())
		if !ok || c == last.Of {
			continue
		}
		_, seen := u.shownTo(w)
		later[c.ID()] = slices.ContainsFunc(slices.Collect(c.Header().ParentIDs()), func(id codec.ChangeID) bool { return later[id] }) ||
			!w.Notable() && w.Prior != 0 && !seen && records.NewestFirst(c, last.Of) < 0
		if !later[c.ID()] && w.Same(last.Cell) && !u.undoes(w) && !earlier.MayLeadTo(c) {
			return true
		}
	}
	return false
}

// metTwinSince reports whether the record has a twin that a restore did not tie, and that was therefore not in the trash with it.
func (u *reverting) metTwinSince(restore records.Write) bool {
	if _, accepted := restore.Of.Accepts(); accepted || restore.Of.Blanks() != 0 {
		return false // Its ties are in other changes, or forgotten.
	}
	return slices.ContainsFunc(u.heads.Of(codec.KeyCreated), func(date records.Write) bool {
		id := date.Of.Header().Record
		_, tied := restore.Of.Find(codec.TieCell(id).Key)
		return id != restore.Of.Header().Record && !tied && !u.undoes(date)
	})
}

// shownTo returns the state that was shown to the author of another, if that is kept.
func (u *reverting) shownTo(w records.Write) (records.Write, bool) {
	if w.Prior == 0 {
		return records.Write{}, false
	}
	return u.stateIn(slices.Collect(w.Of.Header().ParentIDs())[w.Prior-1])
}

func (u *reverting) stateIn(id codec.ChangeID) (records.Write, bool) {
	c := u.s.Change(id)
	if c == nil {
		return records.Write{}, false
	}
	w, ok := c.Find(codec.KeyState)
	return w, ok && (!c.Applied() || u.r.Remembers(w))
}

// statesBefore returns the states of other edits that some undone ones replaced, directly or through undone and held ones.
// It also reports whether those are known to be all.
func (u *reverting) statesBefore(bad records.Heads) (earlier records.Heads, whole bool) {
	whole = true
	seen := map[codec.ChangeID]bool{}
	for todo := slices.Clone(bad); len(todo) > 0; todo = todo[1:] {
		parents := slices.Collect(todo[0].Of.Header().ParentIDs())
		if _, accepted := todo[0].Of.Accepts(); accepted {
			parents = parents[:len(parents)-1] // The others are all that was current beneath the held one.
		}
		// A delete is shown only if every current state is one.
		shown, known := u.shownTo(todo[0])
		inTrash := known && shown.Removes()
		whole = whole && (known || todo[0].Prior == 0)
		// A checkpoint since the write would have forgotten every mark beneath it. Without one, any that is gone had ended before.
		fresh := slices.ContainsFunc(parents, func(id codec.ChangeID) bool {
			old, ok := u.stateIn(id)
			return ok && old.Of.Applied() && !old.Notable() && old.Of.Header().Flags&codec.ChangeImported == 0
		})
		for _, id := range parents {
			switch old, ok := u.stateIn(id); {
			case inTrash && (!ok || !old.Removes()), fresh && !ok:
			case !ok:
				whole = whole && u.s.Change(id) != nil && u.s.Change(id).Intact()
			case seen[id]:
			case u.undoes(old) || !old.Of.Applied():
				seen[id], todo = true, append(todo, old)
			default:
				seen[id], earlier = true, append(earlier, old)
			}
		}
	}
	return earlier, whole
}

// crossed reports whether some states include an edit or restore that none of some deletes is known to have seen.
// To guess past a forgotten write, as unreplaced does, could put a wanted record in the trash.
func (u *reverting) crossed(deletes, states records.Heads) bool {
	return slices.ContainsFunc(states, func(w records.Write) bool {
		saw := func(d records.Write) bool { return d.Removes() && records.LineOf(d, u.s, u.s).Known[w.Of.ID()] }
		return !w.Removes() && !slices.ContainsFunc(deletes, saw)
	})
}

// trashedBefore reports whether the record is known to have been in the trash before the run of undone deletes and
// restores that ends with a write.
func (u *reverting) trashedBefore(last records.Write) bool {
	earlier, whole := u.statesBefore(records.Heads{last})
	if !whole {
		first := last
		for _, c := range u.r.History() {
			if w, ok := c.Find(codec.KeyState); ok && w.Notable() && records.NewestFirst(last.Of, c) < 0 {
				if !u.undoes(w) {
					break
				}
				first = w
			}
		}
		earlier, whole = u.statesBefore(records.Heads{first})
	}
	return whole && len(earlier) > 0 && !u.crossed(earlier, earlier)
}
