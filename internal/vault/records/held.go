package records

import (
	"io"
	"maps"
	"slices"
)

// Discard drafts taking held values off the list. No current value is touched.
func (s *State) Discard(now int64, random io.Reader, ids ...string) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		values, err := s.heldValues(ids)
		if err != nil {
			return err
		}
		for _, id := range slices.Sorted(maps.Keys(values)) {
			r := s.shown(id)
			h := r.heads(nil)
			listed := slices.DeleteFunc(values[id], func(w write) bool { return h.has(discardKey(w)) })
			if len(listed) == int(r.tally.held) && (s.whollyHeld(r, h) || r.onlyReserves()) {
				e.purge(r) // nothing else is left of it
			} else {
				e.discardReserves(r, h, listed)
				e.markDiscarded(slices.DeleteFunc(listed, write.isReserve))
			}
		}
		return nil
	})
}

// whollyHeld reports whether a record has no current value, and is built on nothing outside itself.
// A parent that is absent may be a current value that this device has yet to read.
func (s *State) whollyHeld(r *record, h heads) bool {
	for _, c := range r.live {
		for id := range c.header().parentIDs() {
			if p := s.changes[id]; p == nil || s.shown(p.header().record) != r {
				return false
			}
		}
	}
	return !slices.ContainsFunc(h, func(w write) bool { return w.key[0] != tagDiscard })
}

// markDiscarded takes held writes off the list. Replacing one would kill what it replaces, so it is only marked.
// The mark is in the write's own twin, and so stays with it if the twins part.
func (e *editor) markDiscarded(writes []write) {
	marks := map[uint64][]staged{}
	for _, w := range writes {
		id := w.of.header().record
		marks[id] = append(marks[id], staged{cell: cell{key: discardKey(w)}, fresh: true})
	}
	e.emitEach(marks)
}

// spill tells which held writes would take a current value of another record with them if they died. Their author
// saw two twins as one record, and the tie that says so is held as well.
type spill struct {
	s     *State
	r     *record
	known map[slot]bool
}

func (s *State) spillFrom(r *record) spill { return spill{s, r, map[slot]bool{}} }

// spills reports whether a purge must leave a held change alive, since a value of another record would die with it.
func (sp spill) spills(c *change) bool {
	return !c.applied() && slices.ContainsFunc(c.appendLive(nil), sp.of)
}

func (sp spill) of(w write) bool {
	spills, known := sp.known[w.slot()]
	if known {
		return spills
	}
	sp.known[w.slot()] = false // A forged snapshot could have a loop.
	for p := range sp.s.parentsOf(w.of) {
		struck := w.of.wouldReplace(w.key, p)
		if p.applied() {
			spills = spills || len(struck) > 0 && sp.s.shown(p.header().record) != sp.r
		} else {
			spills = spills || slices.ContainsFunc(struck, sp.of)
		}
	}
	sp.known[w.slot()] = spills
	return spills
}

// wouldReplace returns the live writes of a parent that c's write to a key replaces, once it applies or dies.
func (c *change) wouldReplace(key string, parent *change) []write {
	if familyOf(c.header().record) != familyOf(parent.header().record) {
		return nil
	}
	return slices.DeleteFunc(parent.appendLive(nil), func(w write) bool { return key != w.key && key != keyPurge })
}
