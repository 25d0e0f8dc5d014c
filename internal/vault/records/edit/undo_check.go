package edit

import (
	"fmt"
	"slices"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// What is shown follows from writes by way of twins, rivals and held edits, so sound writes can have a wrong result.
// An undo is therefore tried on a copy first. The package's comment says what it must show.

// checkUndo returns an error unless some bodies have the result that was planned, and no other.
func checkUndo(s *records.State, plans []*reverting, bodies []records.Body) error {
	planned, near := map[*records.Merged]*reverting{}, near(s, plans)
	for _, u := range plans {
		planned[u.r] = u
	}
	after, was := s.Preview(near, bodies), map[*records.Merged]*records.Merged{}
	for _, r := range near {
		now := after.Shown(r.ID())
		if other := was[now]; other != nil {
			return tangled(s, r, fmt.Sprintf("merge it with %q", s.ShownPath(other)))
		}
		was[now] = r
	}
	for _, r := range near {
		u := planned[r]
		if u == nil {
			u = &reverting{s: s, r: r, heads: r.Heads(nil), trashed: r.Trashed()}
		}
		if fault := u.faultIn(after.Shown(r.ID())); fault != "" {
			return tangled(s, r, fault)
		}
	}
	for _, r := range near {
		now := after.Shown(r.ID())
		if holder := was[after.Owner(r.Path())]; r.Active() && s.Owner(r.Path()) == r && holder != r && claims(now, r.Path()) {
			if u := planned[holder]; u == nil || !u.hadRival(r) {
				return tangled(s, r, "give its path to another record")
			}
		}
		if u := planned[r]; u != nil && u.holderInDoubt(after, now) {
			return tangled(s, r, "have to guess which record had its path")
		}
	}
	return nil
}

// holderInDoubt reports whether who has a path would be settled by something that undo cannot take back or cannot know:
// the date that the edits gave to the record, or the place of an acceptance among the other edits.
func (u *reverting) holderInDoubt(after *records.State, now *records.Merged) bool {
	if now.Trashed() {
		return false
	}
	age := int64(codec.MaxTime)
	for _, w := range u.heads.Of(codec.KeyCreated) {
		if !u.undoes(w) {
			age = min(age, int64(codec.Number(w.Value)))
		}
	}
	older := func(r *records.Merged) bool { return r != now && r.Active() && r.Created() < age }
	if age > now.Created() && u.heads.Has(codec.KeyCreated) && after.Owner(now.Path()) == now && slices.ContainsFunc(after.ClaimsTo(names.Normal(now.Path())), older) {
		return true
	}
	first := u.firstMove()
	if first.Of == nil || now.Path() == u.path() {
		return false
	}
	// One that conflicts with a later value takes the held change's time, and an earlier clock.
	id, accepted := first.Of.Accepts()
	return accepted && u.s.Change(id) != nil && u.s.Change(id).Header().Time == first.Of.Header().Time
}

func tangled(s *records.State, r *records.Merged, fault string) error {
	return fmt.Errorf("%w undo: for %q it would %s, so nothing was changed; find the earlier values with `keystead history`, "+
		"and put them back with `restore`, `mv` or `rm`", records.ErrInvalid, s.ShownPath(r), fault)
}

func claims(r *records.Merged, path string) bool { return r.Active() && names.Same(r.Path(), path) }

// near returns the visible records that an undo could affect: its own, their twins, and those at the paths that they leave or take.
func near(s *records.State, plans []*reverting) (all []*records.Merged) {
	seen, paths := map[*records.Merged]bool{}, map[string]bool{}
	add := func(r *records.Merged) {
		if r.Visible() && !seen[r] {
			seen[r], all = true, append(all, r)
		}
	}
	for _, u := range plans {
		for m := range s.Members(u.r) {
			add(m.ShownAs())
		}
		for _, path := range []string{names.Normal(u.r.Path()), names.Normal(u.path())} {
			if !paths[path] {
				paths[path] = true
				for _, r := range s.ClaimsTo(path) {
					add(r)
				}
			}
		}
	}
	return all
}

// faultIn says how a record, as it would be after the undo, differs from the plan. It returns "" if it does not.
func (u *reverting) faultIn(now *records.Merged) string {
	parted := func(twin *records.Merged) bool { return now.Twin(twin.ID()).ID() != twin.ID() }
	switch {
	case !now.Visible() || slices.ContainsFunc(u.r.Twins(), parted):
		return "take the record apart"
	case now.Trashed() && !u.r.Trashed() && (!u.trashed || !u.mayBeTrashed()):
		return "put it in the trash"
	case now.Trashed() != u.trashed:
		return "take it out of the trash, or leave it there"
	case now.Path() != u.path() && !u.arrives():
		return "move it"
	}
	h := now.Heads(nil)
	for of := range slices.Concat(u.heads, h).ByKey() {
		if key := of[0].Key; of[0].Notable() && key != codec.KeyPath && key != codec.KeyState && !u.shows(key, h.Of(key)) {
			return fmt.Sprintf("leave a wrong value in %q", codec.Label(key))
		}
	}
	return ""
}

// mayBeTrashed reports whether the edits made the record, or another edit has deleted it.
func (u *reverting) mayBeTrashed() bool {
	return u.madeIt() || slices.ContainsFunc(u.r.History(), func(c *records.Change) bool {
		w, ok := c.Find(codec.KeyState)
		return ok && w.Removes() && !u.undoes(w)
	})
}

// shows reports whether the values that a key would have are right: the planned one first, and with it
// all that other edits have there now. A key with no plan keeps its values.
func (u *reverting) shows(key string, values records.Heads) bool {
	has := func(c codec.Cell) bool {
		return slices.ContainsFunc(values, func(w records.Write) bool { return w.Same(c) })
	}
	i := slices.IndexFunc(u.writes, func(w Staged) bool { return w.Key == key })
	if i < 0 {
		return slices.EqualFunc(u.heads.Of(key), values, func(a, b records.Write) bool { return a.Slot() == b.Slot() })
	}
	_, good := u.split(key)
	return len(values) > 0 && values[0].Same(u.writes[i].Cell) && !slices.ContainsFunc(values, u.undoes) &&
		!slices.ContainsFunc(good, func(w records.Write) bool { return !has(w.Cell) })
}
