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
func (s *State) pastToSalvage(other *State, pass func(Origin) bool) map[*change]uint64 {
	salvages := func(c *change) bool {
		_, gone := s.gone[c.id]
		return !gone && s.changes[c.id] == nil && pass(c.src.Origin)
	}
	past := other.pastThrough(func(w write) bool {
		if known := s.changes[w.of.id]; known != nil {
			_, has := known.find(w.key)
			return has
		}
		return salvages(w.of)
	})
	maps.DeleteFunc(past, func(c *change, _ uint64) bool { return !salvages(c) })
	return past
}

// salvagedPast returns, newest first, the salvaged values that have been replaced and that the history does not have otherwise.
func (s *State) salvagedPast(r *record) (past []write) {
	for c := range r.all() {
		if c.dead == 0 || !c.unproven || c.alias != nil || c.src.standing != quarantined {
			continue
		}
		for w := range c.writes() {
			if w.dead() && w.content() && !w.unset() && !s.discarded(w) {
				past = append(past, w)
			}
		}
	}
	if past == nil || s.mayBePurged(r) {
		return nil
	}
	listed := map[fieldValue]bool{}
	for c := range r.all() {
		for w := range c.writes() {
			if w.content() && r.remembers(w) {
				listed[w.fieldValue()] = true
			}
		}
	}
	slices.SortStableFunc(past, func(a, b write) int { return newestFirst(a.of, b.of) })
	return slices.DeleteFunc(past, func(w write) bool { return listed[w.fieldValue()] })
}
