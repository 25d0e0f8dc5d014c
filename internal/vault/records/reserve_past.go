package records

import (
	"cmp"
	"io"
	"maps"
	"slices"
)

// A purge that crosses a restore takes the record's old values too. So a restore also writes a past reserve of each value
// that a field has or has had: a change of its own, with that value's date. It is never applied. It is listed
// in the history once the write that it repeats is gone, unless the owner purged just that history: then it is held.

// pastReserves returns the writes to the keys of past reserves, removals included.
func (h heads) pastReserves() (out heads) {
	for _, w := range h {
		if w.key[0] > tagPastReserve {
			break
		}
		if w.key[0] == tagPastReserve && w.plain().valid() {
			out = append(out, w)
		}
	}
	return out
}

func (w write) isPastReserve() bool { return w.key[0] == tagPastReserve }

func (h heads) hasPastReserves() bool {
	return slices.ContainsFunc(h.pastReserves(), func(w write) bool { return !w.unset() })
}

// fieldValue is what two writes have in common if one repeats the other.
type fieldValue struct{ key, value string }

func (w write) fieldValue() fieldValue { return fieldValue{w.plain().key, w.value} }

// recalled returns the past reserves that are the last copies of their values, newest first.
func (r *record) recalled(h heads) (out heads) {
	if !h.hasPastReserves() {
		return nil
	}
	listed := map[fieldValue]bool{}
	for _, w := range r.stranded(h) {
		listed[w.fieldValue()] = true
	}
	for c := range r.all() {
		for w := range c.writes() {
			if w.key[0] == tagField && !w.unset() && (r.remembers(w) || !c.applied()) {
				listed[w.fieldValue()] = true
			}
		}
	}
	for _, w := range h.pastReserves() {
		if !w.unset() && !listed[w.fieldValue()] {
			listed[w.fieldValue()], out = true, append(out, w)
		}
	}
	slices.SortStableFunc(out, func(a, b write) int { return cmp.Compare(b.of.header().time, a.of.header().time) })
	return out
}

// isRewrite reports whether a write of a record's date is the one that a purge of its history made.
func (w write) isRewrite() bool { return w.creates() && w.of.header().flags&changeAfterPurge != 0 }

// holdsPast reports whether a recalled value waits for the owner, since he has purged the history that it would join.
func (h heads) holdsPast(w write) bool {
	return slices.ContainsFunc(h.of(keyCreated), write.isRewrite) && !h.has(discardKey(w))
}

// heldPast returns those values. Discarding one drops it. Accepting one only marks it as off the list, and so it is history.
func (r *record) heldPast(h heads) heads {
	if !slices.ContainsFunc(h.pastReserves(), h.holdsPast) {
		return nil
	}
	return slices.DeleteFunc(r.recalled(h), func(w write) bool { return !h.holdsPast(w) })
}

// showRecalled lists the other recalled values as old ones.
func (r *record) showRecalled(h heads, path string) (out []Value) {
	for _, w := range slices.DeleteFunc(r.recalled(h), h.holdsPast) {
		v := w.plain().show(path, false)
		v.Replaced = true
		out = append(out, v)
	}
	return out
}

// keepPastReserves writes them all anew, since a purge may have seen the earlier ones in the trash.
func (e *editor) keepPastReserves(r *record, h heads) {
	var values []write
	for _, c := range r.history() {
		for w := range c.writes() {
			if w.key[0] == tagField && !w.unset() && r.remembers(w) {
				values = append(values, w)
			}
		}
	}
	e.dropPastReserves(r, h, func(write) bool { return true })
	written := map[fieldValue]bool{}
	for _, w := range append(values, r.recalled(h)...) {
		if v := w.fieldValue(); !written[v] {
			header := e.header(r.id, 0)
			written[v], header.time = true, w.of.header().time
			e.emit(header, []staged{{cell: cell{key: string(tagPastReserve) + v.key[1:], value: v.value}, fresh: true}}, nil)
		}
	}
}

// settlePastReserves drops those that a record does not need in the trash. They would keep it from being purged whole.
func (e *editor) settlePastReserves(r *record, h heads) {
	last := map[slot]bool{}
	for _, w := range r.recalled(h) {
		last[w.slot()] = true
	}
	e.dropPastReserves(r, h, func(w write) bool { return !last[w.slot()] })
}

// dropPastReserves drops those that useless picks. One removal does for many, and for the earlier removals.
func (e *editor) dropPastReserves(r *record, h heads, useless func(write) bool) {
	for of := range h.pastReserves().byKey() {
		of = slices.DeleteFunc(of, func(w write) bool { return !w.unset() && !useless(w) })
		if !of.hasPastReserves() {
			continue
		}
		for some := range slices.Chunk(of, maxParents) {
			e.emit(e.header(r.id, 1), []staged{some.over(unsetCell(some[0].key))}, nil)
		}
	}
}

// Unreserved lists the records that an earlier release took out of the trash, by an edit that picks accepts, and that
// have not been deleted since. It does not matter whether a purge has crossed that edit.
func (s *State) Unreserved(picks func(Origin) bool) []uint64 {
	ids := map[uint64]bool{}
	for r := range s.allShown() {
		restores := func(c *change) bool {
			w, ok := c.find(keyState)
			return ok && w.value[0] == stateRestored && r.remembers(w) && picks(c.src.Origin)
		}
		if !r.trashed && slices.ContainsFunc(slices.Collect(r.all()), restores) && !r.heads(nil).hasPastReserves() {
			ids[r.id] = true
		}
	}
	return slices.Sorted(maps.Keys(ids))
}

// Reserve drafts the reserves that a restore of some records would write now. The draft may be saved to a later state.
func (s *State) Reserve(now int64, random io.Reader, ids []uint64) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		for _, id := range ids {
			if r := s.shown(id); r.active() {
				e.keepReserves(r, r.heads(nil), nil)
			}
		}
		return nil
	})
}
