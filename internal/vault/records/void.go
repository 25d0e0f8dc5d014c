package records

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

func (s *State) setVoid(c *Change, void bool) {
	if c.void = void; !void || c.spent {
		delete(s.void, c)
	} else if s.void == nil {
		s.void = map[*Change]bool{c: true}
	} else {
		s.void[c] = true
	}
}

// Void lists, newest first, the changes that no listing has, but that snapshots must keep until a purge names them.
func (s *State) Void() []*Change { return slices.SortedFunc(maps.Keys(s.void), NewestFirst) }

// voidLateReserves is for the reserves that an upgrade writes, long after their restore. A purge may have seen that and not
// them. Any other restore leaves a state in its record, though a move does not take along one that is held and discarded.
func (s *State) voidLateReserves(r *Merged) {
	var reserves []*Change
	for m := range s.Members(r) {
		reserves = append(reserves, m.reserves...)
	}
	if reserves == nil {
		return
	}
	purged := !slices.ContainsFunc(s.WholeFamily(r).live, func(c *Change) bool {
		w, ok := c.Find(codec.KeyState)
		return ok && !w.Dead()
	})
	for _, c := range reserves {
		s.setVoid(c, purged && c.Applied() && c.Header().Flags&codec.ChangeMoved == 0 && !slices.ContainsFunc(c.AppendLive(nil), func(w Write) bool { return !w.IsReserve() }))
	}
}

// hasReserves needs only the first write, since their keys sort before all others.
func (c *Change) hasReserves() bool {
	for w := range c.Writes() {
		return w.IsReserve()
	}
	return false
}
