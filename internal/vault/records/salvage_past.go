package records

import (
	"maps"
	"slices"
)

// An unusable snapshot may be the last copy of old values as well as of present ones. So they are salvaged too, and are
// held as their edits would have been. Accepting them all writes them in order, which gives the record its history back.
// One that an edit has replaced meanwhile can no longer be accepted, and is listed in the history as it is.

// pastToSalvage returns the old values of other that s lacks, and from which an unbroken line leads to a live write.
// s must know each step of that line or be about to salvage it, or a purge that it has forgotten would not reach them.
func (s *State) pastToSalvage(other *State, pass func(Origin) bool) map[*Change]uint64 {
	salvages := func(c *Change) bool {
		_, gone := s.gone[c.id]
		return !gone && s.changes[c.id] == nil && pass(c.src.Origin)
	}
	past := other.pastThrough(func(w Write) bool {
		if known := s.changes[w.Of.id]; known != nil {
			_, has := known.Find(w.Key)
			return has
		}
		return salvages(w.Of)
	})
	maps.DeleteFunc(past, func(c *Change, _ uint64) bool { return !salvages(c) })
	return past
}

// SalvagedPast returns, newest first, the salvaged values that have been replaced and that the history does not have otherwise.
func (s *State) SalvagedPast(r *Merged) (past []Write) {
	for c := range r.All() {
		if c.dead == 0 || !c.salvaged() {
			continue
		}
		past = s.appendReplaced(past, c)
	}
	if past == nil || s.mayBePurged(r) {
		return nil
	}
	slices.SortStableFunc(past, func(a, b Write) int { return NewestFirst(a.Of, b.Of) })
	return r.withoutRemembered(past)
}

func (c *Change) salvaged() bool {
	return c.unproven && c.alias == nil && c.src.standing == quarantined
}
