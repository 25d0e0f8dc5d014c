package records

import (
	"fmt"
	"slices"

	"keystead.example/keystead/internal/names"
)

// What is shown follows from writes by way of twins, rivals and held edits, so sound writes can have a wrong result.
// An undo is therefore tried on a copy first. docs/records.md says what it must show.

// checkUndo returns an error unless some bodies have the result that was planned, and no other.
func (s *State) checkUndo(plans []*reverting, bodies []Body) error {
	planned, near := map[*record]*reverting{}, s.near(plans)
	for _, u := range plans {
		planned[u.r] = u
	}
	after, was := s.preview(near, bodies), map[*record]*record{}
	for _, r := range near {
		now := after.shown(r.id)
		if other := was[now]; other != nil {
			return s.tangled(r, fmt.Sprintf("merge it with %q", s.name(other)))
		}
		was[now] = r
	}
	for _, r := range near {
		u := planned[r]
		if u == nil {
			u = &reverting{s: s, r: r, heads: r.heads(nil), trashed: r.trashed}
		}
		if fault := u.faultIn(after.shown(r.id)); fault != "" {
			return s.tangled(r, fault)
		}
	}
	for _, r := range near {
		now := after.shown(r.id)
		if holder := was[after.owner(r.path)]; r.active() && s.owner(r.path) == r && holder != r && now.claims(r.path) {
			if u := planned[holder]; u == nil || !u.hadRival(r) {
				return s.tangled(r, "give its path to another record")
			}
		}
		if u := planned[r]; u != nil && u.holderInDoubt(after, now) {
			return s.tangled(r, "have to guess which record had its path")
		}
	}
	return nil
}

// holderInDoubt reports whether who has a path would be settled by something that undo cannot take back or cannot know:
// the date that the edits gave to the record, or the place of an acceptance among the other edits.
func (u *reverting) holderInDoubt(after *State, now *record) bool {
	if now.trashed {
		return false
	}
	age := int64(maxTime)
	for _, w := range u.heads.of(keyCreated) {
		if !u.undoes(w) {
			age = min(age, int64(number(w.value)))
		}
	}
	older := func(r *record) bool { return r != now && r.active() && r.created < age }
	if age > now.created && u.heads.has(keyCreated) && after.owner(now.path) == now && slices.ContainsFunc(after.paths[names.Normal(now.path)], older) {
		return true
	}
	first := u.firstMove()
	if first.of == nil || now.path == u.path() {
		return false
	}
	// One that conflicts with a later value takes the held change's time, and an earlier clock.
	id, accepted := first.of.accepts()
	return accepted && u.s.changes[id] != nil && u.s.changes[id].header().time == first.of.header().time
}

func (s *State) tangled(r *record, fault string) error {
	return fmt.Errorf("%w undo: for %q it would %s, so nothing was changed; find the earlier values with `keystead history`, "+
		"and put them back with `restore`, `mv` or `rm`", ErrInvalid, s.name(r), fault)
}

func (r *record) claims(path string) bool { return r.active() && names.Same(r.path, path) }

// near returns the visible records that an undo could affect: its own, their twins, and those at the paths that they leave or take.
func (s *State) near(plans []*reverting) (all []*record) {
	seen, paths := map[*record]bool{}, map[string]bool{}
	add := func(r *record) {
		if r.visible && !seen[r] {
			seen[r], all = true, append(all, r)
		}
	}
	for _, u := range plans {
		for m := range s.members(u.r) {
			add(m.shown)
		}
		for _, path := range []string{names.Normal(u.r.path), names.Normal(u.path())} {
			if !paths[path] {
				paths[path] = true
				for _, r := range s.paths[path] {
					add(r)
				}
			}
		}
	}
	return all
}

// faultIn says how a record, as it would be after the undo, differs from the plan. It returns "" if it does not.
func (u *reverting) faultIn(now *record) string {
	parted := func(twin *record) bool { return now.twin(twin.id).id != twin.id }
	switch {
	case !now.visible || slices.ContainsFunc(u.r.twins, parted):
		return "take the record apart"
	case now.trashed && !u.r.trashed && (!u.trashed || !u.mayBeTrashed()):
		return "put it in the trash"
	case now.trashed != u.trashed:
		return "take it out of the trash, or leave it there"
	case now.path != u.path() && !u.arrives():
		return "move it"
	}
	h := now.heads(nil)
	for of := range slices.Concat(u.heads, h).byKey() {
		if key := of[0].key; of[0].notable() && key != keyPath && key != keyState && !u.shows(key, h.of(key)) {
			return fmt.Sprintf("leave a wrong value in %q", label(key))
		}
	}
	return ""
}

// mayBeTrashed reports whether the edits made the record, or another edit has deleted it.
func (u *reverting) mayBeTrashed() bool {
	return u.madeIt() || slices.ContainsFunc(u.r.history(), func(c *change) bool {
		w, ok := c.find(keyState)
		return ok && w.removes() && !u.undoes(w)
	})
}

// shows reports whether the values that a key would have are right: the planned one first, and with it
// all that other edits have there now. A key with no plan keeps its values.
func (u *reverting) shows(key string, values heads) bool {
	has := func(c cell) bool { return slices.ContainsFunc(values, func(w write) bool { return w.same(c) }) }
	i := slices.IndexFunc(u.writes, func(w staged) bool { return w.key == key })
	if i < 0 {
		return slices.EqualFunc(u.heads.of(key), values, func(a, b write) bool { return a.slot() == b.slot() })
	}
	_, good := u.split(key)
	return len(values) > 0 && values[0].same(u.writes[i].cell) && !slices.ContainsFunc(values, u.undoes) &&
		!slices.ContainsFunc(good, func(w write) bool { return !has(w.cell) })
}
