package records

import "slices"

// Whether an undo leaves a record in the trash is worked out from the states that other edits gave it. A checkpoint
// forgets the marks of plain edits, so a state that is not known counts as one that keeps the record.

// planState puts the record in the trash, takes it out, or leaves a delete in conflict, as it would be without the edits.
func (u *reverting) planState() {
	current := u.heads.of(keyState)
	bad := slices.DeleteFunc(slices.Clone(current), func(w write) bool { return !u.undoes(w) })
	good := slices.DeleteFunc(slices.Clone(current), u.undoes)
	earlier, whole := u.statesBefore(bad)
	deletes := slices.DeleteFunc(slices.Concat(good, u.unreplaced(earlier, good)), func(w write) bool { return !w.removes() })
	u.trashed = whole && len(deletes) > 0 && !u.crossed(deletes, slices.Concat(good, earlier))
	if last := u.written.of(keyState); !u.trashed && len(last) > 0 && u.decides(last[0], good) {
		u.trashed = u.trashedBefore(last[0])
	} else {
		u.trashed = u.trashed || u.r.trashed
	}
	switch chose := slices.ContainsFunc(bad, write.notable); {
	case u.trashed && u.r.trashed:
	case u.trashed:
		u.writes = append(u.writes, current.over(stateCell(stateTrashed)))
	case u.r.trashed || len(deletes) == 0 && chose && current.conflicting():
		u.writes = append(u.writes, current.over(stateCell(stateRestored)))
	case len(deletes) > 0 && (chose || len(u.writes) > 0):
		// The undo's own mark must not overrule another edit's delete.
		others := slices.DeleteFunc(slices.Clone(current), func(w write) bool { return w.removes() && !u.undoes(w) })
		if len(others) == len(current) {
			u.beneath = append(u.beneath, current.over(stateCell(stateTrashed)))
		}
		u.writes = append(u.writes, others.over(stateCell(stateEdited)))
	}
}

// decides reports whether the edits' last delete or restore is the only reason for the record's state.
// good is the current states of other edits.
func (u *reverting) decides(last write, good heads) bool {
	switch {
	case !u.undoes(last) || last.removes() != u.r.trashed || !last.dead() && len(good) > 0:
		return false
	case last.removes():
		return !last.dead() || !u.otherDidToo(last)
	}
	return !u.otherDidToo(last) && !u.metTwinSince(last)
}

// otherDidToo reports whether another edit gave the record the same state, neither knowing of the other.
func (u *reverting) otherDidToo(last write) bool {
	earlier, later := lineOf(last, u.s, u.s), map[changeID]bool{last.of.id: true}
	for _, c := range slices.Backward(u.r.history()) {
		w, ok := u.stateIn(c.id)
		if !ok || c == last.of {
			continue
		}
		_, seen := u.shownTo(w)
		later[c.id] = slices.ContainsFunc(slices.Collect(c.header().parentIDs()), func(id changeID) bool { return later[id] }) ||
			!w.notable() && w.prior != 0 && !seen && newestFirst(c, last.of) < 0
		if !later[c.id] && w.same(last.cell) && !u.undoes(w) && !earlier.mayLeadTo(c) {
			return true
		}
	}
	return false
}

// metTwinSince reports whether the record has a twin that a restore did not tie, and that was therefore not in the trash with it.
func (u *reverting) metTwinSince(restore write) bool {
	if _, accepted := restore.of.accepts(); accepted || restore.of.blanks() != 0 {
		return false // Its ties are in other changes, or forgotten.
	}
	return slices.ContainsFunc(u.heads.of(keyCreated), func(date write) bool {
		id := date.of.header().record
		_, tied := restore.of.find(tieCell(id).key)
		return id != restore.of.header().record && !tied && !u.undoes(date)
	})
}

// shownTo returns the state that was shown to the author of another, if that is kept.
func (u *reverting) shownTo(w write) (write, bool) {
	if w.prior == 0 {
		return write{}, false
	}
	return u.stateIn(slices.Collect(w.of.header().parentIDs())[w.prior-1])
}

func (u *reverting) stateIn(id changeID) (write, bool) {
	c := u.s.changes[id]
	if c == nil {
		return write{}, false
	}
	w, ok := c.find(keyState)
	return w, ok && (!c.applied() || u.r.remembers(w))
}

// statesBefore returns the states of other edits that some undone ones replaced, directly or through undone and held ones.
// It also reports whether those are known to be all.
func (u *reverting) statesBefore(bad heads) (earlier heads, whole bool) {
	whole = true
	seen := map[changeID]bool{}
	for todo := slices.Clone(bad); len(todo) > 0; todo = todo[1:] {
		parents := slices.Collect(todo[0].of.header().parentIDs())
		if _, accepted := todo[0].of.accepts(); accepted {
			parents = parents[:len(parents)-1] // The others are all that was current beneath the held one.
		}
		// A delete is shown only if every current state is one.
		shown, known := u.shownTo(todo[0])
		inTrash := known && shown.removes()
		whole = whole && (known || todo[0].prior == 0)
		// A checkpoint since the write would have forgotten every mark beneath it. Without one, any that is gone had ended before.
		fresh := slices.ContainsFunc(parents, func(id changeID) bool {
			old, ok := u.stateIn(id)
			return ok && old.of.applied() && !old.notable() && old.of.header().flags&changeImported == 0
		})
		for _, id := range parents {
			switch old, ok := u.stateIn(id); {
			case inTrash && (!ok || !old.removes()), fresh && !ok:
			case !ok:
				whole = whole && u.s.changes[id] != nil && u.s.changes[id].blanks() == 0
			case seen[id]:
			case u.undoes(old) || !old.of.applied():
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
func (u *reverting) crossed(deletes, states heads) bool {
	return slices.ContainsFunc(states, func(w write) bool {
		saw := func(d write) bool { return d.removes() && lineOf(d, u.s, u.s).known[w.of.id] }
		return !w.removes() && !slices.ContainsFunc(deletes, saw)
	})
}

// trashedBefore reports whether the record is known to have been in the trash before the run of undone deletes and
// restores that ends with a write.
func (u *reverting) trashedBefore(last write) bool {
	earlier, whole := u.statesBefore(heads{last})
	if !whole {
		first := last
		for _, c := range u.r.history() {
			if w, ok := c.find(keyState); ok && w.notable() && newestFirst(last.of, c) < 0 {
				if !u.undoes(w) {
					break
				}
				first = w
			}
		}
		earlier, whole = u.statesBefore(heads{first})
	}
	return whole && len(earlier) > 0 && !u.crossed(earlier, earlier)
}
