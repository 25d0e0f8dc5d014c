package edit

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// path returns the path that the record is to claim.
func (u *reverting) path() string {
	for _, w := range u.writes {
		if w.Key == codec.KeyPath {
			return w.Value
		}
	}
	return u.r.Path()
}

// planFirstName takes back the moves of a record that had outlived a purge, and so had no path of its own.
func (u *reverting) planFirstName() error {
	moves := slices.DeleteFunc(slices.Clone(u.written.Of(codec.KeyPath)), func(w records.Write) bool { return !u.undoes(w) })
	first := moves[len(moves)-1]
	// The marks of its edits have the path that it went by. An edit other than a move writes that down, with a number if it is taken.
	mark, path := u.lastBefore(u.r, first.Of, func(w records.Write) bool { return w.Key == codec.KeyState && w.Hint() != "" }), first.Value
	moved := !slices.ContainsFunc(u.written, func(w records.Write) bool {
		return w.Key != codec.KeyPath && w.Of.Source().Edit == first.Of.Source().Edit
	})
	switch {
	case mark.Of == nil && moved:
		return u.notKept(codec.KeyPath)
	case mark.Of != nil && (moved || strings.HasPrefix(path, mark.Hint()+" (")):
		path = mark.Hint()
	}
	if path != u.r.Path() {
		u.writes = append(u.writes, Over(u.heads, codec.Cell{Key: codec.KeyPath, Value: path}))
	}
	return nil
}

// leaves reports whether the record gives up the path that it claims now, and arrives whether it takes one up.
func (u *reverting) leaves() bool { return u.trashed || !names.Same(u.path(), u.r.Path()) }

func (u *reverting) arrives() bool { return !u.trashed && (u.r.Trashed() || u.leaves()) }

// grantPaths decides which records get their paths back. The others are given numbered ones as they are written.
func grantPaths(e *Editor, plans []*reverting) {
	e.Returning = map[*records.Merged]bool{}
	leaving, granted := map[*records.Merged]bool{}, map[string][]*reverting{}
	for _, u := range plans {
		leaving[u.r] = u.leaves()
	}
	for _, u := range plans {
		path := names.Normal(u.path())
		taken := func(r *records.Merged) bool { return r != u.r && r.Active() && !leaving[r] && !u.hadRival(r) }
		twin := func(o *reverting) bool {
			return codec.FamilyOf(o.r.ID()) == codec.FamilyOf(u.r.ID()) && o.unmoved() && u.unmoved()
		}
		if !u.arrives() {
			e.Returning[u.r] = true
		} else if !slices.ContainsFunc(e.State.ClaimsTo(path), taken) && !slices.ContainsFunc(granted[path], twin) {
			e.Returning[u.r], e.Paths[path], granted[path] = true, 1, append(granted[path], u)
		}
	}
}

// unmoved reports whether the record was at its first path until the edits.
func (u *reverting) unmoved() bool {
	bad, _ := u.split(codec.KeyPath)
	if len(bad) == 0 {
		return u.r.NeverMoved()
	}
	earlier, _ := u.before(bad)
	return len(earlier) > 0 && earlier[0].Prior == 0
}

// hadRival reports whether the record and another both claimed its path, outside the trash, when the edits took it away.
func (u *reverting) hadRival(r *records.Merged) bool {
	if codec.FamilyOf(r.ID()) == codec.FamilyOf(u.r.ID()) && r.NeverMoved() && u.unmoved() {
		return false // Whoever saw both there saw one record.
	}
	first := u.firstMove()
	if first.Of == nil || u.wasHollow() {
		return false
	}
	// Both are to be outside the trash, so a delete counts only if it has been taken back since.
	trashedThen := func(r *records.Merged) bool {
		state := u.lastBefore(r, first.Of, records.Write.DeletesOrRestores)
		return state.Of != nil && state.Removes() && state.Of != u.lastBefore(r, nil, records.Write.DeletesOrRestores).Of
	}
	// A move of a record in the trash has no mark.
	if _, marked := first.Of.Find(codec.KeyState); !marked && first.Of.Blanks() == 0 && trashedThen(u.r) {
		return false
	}
	if last := u.lastBefore(r, nil, records.Write.Places); last.Of == nil || precedes(last.Of, first.Of) {
		return true
	}
	name := u.lastBefore(r, first.Of, func(w records.Write) bool { return w.Key == codec.KeyPath })
	return name.Of != nil && names.Same(name.Value, r.Path()) && !trashedThen(r)
}

// firstMove returns the edits' first move, delete or restore of the record. It may be the zero write.
func (u *reverting) firstMove() (first records.Write) {
	for _, w := range u.written {
		if w.Places() && u.undoes(w) && (first.Of == nil || records.NewestFirst(first.Of, w.Of) < 0) {
			first = w
		}
	}
	return first
}

// wasHollow reports whether the record had only reserves until the edits dated it. It then yielded its path to any other.
func (u *reverting) wasHollow() bool {
	dated := func(w records.Write) bool { return w.Redates() && u.undone[w.Of.Source().Edit] }
	others := func(c *records.Change) bool {
		return !u.undone[c.Source().Edit] && slices.ContainsFunc(slices.Collect(c.Writes()), func(w records.Write) bool { return w.Content() && u.r.Remembers(w) })
	}
	return slices.ContainsFunc(u.heads.Of(codec.KeyCreated), dated) && !slices.ContainsFunc(u.r.History(), others)
}

// lastBefore returns the last of other edits' writes to a record that is of some kind, and precedes a change unless that is nil.
// It may be the zero write.
func (u *reverting) lastBefore(r *records.Merged, limit *records.Change, kind func(records.Write) bool) records.Write {
	for _, c := range r.History() {
		for w := range c.Writes() {
			if kind(w) && r.Remembers(w) && !u.undoes(w) && (limit == nil || precedes(c, limit)) {
				return w
			}
		}
	}
	return records.Write{}
}
