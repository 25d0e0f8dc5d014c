package records

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
)

// path returns the path that the record is to claim.
func (u *reverting) path() string {
	for _, w := range u.writes {
		if w.key == keyPath {
			return w.value
		}
	}
	return u.r.path
}

// planFirstName takes back the moves of a record that had outlived a purge, and so had no path of its own.
func (u *reverting) planFirstName() error {
	moves := slices.DeleteFunc(slices.Clone(u.written.of(keyPath)), func(w write) bool { return !u.undoes(w) })
	first := moves[len(moves)-1]
	// The marks of its edits have the path that it went by. An edit other than a move writes that down, with a number if it is taken.
	mark, path := u.lastBefore(u.r, first.of, func(w write) bool { return w.key == keyState && w.hint() != "" }), first.value
	moved := !slices.ContainsFunc(u.written, func(w write) bool { return w.key != keyPath && w.of.src.edit == first.of.src.edit })
	switch {
	case mark.of == nil && moved:
		return u.notKept(keyPath)
	case mark.of != nil && (moved || strings.HasPrefix(path, mark.hint()+" (")):
		path = mark.hint()
	}
	if path != u.r.path {
		u.writes = append(u.writes, u.heads.over(cell{key: keyPath, value: path}))
	}
	return nil
}

// leaves reports whether the record gives up the path that it claims now, and arrives whether it takes one up.
func (u *reverting) leaves() bool  { return u.trashed || !names.Same(u.path(), u.r.path) }
func (u *reverting) arrives() bool { return !u.trashed && (u.r.trashed || u.leaves()) }

// grantPaths decides which records get their paths back. The others are given numbered ones as they are written.
func (e *editor) grantPaths(plans []*reverting) {
	e.returning = map[*record]bool{}
	leaving, granted := map[*record]bool{}, map[string][]*reverting{}
	for _, u := range plans {
		leaving[u.r] = u.leaves()
	}
	for _, u := range plans {
		path := names.Normal(u.path())
		taken := func(r *record) bool { return r != u.r && r.active() && !leaving[r] && !u.hadRival(r) }
		twin := func(o *reverting) bool { return familyOf(o.r.id) == familyOf(u.r.id) && o.unmoved() && u.unmoved() }
		if !u.arrives() {
			e.returning[u.r] = true
		} else if !slices.ContainsFunc(e.s.paths[path], taken) && !slices.ContainsFunc(granted[path], twin) {
			e.returning[u.r], e.paths[path], granted[path] = true, 1, append(granted[path], u)
		}
	}
}

// unmoved reports whether the record was at its first path until the edits.
func (u *reverting) unmoved() bool {
	bad, _ := u.split(keyPath)
	if len(bad) == 0 {
		return u.r.neverMoved()
	}
	earlier, _ := u.before(bad)
	return len(earlier) > 0 && earlier[0].prior == 0
}

// hadRival reports whether the record and another both claimed its path, outside the trash, when the edits took it away.
func (u *reverting) hadRival(r *record) bool {
	if familyOf(r.id) == familyOf(u.r.id) && r.neverMoved() && u.unmoved() {
		return false // Whoever saw both there saw one record.
	}
	first := u.firstMove()
	if first.of == nil || u.wasHollow() {
		return false
	}
	// Both are to be outside the trash, so a delete counts only if it has been taken back since.
	trashedThen := func(r *record) bool {
		state := u.lastBefore(r, first.of, write.deletesOrRestores)
		return state.of != nil && state.removes() && state.of != u.lastBefore(r, nil, write.deletesOrRestores).of
	}
	// A move of a record in the trash has no mark.
	if _, marked := first.of.find(keyState); !marked && first.of.blanks() == 0 && trashedThen(u.r) {
		return false
	}
	if last := u.lastBefore(r, nil, write.places); last.of == nil || last.of.precedes(first.of) {
		return true
	}
	name := u.lastBefore(r, first.of, func(w write) bool { return w.key == keyPath })
	return name.of != nil && names.Same(name.value, r.path) && !trashedThen(r)
}

// firstMove returns the edits' first move, delete or restore of the record. It may be the zero write.
func (u *reverting) firstMove() (first write) {
	for _, w := range u.written {
		if w.places() && u.undoes(w) && (first.of == nil || newestFirst(first.of, w.of) < 0) {
			first = w
		}
	}
	return first
}

// wasHollow reports whether the record had only reserves until the edits dated it. It then yielded its path to any other.
func (u *reverting) wasHollow() bool {
	dated := func(w write) bool { return w.redates() && u.undone[w.of.src.edit] }
	others := func(c *change) bool {
		return !u.undone[c.src.edit] && slices.ContainsFunc(slices.Collect(c.writes()), func(w write) bool { return w.content() && u.r.remembers(w) })
	}
	return slices.ContainsFunc(u.heads.of(keyCreated), dated) && !slices.ContainsFunc(u.r.history(), others)
}

// lastBefore returns the last of other edits' writes to a record that is of some kind, and precedes a change unless that is nil.
// It may be the zero write.
func (u *reverting) lastBefore(r *record, limit *change, kind func(write) bool) write {
	for _, c := range r.history() {
		for w := range c.writes() {
			if kind(w) && r.remembers(w) && !u.undoes(w) && (limit == nil || c.precedes(limit)) {
				return w
			}
		}
	}
	return write{}
}

func (c cell) deletesOrRestores() bool { return c.key == keyState && c.notable() }

// places reports whether a write names, deletes or restores its record.
func (c cell) places() bool { return c.key == keyPath || c.deletesOrRestores() }
